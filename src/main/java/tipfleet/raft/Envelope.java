package tipfleet.raft;

/**
 * A message on the wire. {@link Postbox} explains the tickets.
 *
 * @param ticket the sender's present ticket
 * @param echo the receiver's ticket, as the sender last heard it
 */
public record Envelope(long ticket, long echo, PeerMessage message) {}
