package tipfleet.serving.rpc;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.api.PlainScans;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Gap;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.store.NotIndexedException;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/** One chain of blocks, searched from end to end. Their {@code ethereum} members are in stored form. */
record MemorySnapshot(List<Block> chain, AtomicInteger reads, LongConsumer beforeRead, Gap withoutTopics)
        implements Snapshot {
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
        return find(block -> block.height() == height);
    }

    @Override
    public BlockHeader block(Hash hash) {
        return find(block -> block.hash().equals(hash));
    }

    @Override
    public Bytes ethereum(BlockHeader block) {
        beforeRead.accept(block.height());
        return whole(block).ethereum();
    }

    @Override
    public void transactions(BlockHeader block, int firstIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        boolean _ = IntStream.range(firstIndex, block.transactionCount())
                .limit(limit)
                .mapToObj(i -> new StoredTransaction(
                        block, i, whole(block).transactions().get(i)))
                .allMatch(stored -> {
                    ReadMeter.charge(stored.transaction().weightBytes());
                    reads.incrementAndGet();
                    return wantsMore.test(stored);
                });
    }

    @Override
    public StoredTransaction transaction(Hash hash, long height) {
        return chain.reversed().stream()
                .filter(block -> block.height() <= height)
                .flatMap(block -> transactions(block.header(), 0, Integer.MAX_VALUE).stream())
                .filter(stored -> stored.transaction().hash().equals(hash))
                .findFirst()
                .orElse(null);
    }

    @Override
    public Account account(Address address, long height) {
        beforeRead.accept(height);
        return chain.reversed().stream()
                .filter(block -> block.height() <= height)
                .flatMap(block -> block.accounts().stream())
                .filter(account -> account.address().equals(address))
                .findFirst()
                .orElse(Account.unknown(address));
    }

    @Override
    public void history(
            Address address, long beforeHeight, int beforeIndex, int limit, Predicate<StoredTransaction> wantsMore) {
        throw new UnsupportedOperationException("JSON-RPC reads no history");
    }

    @Override
    public boolean tryRetain() {
        return true;
    }

    @Override
    public void close() {}

    private Block whole(BlockHeader block) {
        return chain.get((int) (block.height() - chain.getFirst().height()));
    }

    private BlockHeader find(Predicate<Block> test) {
        return chain.stream().filter(test).map(Block::header).findFirst().orElse(null);
    }

    @Override
    public List<RunEntry> scan(Index index, Bytes key, ScanRange range) {
        if (!covers(index, range)) {
            throw new NotIndexedException(index, withoutTopics);
        }
        return PlainScans.scan(chain, index, key, range);
    }

    @Override
    public boolean covers(Index index, ScanRange range) {
        return withoutTopics == null || !index.equals(Indexes.TOPICS) || !withoutTopics.meets(range);
    }

    @Override
    public long historyLength(Address address, int level, long height) {
        return history(address, height + 1, 0, Integer.MAX_VALUE).size();
    }
}
