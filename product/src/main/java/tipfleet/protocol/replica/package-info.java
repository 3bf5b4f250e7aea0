/**
 * A replica's side of the protocol: its session with the leader, which says when a tip may be answered from, and the
 * plan that says which blocks to fetch and keep.
 */
package tipfleet.protocol.replica;
