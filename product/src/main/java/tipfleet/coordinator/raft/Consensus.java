package tipfleet.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import io.microraft.report.RaftTerm;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.raft.LogImage.Position;
import tipfleet.coordinator.raft.MicroRaftModels.Batch;
import tipfleet.coordinator.raft.MicroRaftModels.Seat;
import tipfleet.protocol.Terms;
import tipfleet.protocol.ledger.Bytes;

/** A member's MicroRaft node, in one generation. Owned by the log's thread, except where stated. */
final class Consensus implements Transport, StateMachine {
    /** With batches of 32 KB, this keeps the file and a copy for a recovering peer under 16 MB plus the state. */
    static final int ENTRIES_BETWEEN_SNAPSHOTS = 256;

    /** Longer than the fsync hiccups of a disk shared with imports; short enough to elect another within a second. */
    private static final long STUCK_NANOS = MILLISECONDS.toNanos(400);

    private interface Write {
        void run() throws IOException;
    }

    private final Group group;
    private final Generation generation;
    private final DurableLog log;
    private final PeerSender sender;
    private final LogStateMachine machine;
    private final LogListener listener;
    private final MemberContext member;
    private final MicroRaftModels models;
    private final RaftTime time;
    private final RaftNode node;
    private final TaskThread thread;
    private final Consumer<IOException> onDiskFailure;
    private final StateRecorder.Successor successor;
    private final Probes probes;
    private final VoteCounter votes;
    private final LogGuard guard;
    private final VoteBackoff voteBackoff;
    private final HeartbeatFilter heartbeats = new HeartbeatFilter();
    private @Nullable Batch termOpener;
    private @Nullable Leadership leadership;
    private @Nullable StateRecorder records;
    private @Nullable SyncCounter syncs;
    private Position applied = Position.START;
    private boolean inheritedCheck;

    /**
     * Where the log that this member was given ends, until it has applied that far. Holding the log is not enough. Say
     * A and B apply a tip, and C holds it but has not applied it. C is elected, and B restarts and copies C's log. Both
     * would now name the tip before.
     */
    private @Nullable Position awaited;

    Consensus(
            MemberContext member,
            Generation generation,
            DurableLog log,
            Consumer<IOException> onDiskFailure,
            StateRecorder.Successor successor) {
        this.member = member;
        this.successor = successor;
        Random random = member.host().random();
        this.onDiskFailure = onDiskFailure;
        this.group = member.group();
        this.generation = generation;
        this.log = log;
        this.sender = member.sender();
        this.machine = member.machine();
        this.listener = member.listener();
        this.thread = member.host().logThread();
        this.probes = new Probes(member, generation);
        this.guard = new LogGuard(log, member.states());
        this.votes = new VoteCounter(member.numbers());
        this.voteBackoff = new VoteBackoff(group.self(), member.roundTrips());
        this.awaited = log.end();
        this.models = new MicroRaftModels(group);
        this.time = new RaftTime(
                thread, group.seats().indexOf(group.self()), random, log::syncNanos, member.roundTrips()::quorumNanos);
        this.node = RaftNode.newBuilder()
                .setGroupId(MicroRaftModels.GROUP_ID)
                .setRestoredState(models.restored(log.term(), log.vote(), log.image()))
                .setConfig(RaftTime.timeouts()
                        .setCommitCountToTakeSnapshot(ENTRIES_BETWEEN_SNAPSHOTS)
                        .setAppendEntriesRequestBatchSize(32)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(time)
                .setClock(time.clock())
                .setRandom(random)
                .setStore(new LogStore(log, this::flush))
                .setTransport(this)
                .setStateMachine(this)
                .setRaftNodeReportListener(this::changed)
                .build();
    }

    void start() {
        node.start();
    }

    /** For good. What is left of the task under way can write, send and apply nothing. */
    void stop() {
        time.stop();
        depose();
        machine.stopped();
    }

    /** Safe for any thread. */
    Generation generation() {
        return generation;
    }

    /** Safe for any thread. */
    Probes probes() {
        return probes;
    }

    @Nullable
    String archiveTrouble() {
        return records == null ? null : records.trouble();
    }

    long archiveUnreadableNanos() {
        return records == null ? 0 : records.unreadableNanos();
    }

    boolean cannotReadArchive() {
        return records != null && records.cannotRead();
    }

    boolean recordsSlowly() {
        return records != null && records.isSlow();
    }

    /** Whether the founder, or the last leader that was heard, could have recorded with no {@linkplain StateRecorder check}. */
    void inheritCheck(boolean checked) {
        inheritedCheck = checked;
    }

    boolean isChecked() {
        return records == null ? inheritedCheck : records.isChecked();
    }

    /** Safe for any thread. It has risen before any vote in a later term is sent. */
    int term() {
        return node.getTerm().getTerm();
    }

    /** Safe for any thread. */
    @Nullable
    String leader() {
        return MicroRaftModels.name(node.getTerm().getLeaderEndpoint());
    }

    /** Safe for any thread. */
    boolean leads(int term) {
        RaftTerm now = node.getTerm();
        return now.getTerm() == term && new Seat(group.self()).equals(now.getLeaderEndpoint());
    }

    /** Safe for any thread. A disk that is always slow is not stuck, and one task may sync it a few times. */
    boolean isStuck(long nowNanos, long usualSyncNanos) {
        return nowNanos - time.lastTaskNanos() > STUCK_NANOS + 3 * usualSyncNanos;
    }

    /** Queues the message as the thread's next task. */
    void receive(String peer, long startNumber, PeerMessage.Raft message) {
        if (guard.hasDivergedFrom(message)) {
            time.execute(() -> successor.foundAbove(0, "its log has diverged from that of " + peer));
            return;
        }
        if (message instanceof PeerMessage.Appended appended && leads(appended.term())) {
            if (guard.lacksEntryOf(appended)) {
                time.execute(() -> successor.foundAbove(0, "its log lacks an entry that " + peer + " has committed"));
                return;
            } else if (syncs != null && (appended.lastTerm() == appended.term() || appended.lastTerm() == 0)) {
                syncs.synced(peer, appended.lastIndex());
            }
        }
        boolean counts = !(message instanceof PeerMessage.Vote vote) || votes.admits(peer, startNumber, vote);
        if (counts && !guard.refuses(message) && voteBackoff.heeds(peer, message, thread.nanos())) {
            node.handle(models.fromWire(peer, message));
        }
    }

    void propose(int term, List<Bytes> commands) {
        if (leadership != null && leadership.term() == term) {
            leadership.propose(commands);
        }
    }

    void writeRecord(int term, long number) {
        if (records != null && syncs != null && leads(term)) {
            syncs.recordAsked(number, applied.index());
            records.write(number);
        }
    }

    void end(int term, String reason) {
        if (records != null && leads(term)) {
            successor.foundAbove(0, reason);
        }
    }

    /** Returns false if this member does not lead, or is handing over already. */
    boolean handOver(String heir) {
        return leadership != null && leadership.handOver(heir);
    }

    /** A hint only: the pre-vote fails unless a majority has lost the leader too. */
    void suspect(String peer) {
        time.execute(() -> {
            if (peer.equals(leader())) {
                time.skipTimeout();
            }
        });
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
        write(log::syncTerm);
        if (!time.isStopped()) {
            PeerMessage.Raft outgoing = MicroRaftModels.toWire(message);
            String peer = ((Seat) target).id();
            long now = thread.nanos();
            if (voteBackoff.allows(outgoing, now, log.syncNanos()) && !heartbeats.isRepeat(peer, outgoing, now)) {
                sender.send(
                        peer,
                        generation,
                        outgoing instanceof PeerMessage.Appended own ? guard.withLastEntry(own) : outgoing);
            }
        }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return true;
    }

    @Override
    public Object getNewTermOperation() {
        Batch opener = new Batch(List.of(), log.endHash());
        termOpener = opener;
        return opener;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Every term's opener is equal; only this term's is the same object.
    public Object runOperation(long commitIndex, Object operation) {
        if (time.isStopped()) {
            return commitIndex;
        }
        try {
            ((Batch) operation).commands().forEach(machine::apply);
            appliedUpTo(commitIndex);
            if (operation == termOpener && leads(term())) {
                lead();
            }
        } catch (RuntimeException e) {
            // MicroRaft would skip the entry and carry on.
            listener.failed(e);
        }
        return commitIndex;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunks) {
        chunks.accept(new MicroRaftModels.State(machine.snapshot(), log.hashAt(commitIndex)));
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        if (time.isStopped()) {
            return;
        }
        try {
            machine.restore(((MicroRaftModels.State) chunks.getFirst()).bytes());
            appliedUpTo(commitIndex);
        } catch (RuntimeException e) {
            listener.failed(e);
        }
    }

    private void appliedUpTo(long index) {
        applied = log.at(index);
        if (awaited != null && !awaited.isAfter(applied)) {
            awaited = null;
            machine.caughtUp(generation.number());
        }
    }

    private void lead() {
        long term = Terms.of(generation.number(), term());
        leadership = new Leadership(term(), node, log, listener::failed);
        records = new StateRecorder(
                member,
                generation,
                inheritedCheck,
                this::committed,
                number -> listener.recordWritten(term, number),
                successor);
        syncs = new SyncCounter(group, number -> listener.syncedEverywhere(term, number));
        listener.elected(term);
    }

    private Checkpoint committed() {
        return new Checkpoint(
                new LogPosition(generation.number(), applied.term(), applied.index()), machine.snapshot());
    }

    private void depose() {
        if (records != null) {
            inheritedCheck = records.isChecked();
            records.stop();
            records = null;
            syncs = null;
            leadership = null;
            listener.deposed();
        }
    }

    private void flush() {
        write(log::sync);
        if (syncs != null) {
            syncs.synced(group.self(), log.syncedIndex());
        }
    }

    /** MicroRaft is never told of a failure: it would stop for good on some paths, and carry on regardless on others. */
    private void write(Write write) {
        try {
            if (!time.isStopped()) {
                write.run();
            }
        } catch (IOException e) {
            onDiskFailure.accept(e);
        }
    }

    private void changed(RaftNodeReport report) {
        if (report.getReason() == RaftNodeReportReason.FATAL_FAILURE) {
            listener.failed(new IOException("the replicated log has stopped; the error logged above says why"));
        }
        if (report.getTerm().getLeaderEndpoint() != null) {
            time.leaderFound();
        }
        if (report.getRole() != RaftRole.LEADER) {
            depose();
        }
    }
}
