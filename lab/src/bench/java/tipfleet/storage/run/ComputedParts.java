package tipfleet.storage.run;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tipfleet.lab.aged.ComputedFile;
import tipfleet.lab.synthetic.ComputedPast;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.PastPoints;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.ComputedBlocks;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.MergeRule;

/**
 * Any part of any run of a {@link ComputedPast}, as a fleet that shares its history would have written it. The indexes of transfers,
 * logs and counts have no entries there. Any thread may use it.
 */
public final class ComputedParts {
    private final LedgerSettings settings;
    private final RunPolicy policy;
    private final ComputedBlocks blocks;
    private final ComputedPast past;
    private final PastPoints points;
    private final Shards shards;
    private final Derived derived;
    private final int stateBytes;
    /** The first bits of each block record's point. A height is its own key, so those points cannot be chosen. */
    private final char[] recordPrefixes;

    public ComputedParts(LedgerSettings settings, RunPolicy policy, ComputedBlocks blocks) {
        this.settings = settings;
        this.policy = policy;
        this.blocks = blocks;
        past = new ComputedPast(settings);
        points = new PastPoints(settings);
        shards = points.shards();
        derived = new Derived(settings);
        if (past.of(0).countTo(SyntheticLedger.FIRST_HEIGHT) > policy.pointersPerBlock()) {
            throw new IllegalArgumentException("blocks of that size need more accounts");
        }
        stateBytes = Fields.stateSize(blocks.account(0, past.topHeight()));
        recordPrefixes = new char[2 * settings.pastBlocks()];
        IntStream.range(0, recordPrefixes.length)
                .parallel()
                .forEach(number -> recordPrefixes[number] = prefix(new BlockRecord(number).point()));
    }

    public ComputedFile file(Part part) {
        SortedRun run = part.run();
        Index kind = run.kind().source();
        if (run.format().isHashed()) {
            return new ComputedHashPart(new HashLayout(part, shards), points, blocks);
        } else if (kind.equals(Indexes.BLOCKS)) {
            return new ComputedListPart(part, shards, records(part), BlockRecord::new);
        } else if (kind.equals(Indexes.TRANSACTIONS)) {
            PastPoints.Cells cells = points.payments(run.first(), run.last());
            LongStream filled = LongStream.rangeClosed(cells.near(part.firstPoint()), cells.near(part.lastPoint()))
                    .filter(cell -> cells.height(cell) != PastPoints.Cells.EMPTY);
            return lists(part, filled, cell -> new Payment(cells.height(cell), cells.row(cell)));
        }
        LongStream accounts = List.of(Indexes.HISTORY, Indexes.STATES, Indexes.BALANCES)
                        .contains(kind)
                ? IntStream.rangeClosed(
                                points.accountRankNear(part.firstPoint()), points.accountRankNear(part.lastPoint()))
                        .mapToLong(points::accountAt)
                        .filter(account -> past.of((int) account).anyBetween(run.first(), run.last()))
                : LongStream.empty();
        return lists(part, accounts, account -> new AccountEntries(run, (int) account));
    }

    /** About how much memory a file of this class takes. */
    public static int memoryBytes(ComputedFile file) {
        return 1024 + (file instanceof ComputedListPart lists ? lists.memoryBytes() : 0);
    }

    /** The format of so many blocks' hashes. */
    public RunFormat hashFormat(SortedRun run) {
        return RunFormat.hashed(
                (run.last() - run.first() + 1) * settings.meanPayments(),
                HashLayout.bitsOf(blocks.position(settings.meanPayments())));
    }

    private ComputedFile lists(Part part, LongStream candidates, LongFunction<KeyEntries> entries) {
        long[] keys = candidates
                .filter(key -> {
                    KeyEntries of = entries.apply(key);
                    return of.count() > 0 && part.run().partIndex(of.point()) == part.index();
                })
                .toArray();
        return new ComputedListPart(part, shards, keys, entries);
    }

    private long[] records(Part part) {
        Map<Long, Integer> byPoint = new TreeMap<>(Long::compareUnsigned);
        char lowest = prefix(part.firstPoint());
        int width = prefix(part.lastPoint()) - lowest;
        int end = (int) (2 * (part.run().last() + 1 - SyntheticLedger.FIRST_HEIGHT));
        for (int number = (int) (2 * (part.run().first() - SyntheticLedger.FIRST_HEIGHT)); number < end; number++) {
            if ((char) (recordPrefixes[number] - lowest) <= width) {
                byPoint.put(new BlockRecord(number).point(), number);
            }
        }
        byPoint.keySet().removeIf(point -> part.run().partIndex(point) != part.index());
        return byPoint.values().stream().mapToLong(Integer::longValue).toArray();
    }

    private static char prefix(long point) {
        return (char) (point >>> (Long.SIZE - Character.SIZE));
    }

    private int transactionBytes(boolean whole) {
        return TransactionValue.POINTER_BYTES + (whole ? blocks.transactionBytes() : 0);
    }

    private void putTransaction(ByteBuffer out, long height, int row, boolean whole) {
        out.putInt(blocks.position(row));
        if (whole) {
            Fields.putTransaction(out, past.block(height).transaction(row, derived));
        }
    }

    /** Each block has two, under its hash and under its height. */
    private final class BlockRecord implements KeyEntries {
        private final long height;
        private final Hash key;

        BlockRecord(long number) {
            height = SyntheticLedger.FIRST_HEIGHT + number / 2;
            key = number % 2 == 0
                    ? new SyntheticName(settings, (int) (number / 2) - settings.pastBlocks()).hash()
                    : RunKey.asHash(shards, height);
        }

        @Override
        public long point() {
            return shards.point(key);
        }

        @Override
        public byte[] key() {
            return key.toBytes();
        }

        @Override
        public long height(int entry) {
            return height;
        }

        @Override
        public int valueLength(int entry) {
            return SettledRecord.BYTES;
        }

        @Override
        public void putValue(int entry, ByteBuffer out) {
            out.put(SettledRecord.encode(blocks.settled(height)));
        }
    }

    private final class Payment implements KeyEntries {
        private final long height;
        private final int row;

        Payment(long height, int row) {
            this.height = height;
            this.row = row;
        }

        @Override
        public long point() {
            return points.ofPayment(height, row);
        }

        @Override
        public byte[] key() {
            return derived.paymentHash(past.block(height).payments().id(row)).toBytes();
        }

        @Override
        public long height(int entry) {
            return height;
        }

        @Override
        public int index(int entry) {
            return row;
        }

        @Override
        public int valueLength(int entry) {
            return transactionBytes(true);
        }

        @Override
        public void putValue(int entry, ByteBuffer out) {
            putTransaction(out, height, row, true);
        }
    }

    /** An account's payments or states. In a base, a bitmap follows the newest. */
    private final class AccountEntries implements KeyEntries {
        private final SortedRun run;
        private final int account;
        private final ComputedPast.Mentions mentions;
        private final boolean isHistory;
        private final long newest;
        private final long all;
        private final int kept;

        AccountEntries(SortedRun run, int account) {
            this.run = run;
            this.account = account;
            mentions = past.of(account);
            isHistory = run.kind().source().equals(Indexes.HISTORY);
            newest = mentions.countTo(run.last()) - 1;
            all = isByBlock() ? run.last() - run.first() + 1 : newest + 1 - mentions.countTo(run.first() - 1);
            kept = run.kind().isBase()
                    ? head()
                    : (int) Math.min(all, run.kind().mergeRule() == MergeRule.NEWEST ? 1 : all);
        }

        @Override
        public long point() {
            return points.ofAccount(account);
        }

        @Override
        public byte[] key() {
            return derived.address(account).toBytes();
        }

        @Override
        public int count() {
            return run.kind().isBase() && kept < all ? kept + 1 : kept;
        }

        @Override
        public long height(int entry) {
            return isByBlock() ? run.last() - entry : mentions.height(newest - entry);
        }

        /**
         * All of an account's rows take the bytes of its highest, which for 2 bands in 26 is a byte more than a writer gives some. Otherwise
         * a layout would have to visit each of their entries.
         */
        @Override
        public int indexBytes(int entry) {
            return isHistory && entry != kept ? Fields.varintSize(mentions.highestRow() + 1L) : 1;
        }

        /** Heights fall, so two of one size have only such between them. */
        @Override
        public int alike(int entry) {
            int count = (isHistory && isWhole(entry) ? Math.min(kept, policy.wholePerAccount()) : kept) - entry;
            int bytes = count > 1 ? Fields.varintSize(height(entry) - run.first()) : 0;
            while (count > 1 && Fields.varintSize(height(entry + count - 1) - run.first()) != bytes) {
                count /= 2;
            }
            return Math.max(1, count);
        }

        @Override
        public int index(int entry) {
            return entry == kept ? RunEntry.MORE : isHistory ? mentions.row(newest - entry) : 0;
        }

        @Override
        public int valueLength(int entry) {
            return entry == kept ? bitmap().length : isHistory ? transactionBytes(isWhole(entry)) : stateBytes;
        }

        @Override
        public void putValue(int entry, ByteBuffer out) {
            if (entry == kept) {
                out.put(bitmap());
            } else if (isHistory) {
                putTransaction(out, height(entry), index(entry), isWhole(entry));
            } else {
                Fields.putState(out, blocks.account(account, height(entry)));
            }
        }

        private boolean isByBlock() {
            return !isHistory && mentions.areInEveryBlock();
        }

        private boolean isWhole(int entry) {
            return entry < policy.wholePerAccount()
                    && (run.format().isFiltered() || run.kind().isBase());
        }

        private int head() {
            int count = (int) Math.min(all, run.kind().headEntries(policy.wholePerAccount()));
            while (count < all && height(count) == height(count - 1)) {
                count++;
            }
            return count;
        }

        /** An account's mentions are evenly spaced, so unless they are far apart, every cell between the first and last has one. */
        private byte[] bitmap() {
            HeightBitmap older = new HeightBitmap(height(kept), policy.cellBits());
            if (mentions.height(1) - mentions.height(0) < 1L << policy.cellBits()) {
                older.add(height((int) all - 1), height(kept));
            } else {
                IntStream.range(kept, (int) all).forEach(entry -> older.add(height(entry), height(entry)));
            }
            return older.toValue();
        }
    }
}
