/**
 * A made-up ledger that is a pure function of its settings, and the loop that publishes it to a feed. Any host can
 * regenerate every block from one block hash, which is what lets load clients check every answer.
 */
package tipfleet.lab.synthetic;
