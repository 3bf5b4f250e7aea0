/** The threads for a replica's upkeep, and the priorities by which background work yields to queries. */
package tipfleet.serving.background;
