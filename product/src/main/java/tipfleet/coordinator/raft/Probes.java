package tipfleet.coordinator.raft;

import java.util.List;
import java.util.function.Consumer;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.PeerMessage.Append;
import tipfleet.coordinator.raft.PeerMessage.Appended;
import tipfleet.coordinator.raft.PeerMessage.Probe;
import tipfleet.coordinator.raft.PeerMessage.ProbeReply;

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
    private final Postbox postbox;
    private final LogListener listener;
    private final Consumer<Runnable> logThread;
    private final QuorumRounds rounds;

    Probes(Group group, Postbox postbox, LogListener listener, Consumer<Runnable> logThread) {
        this.group = group;
        this.postbox = postbox;
        this.listener = listener;
        this.logThread = logThread;
        this.rounds = new QuorumRounds(group);
    }

    void beginRound(int term, long round) {
        if (group.majority() == 1) {
            listener.confirmed(term, round);
        } else {
            rounds.begin(term, round);
            postbox.broadcast(new Probe(term, round, false));
        }
    }

    /** Also repeats the latest round, whose probes may have been lost. */
    void pulse(int term, boolean well) {
        postbox.broadcast(new Probe(term, rounds.latest(term), well));
    }

    void probed(String peer, Probe probe, Consensus running) {
        if (running.term() > probe.term()) {
            return;
        }
        postbox.send(peer, new ProbeReply(probe.term(), probe.round(), probe.pulse()));
        if (probe.pulse()) {
            // The answer to this empty append also tells a new leader where our logs surely match.
            logThread.accept(
                    () -> running.receive(peer, new Append(probe.term(), Position.START, List.of(), 0, NO_FLOW)));
        }
    }

    void answered(String peer, ProbeReply reply, Consensus running) {
        rounds.reply(peer, reply.term(), reply.round()).ifPresent(round -> listener.confirmed(reply.term(), round));
        if (reply.pulse()) {
            logThread.accept(() -> running.receive(peer, new Appended(reply.term(), 0, NO_FLOW)));
        }
    }
}
