/** A replica's backend, which runs calls on its snapshots. */
package tipfleet.serving.executor;
