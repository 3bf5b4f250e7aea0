package tipfleet.lab.aged;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.ComputedPast;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.PastPoints;
import tipfleet.lab.synthetic.Popularity;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/** The queries that reach sealed history, each of which checks its answer against the computed past. */
final class OldQueries {
    private static final int PAGE = 26;

    /**
     * One kind of query.
     *
     * @param percent its share of the standard mix
     * @param isRight draws a key, asks, and checks the answer
     */
    record Kind(String name, double percent, BiPredicate<Snapshot, RandomGenerator> isRight) {}

    private final ComputedHistory history;
    private final ComputedPast past;
    private final PastPoints points;
    private final Derived derived;
    private final Popularity popularity;
    private final IntPredicate hashSlot;
    private final IntPredicate accountSlot;

    /** It draws only keys whose slots pass those tests. */
    OldQueries(ComputedHistory history, IntPredicate hashSlot, IntPredicate accountSlot) {
        this.history = history;
        this.hashSlot = hashSlot;
        this.accountSlot = accountSlot;
        past = new ComputedPast(history.settings);
        points = new PastPoints(history.settings);
        derived = new Derived(history.settings);
        popularity = new Popularity(history.settings, Popularity.STANDARD_EXPONENT);
    }

    /** The standard mix has no past balance, and draws its pages' accounts by popularity. */
    List<Kind> kinds() {
        return List.of(
                new Kind("balance", 18, (at, random) -> hasState(at, popularAccount(random), past.topHeight())),
                new Kind(
                        "one of 20 balances",
                        2 * 20,
                        (at, random) -> hasState(at, popularity.draw(random, 0), past.topHeight())),
                new Kind(
                        "page of any account",
                        11,
                        (at, random) -> hasPage(at, popularAccount(random), past.topHeight())),
                new Kind("page of an unused account", 0, this::hasEmptyPage),
                new Kind("page from any height", 0, (at, random) -> hasPage(at, quietAccount(random), height(random))),
                new Kind(
                        "block by height",
                        0.85,
                        (at, random) -> hasHeader(random, header -> at.block(header.height()))),
                new Kind("block by hash", 0.85, (at, random) -> hasHeader(random, header -> at.block(header.hash()))),
                new Kind("absent block", 0.75, (at, random) -> at.block(anyHash(random)) == null),
                new Kind("absent hash", 5.55, (at, random) -> at.transaction(absentHash(random)) == null),
                new Kind("old hash", 6.29, this::hasTransaction),
                new Kind("first page", 0, (at, random) -> hasPage(at, quietAccount(random), past.topHeight())),
                new Kind("past balance", 0, (at, random) -> hasState(at, quietAccount(random), height(random))));
    }

    private boolean hasTransaction(Snapshot snapshot, RandomGenerator random) {
        long height;
        int row;
        do {
            height = height(random);
            row = random.nextInt(history.settings.meanPayments());
        } while (!hashSlot.test(Shards.slot(points.ofPayment(height, row))));
        StoredTransaction expected = transaction(height, row);
        return expected.equals(snapshot.transaction(expected.transaction().hash()));
    }

    private boolean hasPage(Snapshot snapshot, int account, long top) {
        ComputedPast.Mentions mentions = past.of(account);
        return LongStream.iterate(mentions.countTo(top) - 1, i -> i >= 0, i -> i - 1)
                .limit(PAGE)
                .mapToObj(i -> transaction(mentions.height(i), mentions.row(i)))
                .toList()
                .equals(snapshot.history(derived.address(account), top + 1, 0, PAGE));
    }

    private boolean hasEmptyPage(Snapshot snapshot, RandomGenerator random) {
        Address unused = draw(() -> new Address(random.nextLong(), 0, 0), points.shards()::point, accountSlot);
        return snapshot.history(unused, past.topHeight() + 1, 0, PAGE).isEmpty();
    }

    private boolean hasState(Snapshot snapshot, int account, long height) {
        return history.blocks.account(account, height).equals(snapshot.account(derived.address(account), height));
    }

    private boolean hasHeader(RandomGenerator random, UnaryOperator<BlockHeader> lookUp) {
        BlockHeader expected = past.block(height(random)).header();
        return expected.equals(lookUp.apply(expected));
    }

    private StoredTransaction transaction(long height, int row) {
        SyntheticBlock block = past.block(height);
        return new StoredTransaction(block.header(), row, block.transaction(row, derived));
    }

    private long height(RandomGenerator random) {
        return random.nextLong(SyntheticLedger.FIRST_HEIGHT, past.topHeight() + 1);
    }

    /** One of the quieter half. */
    private int quietAccount(RandomGenerator random) {
        int accounts = history.settings.accounts();
        return draw(() -> random.nextInt(accounts / 2, accounts), points::ofAccount, accountSlot);
    }

    private int popularAccount(RandomGenerator random) {
        return draw(() -> popularity.draw(random, 0), points::ofAccount, accountSlot);
    }

    private Hash absentHash(RandomGenerator random) {
        return draw(() -> anyHash(random), points.shards()::point, hashSlot);
    }

    private static Hash anyHash(RandomGenerator random) {
        return new Hash(random.nextLong(), random.nextLong(), 0, 0);
    }

    private static <K> K draw(Supplier<K> keys, ToLongFunction<K> point, IntPredicate slot) {
        return Stream.generate(keys)
                .filter(key -> slot.test(Shards.slot(point.applyAsLong(key))))
                .findFirst()
                .orElseThrow();
    }
}
