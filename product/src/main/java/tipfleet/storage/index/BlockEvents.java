package tipfleet.storage.index;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.BlockFile;

/** A recent block's part of the indexes that need its logs. Any thread may read it. */
public final class BlockEvents {
    private final FiledTransactions events;
    private final BlockHoldings holdings;
    private final DerivedParties derivedParties;
    private final boolean hasMembers;

    /** Reads the whole file, for as long as {@code pace} allows. */
    public BlockEvents(BlockFile file, IndexPass.Pace pace) throws IOException {
        LongStream.Builder all = LongStream.builder();
        LongStream.Builder derived = LongStream.builder();
        Map<Address, Integer> mentions = new HashMap<>();
        Set<AssetIndex.Holding> held = new HashSet<>();
        IndexPass pass = new IndexPass(pace);
        pass.onEventKey((key, index) -> all.add(FiledTransactions.entry(key, index)));
        pass.onTransfers(transfers -> AssetIndex.forEach(transfers, held::add));
        pass.onDerivedParty((party, index) -> {
            derived.add(FiledTransactions.entry(EventKeys.transfers(party), index));
            mentions.merge(party, 1, Integer::sum);
        });
        pass.run(file);
        holdings = new BlockHoldings(held);
        events = new FiledTransactions(all.build());
        derivedParties = new DerivedParties(derived.build(), mentions);
        hasMembers = pass.hasMembers();
    }

    public int sizeBytes() {
        return events.sizeBytes() + holdings.sizeBytes() + derivedParties.sizeBytes();
    }

    /** Exactly the tokens that the account sends or receives in this block. */
    public List<Bytes> assetsOf(Address account) {
        return holdings.of(account);
    }

    public DerivedParties derivedParties() {
        return derivedParties;
    }

    /** The key's {@link Postings} in {@link Indexes#EVENTS}, or null if it has none. */
    public @Nullable Bytes find(Bytes key) {
        int[] indexes = events.under(key);
        return indexes.length == 0 ? null : Postings.encode(indexes, hasMembers, 0);
    }
}
