package tipfleet.storage.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.blockfile.KeyScanner;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferRules;

/** One pass over a block's file for any number of indexes. It reads only what they have asked for. One thread owns it. */
public final class IndexPass {
    /** Is shown a key that a transaction has, and how many of that sort it has. */
    @FunctionalInterface
    public interface Keys {
        void key(byte[] bytes, int keyAt, ScannedTransaction transaction, int count);
    }

    /** Is called for each transaction and state, and may pause or stop the scan. */
    @FunctionalInterface
    public interface Pace {
        void step() throws IOException;
    }

    private final KeyScanner scanner = new KeyScanner();
    private final List<Keys> hashes = new ArrayList<>();
    private final List<Keys> parties = new ArrayList<>();
    private final List<KeyScanner.States> states = new ArrayList<>();
    private final List<ObjIntConsumer<Bytes>> eventKeys = new ArrayList<>();
    private final List<Consumer<List<AssetTransfer>>> transfers = new ArrayList<>();
    private final List<ObjIntConsumer<Address>> derivedParties = new ArrayList<>();
    private final List<Runnable> ends = new ArrayList<>();
    private final Pace pace;
    private boolean hasMembers;

    public IndexPass(Pace pace) {
        this.pace = pace;
    }

    /** Asks for each transaction, in block order. */
    public void onTransaction(Consumer<ScannedTransaction> visitor) {
        onHash((_, _, transaction, _) -> visitor.accept(transaction));
    }

    /** Asks for each transaction's hash. */
    public void onHash(Keys visitor) {
        hashes.add(visitor);
    }

    /** Asks for each transaction's {@linkplain Transaction#parties parties}. */
    public void onParty(Keys visitor) {
        parties.add(visitor);
    }

    /** Asks for each transaction's {@linkplain TransferRules#derivedParties derived parties}, with its index. */
    public void onDerivedParty(ObjIntConsumer<Address> visitor) {
        derivedParties.add(visitor);
    }

    /** Asks for each account that the block changes. */
    public void onState(KeyScanner.States visitor) {
        states.add(visitor);
    }

    /** Asks for each transaction's {@link EventKeys}, with its index. */
    public void onEventKey(ObjIntConsumer<Bytes> visitor) {
        eventKeys.add(visitor);
    }

    /** Asks for each transaction's transfers. */
    public void onTransfers(Consumer<List<AssetTransfer>> visitor) {
        transfers.add(visitor);
    }

    /** For those who have asked for events: whether the block that is being shown has an {@code ethereum} member. */
    public boolean hasMembers() {
        return hasMembers;
    }

    /** Asks to hear when the whole block has been shown. */
    public void onEnd(Runnable visitor) {
        ends.add(visitor);
    }

    /** Shows the file to those who have asked since the last pass. */
    public void run(BlockFile file) throws IOException {
        try {
            boolean wantsMembers = wantsEvents() || !derivedParties.isEmpty();
            if (!hashes.isEmpty() || !parties.isEmpty() || wantsMembers) {
                hasMembers = wantsMembers && !new BlockMember(file.ethereum()).isAbsent();
                scanner.scanTransactions(file, new Transactions());
            }
            for (KeyScanner.States visitor : states) {
                scanner.scanStates(file, (bytes, addressAt, stateAt, stateLength) -> {
                    visitor.state(bytes, addressAt, stateAt, stateLength);
                    pace.step();
                });
            }
            ends.forEach(Runnable::run);
        } finally {
            eventKeys.clear();
            transfers.clear();
            derivedParties.clear();
            ends.clear();
            hashes.clear();
            parties.clear();
            states.clear();
        }
    }

    private boolean wantsEvents() {
        return !eventKeys.isEmpty() || !transfers.isEmpty();
    }

    /** Parses its logs once for all visitors. */
    private void showEvents(Transaction transaction, int index) {
        List<AssetTransfer> all = eventKeys.isEmpty()
                ? TransferRules.of(transaction)
                : EventKeys.forEach(transaction, key -> eventKeys.forEach(visitor -> visitor.accept(key, index)));
        transfers.forEach(visitor -> visitor.accept(all));
        for (ObjIntConsumer<Address> visitor : derivedParties) {
            TransferRules.derivedParties(transaction, all).forEach(party -> visitor.accept(party, index));
        }
    }

    private final class Transactions implements KeyScanner.Transactions {
        private final ScannedTransaction present = new ScannedTransaction();
        private final Keys[] ofHashes = hashes.toArray(Keys[]::new);
        private final Keys[] ofParties = parties.toArray(Keys[]::new);

        @Override
        public void transaction(byte[] bytes, int start, int length, int index, int position) throws IOException {
            present.bytes = bytes;
            present.start = start;
            present.length = length;
            present.index = index;
            present.position = position;
            if (hasMembers || (present.hasTransfers() && wantsEvents())) {
                showEvents(hasMembers ? present.decode() : present.decode().withoutEthereum(), index);
            }
            pace.step();
        }

        @Override
        public void hash(byte[] bytes, int hashAt) {
            for (Keys visitor : ofHashes) {
                visitor.key(bytes, hashAt, present, 1);
            }
        }

        @Override
        public void party(byte[] bytes, int addressAt, int partyCount) {
            for (Keys visitor : ofParties) {
                visitor.key(bytes, addressAt, present, partyCount);
            }
        }
    }
}
