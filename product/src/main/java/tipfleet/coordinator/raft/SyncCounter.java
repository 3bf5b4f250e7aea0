package tipfleet.coordinator.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Tells one leader when every member has synced the state that a record was asked for. Any majority then has a good disk
 * with that state, which is all that the record would ensure. Owned by the log's thread.
 */
final class SyncCounter {
    private final Group group;
    private final LongConsumer onSynced;
    private final Map<String, Long> syncedIndexes = new HashMap<>();
    private long number;
    private long index = Long.MAX_VALUE;

    SyncCounter(Group group, LongConsumer onSynced) {
        this.group = group;
        this.onSynced = onSynced;
    }

    /** It replaces any earlier record, whose entries it includes. */
    void recordAsked(long recordNumber, long appliedIndex) {
        number = recordNumber;
        index = appliedIndex;
        check();
    }

    /** For a peer, only an acknowledgement in this term will do: what it says of its own log may not be synced. */
    void synced(String member, long upToIndex) {
        syncedIndexes.merge(member, upToIndex, Math::max);
        check();
    }

    private void check() {
        if (group.seats().stream().allMatch(seat -> syncedIndexes.getOrDefault(seat, 0L) >= index)) {
            index = Long.MAX_VALUE;
            onSynced.accept(number);
        }
    }
}
