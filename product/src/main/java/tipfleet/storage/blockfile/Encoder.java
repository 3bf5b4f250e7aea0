package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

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
        int[] accounts =
                KeyOrder.of(block.accounts().stream().map(Account::address).toList(), Address::w0);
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

    private int writeAccountOrder(int[] accounts) {
        frames.begin();
        Arrays.stream(accounts).forEach(out::putInt);
        return frames.end();
    }

    private int writeAccountTable(int[] accounts) {
        TableWriter table = new TableWriter(frames, out, Address.BYTES, accounts.length);
        for (int index : accounts) {
            Account account = block.accounts().get(index);
            account.address().write(table.entry(Key.fingerprint(account.address())));
            Fields.putState(out.put((byte) Fields.stateSize(account)), account);
        }
        return table.finish();
    }

    private int writeHistoryTable() {
        List<Address> parties = new ArrayList<>(2 * transactions.size());
        int[] partyPositions = new int[2 * transactions.size()];
        for (int i = 0; i < transactions.size(); i++) {
            Address from = transactions.get(i).from();
            Address to = transactions.get(i).to();
            partyPositions[parties.size()] = positions[i];
            parties.add(from);
            if (to != null && !to.equals(from)) {
                partyPositions[parties.size()] = positions[i];
                parties.add(to);
            }
        }
        int[] order = KeyOrder.of(parties, Address::w0);
        int[] sortedPositions = Arrays.stream(order).map(i -> partyPositions[i]).toArray();
        // Where each account's history starts in that order, and where the last one ends.
        int[] bounds = IntStream.rangeClosed(0, order.length)
                .filter(i ->
                        i == 0 || i == order.length || !parties.get(order[i]).equals(parties.get(order[i - 1])))
                .toArray();

        TableWriter table = new TableWriter(frames, out, BlockIndex.HISTORY_KEY_BYTES, bounds.length - 1);
        for (int account = 0; account < bounds.length - 1; account++) {
            int start = bounds[account];
            Address address = parties.get(order[start]);
            for (int end = bounds[account + 1]; end > start; end -= HistoryRun.LONGEST) {
                address.write(table.entry(Key.fingerprint(address)));
                HistoryRun.write(out, sortedPositions, Math.max(start, end - HistoryRun.LONGEST), end);
            }
        }
        return table.finish();
    }

    private int writeTransactionTable() {
        List<Hash> hashes = transactions.stream().map(Transaction::hash).toList();
        TableWriter table = new TableWriter(frames, out, Hash.BYTES, hashes.size());
        for (int index : KeyOrder.of(hashes, Hash::w0)) {
            hashes.get(index).write(table.entry(Key.fingerprint(hashes.get(index))));
            out.put((byte) Integer.BYTES).putInt(positions[index]);
        }
        return table.finish();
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
}
