package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.Postings;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.search.OverlappedReads;

/**
 * Counts an account's transactions in single sealed blocks, which the runs of counts only sum. The newest blocks of a chain are sealed
 * after an import or a rewind, and a count as of one of them needs this. Any thread may use it.
 */
final class SealedCounts {
    private static final int REMEMBERED = 4_096;

    /** Twice a full-size block's index. A count that reads more is not made beside others. */
    private static final int USUAL_BYTES = 2 << 20;

    /** Transactions that are at most this far apart take one read, so a full-size block takes a few hundred at most. */
    private static final int LONGEST_GAP = 256;

    private record Question(BlockInfo block, Address account, boolean withDerived) {}

    private final SealedHistory sealed;
    private final BlockFiles files;

    /** The busiest accounts take whole blocks to count. A query that stops, or is tried again, goes on with the blocks that are left. */
    private final Cache<Question, Integer> known = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(REMEMBERED)
            .build();

    SealedCounts(SealedHistory sealed, BlockFiles files) {
        this.sealed = sealed;
        this.files = files;
    }

    /**
     * How many are above the one height, and up to the other.
     *
     * @param withDerived whether to count those of which it is only a {@linkplain TransferRules#derivedParties derived party}
     */
    long between(Address account, boolean withDerived, long above, long top) {
        List<Long> heights = LongStream.rangeClosed(above + 1, top).boxed().toList();
        Function<Long, @Nullable Integer> count =
                height -> count(new Question(sealed.block(height), account, withDerived));
        List<@Nullable Integer> small = OverlappedReads.each(heights, USUAL_BYTES, count);
        long sum = 0;
        for (int i = 0; i < heights.size(); i++) {
            Integer counted = small.get(i);
            sum += counted != null ? counted : Objects.requireNonNull(count.apply(heights.get(i)));
        }
        return sum;
    }

    private int count(Question question) {
        Integer count = known.getIfPresent(question);
        if (count == null) {
            long height = question.block().height();
            ScanRange block = ScanRange.down(height, height, Integer.MAX_VALUE);
            HistoryPage published = new HistoryPage(question.account(), Integer.MAX_VALUE, files);
            sealed.pages().fill(published, block);
            count = published.found().places().size() + (question.withDerived() ? derived(question, block) : 0);
            known.put(question, count);
        }
        return count;
    }

    private int derived(Question question, ScanRange range) {
        List<RunEntry> found = sealed.search(
                Indexes.EVENTS, EventKey.transfers(question.account()).digest(), range.withLimit(1));
        Postings postings =
                found.isEmpty() ? null : Postings.decode(found.getFirst().value());
        if (postings == null || !postings.hasMembers()) {
            return 0;
        }
        BitSet derived = new BitSet();
        try {
            files.reader(question.block())
                    .transactions(postings.transactions(), LONGEST_GAP, StoredTransaction::new, stored -> {
                        derived.set(
                                stored.index(), TransferRules.isDerivedParty(question.account(), stored.transaction()));
                        return true;
                    });
        } catch (IOException e) {
            throw files.failed(question.block(), e);
        }
        return derived.cardinality();
    }
}
