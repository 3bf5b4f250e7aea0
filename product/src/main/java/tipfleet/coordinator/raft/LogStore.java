package tipfleet.coordinator.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/** The durable log, as MicroRaft sees it. */
final class LogStore implements RaftStore {
    private final DurableLog log;
    private final Runnable sync;

    LogStore(DurableLog log, Runnable sync) {
        this.sync = sync;
        this.log = log;
    }

    /** The flush is put off until a message leaves or an entry is flushed: see {@link DurableLog#syncTerm}. */
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        log.setTerm(state.getTerm(), MicroRaftModels.name(state.getVotedFor()));
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        log.append(MicroRaftModels.entries(entries));
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        log.truncateAfter(index - 1);
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        log.install(MicroRaftModels.snapshot(chunk));
    }

    @Override
    public void flush() {
        sync.run();
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        // Storing the snapshot has dropped them.
    }

    @Override
    public void deleteSnapshotChunks(long index, int count) {
        // A snapshot of one chunk is never left half stored.
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        // Seats are settings.
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        // Seats are settings.
    }
}
