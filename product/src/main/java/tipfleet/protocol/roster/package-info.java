/** The list of the fleet's replicas. It lives in the coordinator's log, and gateways and replicas keep copies. */
package tipfleet.protocol.roster;
