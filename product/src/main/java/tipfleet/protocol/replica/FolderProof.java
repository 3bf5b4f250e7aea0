package tipfleet.protocol.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.LogStamp;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.RewindPoint;
import tipfleet.protocol.chain.Settled;

/**
 * Decides whether the settled entries in a replica's folder are the fleet's. They may not be after a restore, or after a recovery that
 * lost tips. Equal hashes prove nothing, since a block may have been posted again with other content.
 *
 * <p>The chains' lineages say how many entries must be common. The folder's later entries are compared one by one, and so is
 * its last in any case. Sealed entries beyond the common ones cannot be compared, so a folder with any has nothing sound.
 */
public final class FolderProof {
    /** What is known so far. */
    public sealed interface Finding {}

    /** Every entry of the folder is the fleet's. */
    public record Proved() implements Finding {}

    /** Only the first {@code soundCount} may stay. That is 0 unless it includes all that are sealed. */
    public record Differs(long soundCount) implements Finding {}

    /** The fleet has rewound to an entry of the folder. What is left after that must be judged again. */
    public record Cut(RewindPoint rewind) implements Finding {}

    /** The fleet's entry of that number is needed, and the chain has forgotten it. */
    public record Needs(long sequence) implements Finding {}

    private final Chain own;
    private final long sealed;
    private final long applied;
    private final NavigableMap<Long, Settled> stored = new TreeMap<>();
    private final Map<Long, Settled> fleets = new HashMap<>();
    private boolean trustsLineage = true;

    /**
     * Takes the folder as it was found.
     *
     * @param own the last chain that was stored with it
     * @param entries its last sealed entry, if any, and all that follow
     */
    public FolderProof(Chain own, long sealed, List<Settled> entries) {
        this.own = own;
        this.sealed = sealed;
        entries.forEach(entry -> stored.put(entry.sequence(), entry));
        applied = entries.isEmpty() ? 0 : entries.getLast().sequence() + 1;
    }

    /** Whether every entry that one chain has settled is the same in the next. If not, whatever was read or stored is in doubt. */
    public static boolean continues(Chain next, Chain last) {
        if (next.settledCount() < last.settledCount()) {
            return false;
        }
        OptionalLong shared = GenerationStart.sharedEntries(last, next);
        long overlap = last.settledCount() - LogPage.firstRemembered(next);
        if (overlap > 0 && !last.recentSettled().isEmpty()) {
            Settled newest = last.recentSettled().getLast();
            return next.recentSettled().get((int) overlap - 1).equals(newest)
                    && shared.orElse(Long.MAX_VALUE) >= last.settledCount();
        }
        return shared.orElse(0) >= last.settledCount();
    }

    /** The rewind that has cut a chain's first entries short, if no more than rewinds part them from a later chain's. */
    public static @Nullable RewindPoint rewindOf(Chain earlier, long count, Chain later) {
        // Release 0.5.0 could give two histories one generation. A chain with a log hash has run under later rules
        // since.
        return earlier.lineage().isEmpty() && earlier.logHash() == null
                ? null
                : new LogStamp(Terms.generation(earlier.version()), count).cutBy(later);
    }

    /** Takes entries of the fleet's log that a peer or the archive gave. */
    public void learn(List<Settled> page) {
        page.forEach(entry -> fleets.put(entry.sequence(), entry));
    }

    /** Each chain that it is given must {@linkplain #continues continue} the last. */
    public Finding judge(Chain granted) {
        RewindPoint rewind = rewindOf(own, applied, granted);
        if (rewind != null) {
            return new Cut(rewind);
        }
        learn(granted.recentSettled());
        OptionalLong shared = GenerationStart.sharedEntries(own, granted);
        if (Math.min(shared.orElse(mayHaveMissedARestore(granted) ? 0 : sealed), granted.settledCount()) < sealed) {
            return new Differs(0);
        }
        long common = trustsLineage ? shared.orElse(0) : 0;
        long end = Math.min(applied, granted.settledCount());
        for (Settled entry : stored.headMap(end, false)
                .tailMap(Math.min(common, end - 1), true)
                .values()) {
            Settled theirs = fleets.get(entry.sequence());
            if (theirs == null) {
                return new Needs(entry.sequence());
            } else if (!theirs.equals(entry) && entry.sequence() < common) {
                // Two generations had one number, as release 0.5.0 allowed after a restore.
                trustsLineage = false;
                return judge(granted);
            } else if (!theirs.equals(entry)) {
                return new Differs(entry.sequence() < sealed ? 0 : entry.sequence());
            }
        }
        return end == applied ? new Proved() : new Differs(end);
    }

    /**
     * Release 0.5.0 founded generations without a lineage. One that lost nothing is told by a block which both chains still have
     * from the same registration, since a block that is posted again gets a new order. A folder that has lost its chain has no such block.
     */
    private boolean mayHaveMissedARestore(Chain granted) {
        return own.blocks().stream().noneMatch(ours -> {
            Registered theirs = granted.find(ours.hash());
            return theirs != null && ours.order() != 0 && theirs.order() == ours.order();
        });
    }
}
