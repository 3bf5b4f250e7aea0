/**
 * The result files that load clients and publishers write as they run, and the one report that any number of them
 * merge into.
 */
package tipfleet.lab.report;
