/**
 * The coordinator's side of the protocol. {@link tipfleet.protocol.leader.Coordinator} is the way in; the rest is what
 * a leader keeps in memory for one term: who is alive, who holds what, and when the tip may move.
 */
package tipfleet.protocol.leader;
