package tipfleet.lab.aged;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tipfleet.lab.synthetic.PastPoints;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Owners;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.search.Findings;

/**
 * Two replicas of a large fleet, whose disks would not all fit one machine. They share a shard of hashes and one of accounts. One is
 * the first owner of both, and of as many other shards as any replica is. Queries are about those two shards' keys.
 *
 * <p>The other replicas answer nothing, except about balances and headers. They have their headers if these two have theirs.
 */
final class SampledFleet implements AutoCloseable {
    private record Pair(String first, String other, int hashSlot, int accountSlot) {}

    private final ComputedHistory history;
    private final Owners owners;
    private final Pair pair;
    private final Map<String, AgedReplica> replicas = new HashMap<>();
    private final LongAdder peerSearches = new LongAdder();
    private final PastPoints points;
    private volatile boolean ownersHaveHeaders;

    SampledFleet(Path folder, ComputedHistory history, Archive archive, int size, long budgetBytes) throws IOException {
        this.history = history;
        owners =
                Owners.of(IntStream.range(0, size).mapToObj(i -> "replica-" + i).toList());
        pair = choosePair();
        points = new PastPoints(history.settings);
        for (String id : List.of(pair.first(), pair.other())) {
            replicas.put(
                    id,
                    new AgedReplica(
                            folder.resolve(id),
                            history,
                            archive,
                            new Duties(id, owners, owners.replicas()),
                            budgetBytes,
                            this::ask));
        }
    }

    void fill() throws IOException {
        Parallel.forEach(List.copyOf(replicas.values()), replicas.size(), AgedReplica::fill);
        ownersHaveHeaders = replicas.values().stream().allMatch(this::hasItsHeaders);
    }

    AgedReplica firstOwner() {
        return replicas.get(pair.first());
    }

    /** How often the two have turned to their peers. */
    long peerSearches() {
        return peerSearches.sum();
    }

    int hashSlot() {
        return pair.hashSlot();
    }

    int accountSlot() {
        return pair.accountSlot();
    }

    /** A gateway sends a key to its owner in the gateway's own cell, and only one cell has the first owner. */
    AgedReplica chooseOwner(RandomGenerator random) {
        return replicas.get(random.nextInt(owners.cells()) == 0 ? pair.first() : pair.other());
    }

    @Override
    public void close() {
        replicas.values().forEach(AgedReplica::close);
    }

    private Pair choosePair() {
        Map<String, Long> firsts = IntStream.range(0, Shards.COUNT)
                .mapToObj(shard -> owners.of(shard).getFirst())
                .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
        List<Pair> pairs = new ArrayList<>();
        for (int hashSlot = 0; hashSlot < Shards.SLOTS; hashSlot++) {
            for (int accountSlot = 0; accountSlot < Shards.SLOTS; accountSlot++) {
                List<String> ofHashes = owners.of(Shards.ofTransactions(hashSlot));
                List<String> ofAccounts = owners.of(Shards.ofAccounts(accountSlot));
                for (String other : ofHashes.subList(1, ofHashes.size())) {
                    if (ofHashes.getFirst().equals(ofAccounts.getFirst()) && ofAccounts.contains(other)) {
                        pairs.add(new Pair(ofHashes.getFirst(), other, hashSlot, accountSlot));
                    }
                }
            }
        }
        return Collections.max(pairs, Comparator.comparing(each -> firsts.get(each.first())));
    }

    private boolean hasItsHeaders(AgedReplica replica) {
        return history.catalog.runs(Indexes.BLOCKS.base()).stream()
                .flatMap(base -> base.run().parts())
                .filter(part -> replica.duties.rank(part) == 0)
                .map(part -> new Search(
                        Indexes.BLOCKS,
                        new RunKey(part.firstPoint(), Bytes.wrap(new byte[Hash.BYTES])),
                        ScanRange.down(history.catalog.topHeight(), history.catalog.firstHeight(), 1)))
                .allMatch(search -> replica.store.search(search).complete(search));
    }

    private CompletableFuture<Findings> ask(List<String> ids, Search search) {
        peerSearches.increment();
        Findings found = Findings.none(search);
        if (search.kind().equals(Indexes.BALANCES)) {
            found = new Findings(List.of(balance(search)), -1);
        }
        if (ownersHaveHeaders
                && search.kind().equals(Indexes.BLOCKS)
                && !Collections.disjoint(
                        ids,
                        owners.of(Indexes.BLOCKS
                                .base()
                                .shard(Shards.slot(search.key().point()))))) {
            found = new Findings(blockRecord(search).stream().toList(), -1);
        }
        for (String id : ids) {
            if (replicas.containsKey(id) && !found.complete(search)) {
                found = found.followedBy(replicas.get(id).store.search(found.rest(search)));
            }
        }
        return CompletableFuture.completedFuture(found);
    }

    private RunEntry balance(Search search) {
        long top = history.catalog.topHeight();
        Account account = history.blocks.account(
                points.accountAt(points.accountRankNear(search.key().point())), top);
        ByteBuffer state = ByteBuffer.allocate(Fields.stateSize(account));
        Fields.putState(state, account);
        return new RunEntry(top, 0, Bytes.wrap(state.array()));
    }

    private Optional<RunEntry> blockRecord(Search search) {
        long top = search.range().top();
        return SyntheticName.of(Hash.of(search.key().bytes().array()))
                .map(name -> history.settings.pastHeight(name.sequence()))
                .or(() -> Optional.of(top)
                        .filter(_ -> search.key().equals(RunKey.ofHeight(history.catalog.shards(), top))))
                .filter(search.range()::contains)
                .map(height ->
                        new RunEntry(height, 0, Bytes.wrap(SettledRecord.encode(history.blocks.settled(height)))));
    }
}
