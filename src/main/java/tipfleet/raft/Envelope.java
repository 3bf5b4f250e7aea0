package tipfleet.raft;

/**
 * A message on the wire. {@link Postbox} explains the tickets.
 *
 * @param ticket the sender's present ticket
 * @param echo the receiver's ticket, as the sender last heard it
 * @param doubt the last term in which any member, as far as the sender knows, began from a log that {@link
 *     Recovery#mayLackCommits may lack commits}; or 0. Every later quorum has a member that stored it, so it reaches each
 *     later leader with the votes
 */
public record Envelope(long ticket, long echo, int doubt, PeerMessage message) {}
