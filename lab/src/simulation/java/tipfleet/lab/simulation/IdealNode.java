package tipfleet.lab.simulation;

import tipfleet.protocol.StartNumbers;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.message.ToCoordinator;
import tipfleet.protocol.poll.PollAnswer;
import tipfleet.protocol.poll.TipId;

/** One start of a coordinator node under {@link IdealRaft}. */
final class IdealNode extends SimulatedCoordinator {
    private final IdealRaft raft;
    private final ArchiveModel archive;
    private int applied;

    /** What it tells polls. It is silent from its start until it has caught up. */
    private TipId started;

    private int isolations;
    private long ledTerm;
    private long obliviousUntil;

    IdealNode(int index, IdealRaft raft, World world) {
        super(nameOf(index), world);
        this.raft = raft;
        this.archive = world.archive;
    }

    @Override
    public PollAnswer applied() {
        return started == null ? null : new PollAnswer(started, StartNumbers.NONE);
    }

    @Override
    boolean leads() {
        return raft.leader() == this;
    }

    @Override
    Runnable isolate() {
        isolations++;
        return () -> isolations--;
    }

    boolean canVote() {
        return isRunning() && isolations == 0;
    }

    void elected(long term) {
        ledTerm = term;
        obliviousUntil = 0;
        run(() -> {
            applyLog();
            coordinator.elected(term);
        });
    }

    /** It hears nothing of its deposing for this long. */
    void oblivious(long nanos, long term) {
        obliviousUntil = scheduler.now() + nanos;
        after(nanos, () -> {
            if (isolations == 0 && ledTerm == term) {
                coordinator.deposed();
                applyLog();
            }
        });
    }

    void catchUp(long delay) {
        after(delay, () -> {
            if (isolations == 0 && scheduler.now() >= obliviousUntil) {
                applyLog();
            }
        });
    }

    void roundConfirmed(long term, long round) {
        coordinator.roundConfirmed(term, round, clock());
    }

    @Override
    public void propose(long term, Command command) {
        raft.propose(term, command);
    }

    @Override
    public void startRound(long term, long round) {
        raft.startRound(this, term, round);
    }

    @Override
    public void writeRecord(long term, long number) {
        archive.record(applied, () -> run(() -> coordinator.recordWritten(term, number, clock())));
        raft.whenAllHaveSynced(() -> run(() -> coordinator.syncedEverywhere(term, number, clock())));
    }

    @Override
    public void endGeneration(long term) {
        throw new AssertionError("rewinds are tried only on the real log");
    }

    @Override
    public void chainOffered(ToCoordinator.ChainOffer offer) {
        throw new AssertionError("the model of Raft asks for no chains");
    }

    private void applyLog() {
        if (applied + 5 < raft.snapshotIndex && (applied == 0 || raft.leader() != this)) {
            coordinator.restore(raft.snapshot, clock());
            applied = raft.snapshotIndex;
        }
        while (applied < raft.log.size()) {
            coordinator.committed(raft.log.get(applied++), clock());
        }
        started = raft.startedInThisGeneration();
    }
}
