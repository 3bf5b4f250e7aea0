package tipfleet.coordinator.raft;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;

/** A whole log: a snapshot, unless the log is young, and every entry after it. */
public record LogImage(@Nullable Snapshot snapshot, List<Entry> entries) {
    static final LogImage EMPTY = new LogImage(null, List.of());

    /** Where a log ends. The greater position is what Raft calls more up to date. */
    public record Position(int term, long index) {
        static final Position START = new Position(0, 0);
        private static final Comparator<Position> ORDER =
                Comparator.comparingInt(Position::term).thenComparingLong(Position::index);

        boolean isAfter(Position other) {
            return ORDER.compare(this, other) > 0;
        }
    }

    /** Commands that commit together. The entry with which a leader opens its term has none. */
    public record Entry(Position position, List<Bytes> commands) {}

    public record Snapshot(Position position, Bytes state) {}

    /** The commands of all the entries, in order. */
    public List<Bytes> commands() {
        return entries.stream().flatMap(entry -> entry.commands().stream()).toList();
    }

    Position end() {
        return entries.isEmpty() ? start() : entries.getLast().position();
    }

    /** The position just before the first entry. */
    Position start() {
        return snapshot == null ? Position.START : snapshot.position();
    }
}
