package tipfleet.serving.api;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.Postings;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.ScanRange;

/** Scans an index of a list of blocks, for snapshots that have no store. */
public final class PlainScans {
    private PlainScans() {}

    public static List<RunEntry> scan(List<Block> chain, Index index, Bytes key, ScanRange range) {
        List<RunEntry> all = chain.stream()
                .filter(block -> range.contains(block.height()))
                .flatMap(block -> entries(block, index, key))
                .filter(entry -> range.contains(entry.height(), entry.index()))
                .toList();
        return (range.ascending() ? all : all.reversed())
                .stream().limit(range.limit()).toList();
    }

    private static Stream<RunEntry> entries(Block block, Index index, Bytes key) {
        if (index.equals(Indexes.EVENTS) || index.equals(Indexes.TOPICS)) {
            // The index may name too many transactions, so this names them all.
            int[] all = IntStream.range(0, block.transactions().size()).toArray();
            return all.length == 0
                    ? Stream.empty()
                    : Stream.of(new RunEntry(
                            block.height(),
                            0,
                            Postings.encode(all, !block.ethereum().isEmpty(), 0)));
        }
        if (index.equals(Indexes.ASSETS)) {
            ReadMeter.charge(block.transactions().stream()
                            .mapToLong(each -> each.transfers().size())
                            .sum()
                    * ReadMeter.ENTRY_BYTES);
            List<RunEntry> assets = new ArrayList<>();
            block.transactions()
                    .forEach(transaction -> TransferRules.of(transaction).forEach(holding -> {
                        if (holding.asset() != null
                                && List.of(holding.from(), holding.to()).contains(Address.of(key.array()))) {
                            assets.add(new RunEntry(
                                    block.height(),
                                    assets.size(),
                                    Bytes.wrap(holding.asset().toBytes())));
                        }
                    }));
            return assets.stream();
        }
        return IntStream.range(0, block.transactions().size())
                .filter(i -> block.transactions().get(i).parties().contains(Address.of(key.array())))
                .mapToObj(i -> new RunEntry(block.height(), i, Bytes.EMPTY));
    }
}
