/**
 * Holds a run's record against each promise. Each process's attempts are first reduced to a small {@link
 * tipfleet.lab.check.Summary}; the verdicts are reached from the summaries and the fault log alone.
 */
package tipfleet.lab.check;
