package tipfleet.coordinator.raft;

/**
 * A message on the wire. {@link Postbox} explains the tickets.
 *
 * @param ticket the sender's present ticket
 * @param echo the receiver's ticket, as the sender last heard it
 * @param doubt with {@code restart}, the {@link Setbacks} that the sender knows of
 */
public record Envelope(long ticket, long echo, int doubt, int restart, PeerMessage message) {}
