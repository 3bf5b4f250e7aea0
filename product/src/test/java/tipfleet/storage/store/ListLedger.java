package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.blockfile.Prefetcher;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.ScanRange;

/** The model: one chain as a plain list, oldest first, which answers every question by scanning it. */
record ListLedger(List<Block> chain) {
    Block tip() {
        return chain.getLast();
    }

    List<StoredTransaction> newestFirst() {
        List<StoredTransaction> all = new ArrayList<>();
        chain.forEach(block -> all.addAll(transactions(block)));
        return all.reversed();
    }

    static List<StoredTransaction> transactions(Block block) {
        List<StoredTransaction> all = new ArrayList<>();
        block.transactions().forEach(each -> all.add(new StoredTransaction(block.header(), all.size(), each)));
        return all;
    }

    Account account(Address address, long height) {
        return chain.reversed().stream()
                .filter(block -> block.height() <= height)
                .flatMap(block -> block.accounts().stream())
                .filter(account -> account.address().equals(address))
                .findFirst()
                .orElse(Account.unknown(address));
    }

    /** One check for each kind of question about each name, so that a caller can run them apart. */
    List<Runnable> checks(Snapshot snapshot, RandomBlocks names, Collection<Block> known, Random random) {
        return checks(snapshot, names.transactionHashes, names.addresses, known, random);
    }

    List<Runnable> checks(
            Snapshot snapshot, List<Hash> hashes, List<Address> addresses, Collection<Block> known, Random random) {
        List<StoredTransaction> all = newestFirst();
        List<Runnable> checks = new ArrayList<>();
        checks.add(() -> {
            assertThat(snapshot.header()).isEqualTo(tip().header());
            assertThat(snapshot.block(tip().height() + 1)).isNull();
            assertThat(snapshot.block(chain.getFirst().height() - 1)).isNull();
        });
        for (Block block : known) {
            boolean onChain = chain.stream().anyMatch(each -> each.hash().equals(block.hash()));
            checks.add(() -> assertThat(snapshot.block(block.hash())).isEqualTo(onChain ? block.header() : null));
        }
        chain.forEach(block -> checks.add(() -> checkBlock(snapshot, block, random)));
        checks.add(() -> prefetch(snapshot, hashes, addresses));
        for (Hash hash : hashes) {
            checks.add(() -> assertThat(snapshot.transaction(hash))
                    .isEqualTo(all.stream()
                            .filter(each -> each.transaction().hash().equals(hash))
                            .findFirst()
                            .orElse(null)));
            long height = recentHeight(hash);
            checks.add(() -> assertThat(snapshot.transaction(hash, height))
                    .isEqualTo(all.stream()
                            .filter(each -> each.block().height() <= height
                                    && each.transaction().hash().equals(hash))
                            .findFirst()
                            .orElse(null)));
        }
        for (Address address : addresses) {
            long height = random.nextLong(chain.getFirst().height(), tip().height() + 1);
            checks.add(() -> assertThat(snapshot.account(address)).isEqualTo(account(address, tip().height())));
            checks.add(() -> assertThat(snapshot.account(address, height)).isEqualTo(account(address, height)));
            checks.add(() -> checkHistory(snapshot, address, all, random));
        }
        return checks;
    }

    /** Those of the indexes whose merges reduce many entries to few. */
    List<Runnable> checksOfTotals(Snapshot snapshot, List<Address> addresses, int level) {
        List<Transaction> all =
                newestFirst().stream().map(StoredTransaction::transaction).toList();

        List<Runnable> checks = new ArrayList<>();
        for (Address address : addresses) {
            checks.add(() -> assertThat(snapshot.historyLength(address, level))
                    .isEqualTo(all.stream()
                            .filter(each -> each.parties().contains(address))
                            .count()));
            long height = recentHeight(address);
            checks.add(() -> assertThat(snapshot.historyLength(address, level, height))
                    .isEqualTo(newestFirst().stream()
                            .filter(each -> each.block().height() <= height
                                    && each.transaction().parties().contains(address))
                            .count()));
            checks.add(() -> assertThat(snapshot.scan(
                            Indexes.ASSETS,
                            Bytes.wrap(address.toBytes()),
                            ScanRange.up(0, tip().height(), Integer.MAX_VALUE)))
                    .map(entry -> Address.of(entry.value().array()))
                    .hasSameElementsAs(all.stream()
                            .flatMap(each -> TransferRules.of(each.withoutEthereum()).stream())
                            .filter(each -> each.asset() != null
                                    && (each.from().equals(address) || each.to().equals(address)))
                            .map(AssetTransfer::asset)
                            .toList()));
        }
        return checks;
    }

    /** One of the 16 newest, which differs with the key. */
    private long recentHeight(Object key) {
        return tip().height() - Math.floorMod(key.hashCode(), Math.min(16, chain.size()));
    }

    /** Whatever state the files are in, it must neither throw nor change what the later checks find. */
    private static void prefetch(Snapshot snapshot, List<Hash> hashes, List<Address> addresses) {
        Prefetcher ahead = new Prefetcher();
        ahead.run(() -> {
            hashes.forEach(hash -> snapshot.prefetchTransaction(hash, ahead));
            addresses.forEach(address -> snapshot.prefetchAccount(address, ahead));
            addresses.forEach(address -> snapshot.prefetchHistory(address, ahead));
        });
    }

    private static void checkBlock(Snapshot snapshot, Block block, Random random) {
        assertThat(snapshot.block(block.height())).isEqualTo(block.header());
        assertThat(new BlockMember(snapshot.ethereum(block.header())).published())
                .isEqualTo(block.ethereum());
        int first = random.nextInt(block.transactions().size() + 2);
        int limit = 1 + random.nextInt(100);
        assertThat(snapshot.transactions(block.header(), first, limit))
                .isEqualTo(transactions(block).stream().skip(first).limit(limit).toList());
    }

    private void checkHistory(Snapshot snapshot, Address address, List<StoredTransaction> all, Random random) {
        List<StoredTransaction> expected = all.stream()
                .filter(each -> each.transaction().parties().contains(address))
                .toList();
        int limit = 1 + random.nextInt(60);
        List<StoredTransaction> paged = new ArrayList<>();
        List<StoredTransaction> page = snapshot.history(address, Long.MAX_VALUE, 0, limit);
        while (!page.isEmpty() && paged.size() <= expected.size()) {
            assertThat(page).hasSize(Math.min(limit, expected.size() - paged.size()));
            paged.addAll(page);
            page = snapshot.history(
                    address, page.getLast().block().height(), page.getLast().index(), limit);
        }
        assertThat(paged).isEqualTo(expected);

        long height = random.nextLong(chain.getFirst().height() - 1, tip().height() + 2);
        int index = random.nextBoolean() ? random.nextInt(3) : random.nextInt(200);
        assertThat(snapshot.history(address, height, index, limit))
                .isEqualTo(expected.stream()
                        .filter(each -> each.block().height() < height
                                || (each.block().height() == height && each.index() < index))
                        .limit(limit)
                        .toList());

        List<StoredTransaction> rising = new ArrayList<>();
        snapshot.history(address, new ScanRange(height, Long.MAX_VALUE, true, index, limit), rising::add);
        assertThat(rising)
                .isEqualTo(expected.reversed().stream()
                        .filter(each -> each.block().height() > height
                                || (each.block().height() == height && each.index() > index))
                        .limit(limit)
                        .toList());
        List<StoredTransaction> above = new ArrayList<>();
        snapshot.history(address, ScanRange.down(Long.MAX_VALUE, height + 1, limit), above::add);
        assertThat(above)
                .isEqualTo(expected.stream()
                        .filter(each -> each.block().height() > height)
                        .limit(limit)
                        .toList());
    }
}
