/** What every node process needs from its machine: a locked data folder, durable files, a clock and metrics. */
package tipfleet.runtime.os;
