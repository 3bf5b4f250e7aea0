package tipfleet.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.BlockEvents;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.KeyScanner;

/** One pass over a block's file for any number of indexes. It reads only what they have asked for. One thread owns it. */
public final class IndexPass {
    /** Is shown a key that a transaction has, and how many of that sort it has. */
    @FunctionalInterface
    public interface Keys {
        void key(byte[] bytes, int keyAt, ScannedTransaction transaction, int count);
    }

    /** Is shown the block's logs and transfers, and takes a step of that pace for each entry that it goes through. */
    @FunctionalInterface
    public interface Events {
        void show(BlockEvents events, Pace pace) throws IOException;
    }

    /** Is called for each transaction and state, and may pause or stop the scan. */
    @FunctionalInterface
    public interface Pace {
        void step() throws IOException;
    }

    private record Wish(SlotFilter slots, Keys visitor) {}

    private final KeyScanner scanner = new KeyScanner();
    private final List<Wish> hashes = new ArrayList<>();
    private final List<Wish> parties = new ArrayList<>();
    private final List<KeyScanner.States> states = new ArrayList<>();
    private final List<Events> events = new ArrayList<>();
    private final Pace pace;
    private Shards shards = SlotFilter.ALL.shards;

    public IndexPass(Pace pace) {
        this.pace = pace;
    }

    /** Asks for each transaction, in block order. */
    public void onTransaction(Consumer<ScannedTransaction> visitor) {
        onHash(SlotFilter.ALL, (_, _, transaction, _) -> visitor.accept(transaction));
    }

    /** Asks for each transaction's hash, if that is in one of those slots. All filters of a pass must be of one fleet. */
    public void onHash(SlotFilter slots, Keys visitor) {
        hashes.add(wish(slots, visitor));
    }

    /** Asks for each transaction's {@linkplain Transaction#parties parties} in those slots. */
    public void onParty(SlotFilter slots, Keys visitor) {
        parties.add(wish(slots, visitor));
    }

    /** Asks for each account that the block changes. */
    public void onState(KeyScanner.States visitor) {
        states.add(visitor);
    }

    /** Asks for the block's logs and transfers, which come after all else. */
    public void onEvents(Events visitor) {
        events.add(visitor);
    }

    /** Shows the file to those who have asked since the last pass. */
    public void run(BlockFile file) throws IOException {
        try {
            if (!hashes.isEmpty() || !parties.isEmpty()) {
                scanner.scanTransactions(file, new Transactions());
            }
            for (KeyScanner.States visitor : states) {
                scanner.scanStates(file, (bytes, addressAt, stateAt, stateLength) -> {
                    visitor.state(bytes, addressAt, stateAt, stateLength);
                    pace.step();
                });
            }
            if (!events.isEmpty()) {
                BlockEvents all = ParsedEvents.of(file, pace);
                for (Events visitor : events) {
                    visitor.show(all, pace);
                }
            }
        } finally {
            events.clear();
            hashes.clear();
            parties.clear();
            states.clear();
        }
    }

    private Wish wish(SlotFilter slots, Keys visitor) {
        shards = slots.equals(SlotFilter.ALL) ? shards : slots.shards;
        return new Wish(slots, visitor);
    }

    /** An owner wants few keys, so each is hashed once for all visitors, and most go no further. */
    private final class Transactions implements KeyScanner.Transactions {
        private final ScannedTransaction present = new ScannedTransaction();
        private final Wish[] ofHashes = hashes.toArray(Wish[]::new);
        private final Wish[] ofParties = parties.toArray(Wish[]::new);

        @Override
        public void transaction(byte[] bytes, int start, int length, int index, int position) throws IOException {
            present.bytes = bytes;
            present.start = start;
            present.length = length;
            present.index = index;
            present.position = position;
            pace.step();
        }

        @Override
        public void hash(byte[] bytes, int hashAt) {
            if (ofHashes.length > 0) {
                show(ofHashes, Sharding.slotOfHash(shards, bytes, hashAt), bytes, hashAt, 1);
            }
        }

        @Override
        public void party(byte[] bytes, int addressAt, int partyCount) {
            if (ofParties.length > 0) {
                show(ofParties, Sharding.slotOfAddress(shards, bytes, addressAt), bytes, addressAt, partyCount);
            }
        }

        private void show(Wish[] wishes, int slot, byte[] bytes, int keyAt, int count) {
            for (Wish wish : wishes) {
                if (wish.slots.has(slot)) {
                    wish.visitor.key(bytes, keyAt, present, count);
                }
            }
        }
    }
}
