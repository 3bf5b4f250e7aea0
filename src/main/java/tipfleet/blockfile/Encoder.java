package tipfleet.blockfile;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import tipfleet.ledger.Account;
import tipfleet.ledger.Address;
import tipfleet.ledger.Block;
import tipfleet.ledger.Hash;
import tipfleet.ledger.Transaction;

/** Writes one block in the {@link Layout} of a block file. */
final class Encoder {
    /** Positions are ints, and the file is built in one array. */
    private static final long LARGEST_FILE = Integer.MAX_VALUE - 1024;

    private final Block block;
    private final List<Transaction> transactions;
    private final ByteBuffer out;
    private final FrameWriter frames;
    private final int[] positions;

    Encoder(Block block) {
        this.block = block;
        transactions = block.transactions();
        out = ByteBuffer.allocate(sizeBound(block));
        frames = new FrameWriter(out, block.hash());
        positions = new int[transactions.size() + 1];
    }

    ByteBuffer encode() {
        int groups = Math.ceilDiv(positions.length, Layout.GROUP_POSITIONS);
        out.position(Layout.groupPosition(groups));
        writeTransactions();
        frames.begin().put(block.ethereum().array());
        int ethereum = frames.end();
        List<Placed<Address>> accounts =
                sorted(block.accounts().size(), i -> block.accounts().get(i).address());
        Layout layout = new Layout(
                block.header(),
                ethereum,
                writeAccountOrder(accounts),
                writeAccountTable(accounts),
                writeHistoryTable(),
                writeTransactionTable());

        out.flip();
        layout.write(frames.begin());
        frames.end();
        writePositionGroups(groups);
        return out.rewind();
    }

    private void writeTransactions() {
        for (int i = 0; i < transactions.size(); i++) {
            Fields.putVarint(frames.begin(), i);
            Fields.putTransaction(out, transactions.get(i));
            positions[i] = frames.end();
        }
        positions[transactions.size()] = frames.position();
    }

    private void writePositionGroups(int groups) {
        int[] padded = Arrays.copyOf(positions, groups * Layout.GROUP_POSITIONS);
        for (int first = 0; first < padded.length; first += Layout.GROUP_POSITIONS) {
            frames.begin();
            for (int i = 0; i < Layout.GROUP_POSITIONS; i++) {
                out.putInt(padded[first + i]);
            }
            frames.end();
        }
    }

    private int writeAccountOrder(List<Placed<Address>> accounts) {
        frames.begin();
        accounts.forEach(account -> out.putInt(account.index()));
        return frames.end();
    }

    private int writeAccountTable(List<Placed<Address>> accounts) {
        TableWriter table = new TableWriter(frames, out, Address.BYTES, accounts.size());
        for (Placed<Address> placed : accounts) {
            Account account = block.accounts().get(placed.index());
            placed.key().write(table.entry(Key.fingerprint(placed.key()))).put((byte) Fields.stateSize(account));
            Fields.putState(out, account);
        }
        return table.finish();
    }

    private int writeHistoryTable() {
        Map<Address, History> byAddress = HashMap.newHashMap(2 * transactions.size());
        for (int i = 0; i < transactions.size(); i++) {
            Transaction transaction = transactions.get(i);
            byAddress.computeIfAbsent(transaction.from(), History::new).add(positions[i]);
            Address to = transaction.to();
            if (to != null && !to.equals(transaction.from())) {
                byAddress.computeIfAbsent(to, History::new).add(positions[i]);
            }
        }
        List<History> histories = new ArrayList<>(byAddress.values());
        histories.sort(Comparator.comparing(history -> history.address));

        TableWriter table = new TableWriter(frames, out, BlockIndex.HISTORY_KEY_BYTES, histories.size());
        for (History history : histories) {
            for (int to = history.count; to > 0; to -= HistoryRun.LONGEST) {
                history.address.write(table.entry(Key.fingerprint(history.address)));
                HistoryRun.write(out, history.positions, Math.max(0, to - HistoryRun.LONGEST), to);
            }
        }
        return table.finish();
    }

    private int writeTransactionTable() {
        TableWriter table = new TableWriter(frames, out, Hash.BYTES, transactions.size());
        for (Placed<Hash> placed :
                sorted(transactions.size(), i -> transactions.get(i).hash())) {
            placed.key().write(table.entry(Key.fingerprint(placed.key())));
            out.put((byte) Integer.BYTES).putInt(positions[placed.index()]);
        }
        return table.finish();
    }

    private static <K extends Comparable<K>> List<Placed<K>> sorted(int count, IntFunction<K> key) {
        List<Placed<K>> keys = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            keys.add(new Placed<>(key.apply(i), i));
        }
        keys.sort(Comparator.comparing(Placed::key));
        return keys;
    }

    /**
     * An upper bound on the file's size. Besides its fields, a transaction takes at most 18 bytes of frame, index and
     * position, 39 in the transaction table and 54 in the history table; an account takes 27 more than its state. Page
     * frames and directories add under a sixteenth.
     */
    private static int sizeBound(Block block) {
        long bytes = 0;
        for (Transaction transaction : block.transactions()) {
            bytes += Fields.size(transaction) + 18 + (39 + 54) * 17 / 16 + 1;
        }
        for (Account account : block.accounts()) {
            bytes += (Fields.stateSize(account) + 27) * 17 / 16 + 1;
        }
        bytes += 1024 + block.ethereum().length();
        if (bytes > LARGEST_FILE) {
            throw new InvalidBlockException("transactions", "the block's file would be over 2 GB");
        }
        return (int) bytes;
    }

    private record Placed<K>(K key, int index) {}

    /** The positions of one account's transactions, rising. */
    private static final class History {
        private final Address address;
        private int[] positions = new int[2];
        private int count;

        History(Address address) {
            this.address = address;
        }

        void add(int position) {
            if (count == positions.length) {
                positions = Arrays.copyOf(positions, 2 * count);
            }
            positions[count++] = position;
        }
    }
}
