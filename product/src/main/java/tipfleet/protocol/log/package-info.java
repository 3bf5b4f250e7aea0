/** The commands in the coordinator's replicated log, and the state that every coordinator node builds from them. */
package tipfleet.protocol.log;
