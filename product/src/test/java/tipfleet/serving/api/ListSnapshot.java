package tipfleet.serving.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.PageCache;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/** A snapshot that searches a list of blocks, counts its pins, and fails any read made without one. */
public final class ListSnapshot implements Snapshot {
    public final AtomicInteger pins = new AtomicInteger();
    public volatile boolean onDisk;
    public volatile RuntimeException failure;
    public volatile Duration readTime = Duration.ZERO;
    public volatile Runnable duringRead = () -> {};
    public volatile LongConsumer beforeHeader = _ -> {};

    private final List<Block> chain;

    private final Map<Hash, Block> others;

    public ListSnapshot(List<Block> chain) {
        this(chain, Map.of());
    }

    public ListSnapshot(List<Block> chain, Map<Hash, Block> others) {
        this.others = others;
        this.chain = List.copyOf(chain);
    }

    @Override
    public long firstHeight() {
        return chain.getFirst().height();
    }

    @Override
    public BlockHeader header() {
        return chain.getLast().header();
    }

    @Override
    public BlockHeader block(long height) {
        beforeHeader.accept(height);
        return newestFirst()
                .map(Block::header)
                .filter(block -> block.height() == height)
                .findFirst()
                .orElse(null);
    }

    @Override
    public BlockHeader block(Hash hash) {
        return newestFirst()
                .map(Block::header)
                .filter(block -> block.hash().equals(hash))
                .findFirst()
                .orElse(null);
    }

    @Override
    public BlockHeader storedBlock(Hash hash) {
        return whole(hash).map(Block::header).orElse(null);
    }

    @Override
    public Bytes ethereum(BlockHeader block) {
        return whole(block.hash()).orElseThrow().ethereum();
    }

    @Override
    public void transactions(BlockHeader header, int firstIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        boolean _ = whole(header.hash()).stream()
                .flatMap(block -> stored(block).stream())
                .skip(firstIndex)
                .limit(limit)
                .allMatch(wantsMore);
    }

    @Override
    public StoredTransaction transaction(Hash hash, long height) {
        return allTransactions()
                .filter(item -> item.block().height() <= height
                        && item.transaction().hash().equals(hash))
                .findFirst()
                .orElse(null);
    }

    @Override
    public Account account(Address address, long height) {
        return newestFirst()
                .filter(block -> block.height() <= height)
                .flatMap(block -> block.accounts().stream())
                .filter(account -> account.address().equals(address))
                .findFirst()
                .orElse(Account.unknown(address));
    }

    @Override
    public void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        boolean _ = allTransactions()
                .filter(item -> item.transaction().parties().contains(address))
                .filter(item -> item.block().height() < beforeHeight
                        || (item.block().height() == beforeHeight && item.index() < beforeIndex))
                .limit(limit)
                .allMatch(wantsMore);
    }

    @Override
    public boolean tryRetain() {
        pins.incrementAndGet();
        return true;
    }

    @Override
    public void close() {
        pins.decrementAndGet();
    }

    private Optional<Block> whole(Hash hash) {
        return newestFirst()
                .filter(block -> block.hash().equals(hash))
                .findFirst()
                .or(() -> Optional.ofNullable(others.get(hash)));
    }

    private Stream<Block> newestFirst() {
        if (pins.get() <= 0) {
            throw new IllegalStateException("read without a pin");
        }
        if (onDisk && PageCache.isOnlySource()) {
            throw new ColdReadException();
        }
        if (failure != null) {
            throw failure;
        }
        duringRead.run();
        LockSupport.parkNanos(readTime.toNanos());
        return chain.reversed().stream();
    }

    private Stream<StoredTransaction> allTransactions() {
        return newestFirst().flatMap(block -> stored(block).reversed().stream());
    }

    private static List<StoredTransaction> stored(Block block) {
        return IntStream.range(0, block.transactions().size())
                .mapToObj(i -> new StoredTransaction(
                        block.header(), i, block.transactions().get(i)))
                .toList();
    }

    @Override
    public List<RunEntry> scan(Index index, Bytes key, ScanRange range) {
        return PlainScans.scan(newestFirst().toList().reversed(), index, key, range);
    }

    @Override
    public long historyLength(Address address, int level, long height) {
        return history(address, height + 1, 0, Integer.MAX_VALUE).size();
    }
}
