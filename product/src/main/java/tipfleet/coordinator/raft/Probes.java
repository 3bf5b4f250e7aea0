package tipfleet.coordinator.raft;

import java.util.List;
import java.util.Optional;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.PeerMessage.Append;
import tipfleet.coordinator.raft.PeerMessage.Appended;
import tipfleet.coordinator.raft.PeerMessage.Probe;
import tipfleet.coordinator.raft.PeerMessage.ProbeReply;
import tipfleet.protocol.Terms;

/**
 * The exchanges that must not wait for the disk: quorum rounds and pulses. Safe for any thread.
 *
 * <p>MicroRaft syncs on the thread that sends its heartbeats, so a slow fsync would look like death. A second thread
 * therefore sends <em>pulses</em>, which count as heartbeats, until the log's thread has been stuck for too long.
 */
final class Probes {
    /** Matches no request, so it leaves MicroRaft's flow control alone. */
    private static final long NO_FLOW = -1;

    private final Group group;
    private final Generation generation;
    private final PeerSender sender;
    private final LogListener listener;
    private final QuorumRounds rounds;

    Probes(MemberContext member, Generation generation) {
        this.group = member.group();
        this.generation = generation;
        this.sender = member.sender();
        this.listener = member.listener();
        this.rounds = new QuorumRounds(group);
    }

    void beginRound(int term, long round) {
        if (group.majority() == 1) {
            confirmed(term, round);
        } else {
            rounds.begin(term, round);
            sender.broadcast(generation, new Probe(term, round, false));
        }
    }

    /** Also repeats the latest round, whose probes may have been lost. */
    void pulse(int term, boolean well) {
        sender.broadcast(generation, new Probe(term, rounds.latest(term), well));
    }

    /** Returns the heartbeat that a pulse stands for. Its answer also tells a new leader where our logs surely match. */
    Optional<PeerMessage.Raft> probed(String peer, Probe probe, int ownTerm) {
        if (ownTerm > probe.term()) {
            return Optional.empty();
        }
        sender.send(peer, generation, new ProbeReply(probe.term(), probe.round(), probe.pulse()));
        return probe.pulse()
                ? Optional.of(new Append(probe.term(), Position.START, List.of(), 0, NO_FLOW))
                : Optional.empty();
    }

    /** Returns the acknowledgement that the reply to a pulse stands for. */
    Optional<PeerMessage.Raft> answered(String peer, ProbeReply reply) {
        rounds.reply(peer, reply.term(), reply.round()).ifPresent(round -> confirmed(reply.term(), round));
        return reply.pulse() ? Optional.of(new Appended(reply.term(), 0, NO_FLOW)) : Optional.empty();
    }

    private void confirmed(int term, long round) {
        listener.confirmed(Terms.of(generation.number(), term), round);
    }
}
