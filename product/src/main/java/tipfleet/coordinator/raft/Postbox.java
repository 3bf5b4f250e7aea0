package tipfleet.coordinator.raft;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/**
 * Sends messages, and keeps the tickets that void a forgotten vote. Safe for any thread.
 *
 * <p>Of five members, a candidate may hold the vote of one that then loses its disk, in a term that the three peers who
 * help that one recover have not seen. It could vote in that term again. So a member draws a new ticket whenever it
 * helps a peer recover, and heeds only requests for votes that echo it. Those were sent after the peer's former self had
 * died, and the candidate cannot win an older contest without one of the three.
 */
final class Postbox {
    private final List<String> peers;
    private final BiConsumer<String, Envelope> network;
    private final Map<String, Long> echoes = new ConcurrentHashMap<>();
    private final AtomicReference<Setbacks> setbacks = new AtomicReference<>(Setbacks.NONE);
    private volatile long ticket;

    Postbox(Group group, BiConsumer<String, Envelope> network, long ticket) {
        this.peers = group.peers();
        this.network = network;
        this.ticket = ticket;
    }

    void send(String peer, PeerMessage message) {
        Setbacks known = setbacks();
        network.accept(
                peer, new Envelope(ticket, echoes.getOrDefault(peer, 0L), known.doubt(), known.restart(), message));
    }

    void broadcast(PeerMessage message) {
        peers.forEach(peer -> send(peer, message));
    }

    void received(String peer, Envelope envelope) {
        echoes.put(peer, envelope.ticket());
        learn(new Setbacks(envelope.doubt(), envelope.restart()));
    }

    Setbacks setbacks() {
        return Objects.requireNonNull(setbacks.get());
    }

    void learn(Setbacks news) {
        setbacks.accumulateAndGet(news, Setbacks::merge);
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
