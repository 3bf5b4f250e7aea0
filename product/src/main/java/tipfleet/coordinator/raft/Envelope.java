package tipfleet.coordinator.raft;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.StartNumbers;

/**
 * A message on the wire. {@link PeerSender} explains the tickets.
 *
 * @param ticket the sender's present ticket
 * @param echo the receiver's ticket, as the sender last heard it
 * @param generation for Raft's messages and probes, the group that they belong to
 */
public record Envelope(
        long ticket,
        long echo,
        StartNumbers numbers,
        @Nullable Generation generation,
        PeerMessage message) {
    Envelope carrying(PeerMessage other) {
        return new Envelope(ticket, echo, numbers, generation, other);
    }
}
