package tipfleet.coordinator.raft;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts messages in envelopes, and keeps the tickets that void a forgotten vote. Safe for any thread.
 *
 * <p>Of five members, a candidate may hold the vote of one that then loses its disk, in a term that the three peers who
 * help that one rejoin have not seen. It could vote in that term again. So a member draws a new ticket whenever it
 * helps a peer rejoin, and heeds only requests for votes that echo it. Those were sent after the peer's former self had
 * died, and the candidate cannot win an older contest without one of the three.
 */
final class PeerSender {
    private final List<String> peers;
    private final BiConsumer<String, Envelope> network;
    private final StartNumberTable numbers;
    private final Map<String, Long> echoes = new ConcurrentHashMap<>();
    private volatile long ticket;

    PeerSender(Group group, BiConsumer<String, Envelope> network, StartNumberTable numbers, long ticket) {
        this.peers = group.peers();
        this.network = network;
        this.numbers = numbers;
        this.ticket = ticket;
    }

    void send(String peer, PeerMessage message) {
        send(peer, null, message);
    }

    void send(String peer, @Nullable Generation generation, PeerMessage message) {
        network.accept(peer, new Envelope(ticket, echoes.getOrDefault(peer, 0L), numbers.known(), generation, message));
    }

    void broadcast(PeerMessage message) {
        broadcast(null, message);
    }

    void broadcast(@Nullable Generation generation, PeerMessage message) {
        peers.forEach(peer -> send(peer, generation, message));
    }

    void received(String peer, Envelope envelope) {
        echoes.put(peer, envelope.ticket());
    }

    void changeTicket(long fresh) {
        ticket = fresh;
    }

    boolean isVoidBallot(Envelope envelope) {
        boolean ballot =
                envelope.message() instanceof PeerMessage.AskVote || envelope.message() instanceof PeerMessage.Vote;
        return ballot && envelope.echo() != ticket;
    }
}
