package tipfleet.bulk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.SizedRun;
import tipfleet.storage.run.SortedRun;

/** Finds the accounts whose imported balance differs from the fleet's starting state, though no transaction between names them. */
final class SeamAccounts {
    /** It holds about this much of the balance runs in memory at once. */
    private static final long PASS_BYTES = 128 << 20;

    private final ObjectStore archive;
    private final ArchivedRuns archived;
    private final Shards shards;
    private final List<SizedRun> balances;

    SeamAccounts(ObjectStore archive, Catalog imported) {
        this.archive = archive;
        archived = new ArchivedRuns(archive);
        shards = imported.shards();
        balances = imported.runs(Indexes.BALANCES);
    }

    void compareWith(List<BlockInfo> startingBlocks, Consumer<String> report) throws IOException {
        int bits = Long.SIZE
                - Long.numberOfLeadingZeros(
                        balances.stream().mapToLong(SizedRun::bytes).sum() / PASS_BYTES);
        for (Part range : new SortedRun(Indexes.BALANCES, 0, 0, 0, bits).parts().toList()) {
            Map<Address, Amount> starting = new HashMap<>();
            Set<Address> named = new HashSet<>();
            for (BlockInfo info : startingBlocks) {
                Block block = read(archive, info);
                block.transactions().forEach(transaction -> named.addAll(transaction.parties()));
                block.accounts().stream()
                        .filter(account -> range.run()
                                        .partIndex(RunKey.of(shards, account.address())
                                                .point())
                                == range.index())
                        .forEach(account -> starting.putIfAbsent(account.address(), account.balance()));
            }

            Map<Address, Amount> imported = imported(range);
            starting.keySet().forEach(address -> imported.putIfAbsent(address, Amount.ZERO));
            imported.forEach((address, before) -> {
                Amount after = starting.getOrDefault(address, Amount.ZERO);
                if (!named.contains(address) && !before.equals(after)) {
                    report.accept("%s has %s after the imported blocks, and %s in the fleet's starting state"
                            .formatted(address, before, after));
                }
            });
        }
    }

    static Block read(ObjectStore archive, BlockInfo info) throws IOException {
        return new BlockFile(info, new ArchivedBlocks(archive).source(info, ImportNotes.TIMEOUT)).decode();
    }

    private Map<Address, Amount> imported(Part range) throws IOException {
        Map<Address, Amount> newest = new HashMap<>();
        for (SizedRun each : balances) {
            for (Part part : each.run().partsOverlapping(range)) {
                archived.reader(part, shards).forEach(range, (key, value) -> {
                    Address address = Address.read(ByteBuffer.wrap(key.array()));
                    newest.put(
                            address,
                            Fields.getState(ByteBuffer.wrap(value.array()), address)
                                    .balance());
                });
            }
        }
        return newest;
    }
}
