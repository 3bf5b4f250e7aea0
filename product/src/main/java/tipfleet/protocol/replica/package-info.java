/**
 * A replica's side of the protocol: its session with the leader, which says whether it may answer and from which tips, and the
 * plan that says which blocks to fetch and keep.
 */
package tipfleet.protocol.replica;
