package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

/**
 * Writes the bytes that release 0.4.0 wrote. A registered digest names one file for ever, so a block of that time can be
 * recognised, and its lost file restored, only in this format. That release ignored {@code transfers}, and so does this.
 *
 * <p>Unlike in format 2, every length takes four bytes, amounts are digits, there are no transfers and no log filter,
 * and the account order has four bytes an entry. In place of the last three parts come three tables with pages and
 * directories like the account table's. They go from address to state; from address and the complement of the oldest
 * position to up to 31 newer positions, newest first; and from hash to position.
 */
final class Format1Encoder extends Encoder {
    private static final int LONGEST_RUN = 32;

    private final Block block;

    private Format1Encoder(Block block) {
        super(block.header(), 0);
        this.block = block;
        reserve(sizeBound(block) + FrameReader.OVERHEAD + block.ethereum().length());
    }

    static ByteBuffer encode(Block published) {
        Block block = withoutTransfers(published);
        Format1Encoder encoder = new Format1Encoder(block);
        block.transactions().forEach(encoder::add);
        return encoder.finish();
    }

    @Override
    int writeTransaction(int index, Transaction transaction) {
        Fields.putVarint(frames.begin(), index);
        int fields = out.position();
        Fields.putTransaction(out, transaction, Amounts::putAsDigits);
        frames.end();
        return fields;
    }

    @Override
    Bytes storedMember() {
        return block.ethereum();
    }

    @Override
    Layout writeIndexes(int ethereum) {
        int[] accounts =
                KeyOrder.ofAddresses(block.accounts(), Account::address).indexes();
        frames.begin();
        IntStream.of(accounts).forEach(out::putInt);
        int accountOrder = frames.end();
        return new Layout(
                1,
                block.header(),
                ethereum,
                accountOrder,
                writeAccountTable(accounts),
                writeHistoryTable(block.transactions()),
                writeTransactionTable(block.transactions()));
    }

    private int writeAccountTable(int[] accounts) {
        TableWriter table = new TableWriter(frames, out, Address.BYTES, accounts.length);
        for (int index : accounts) {
            Account account = block.accounts().get(index);
            account.address().write(table.entry(Key.fingerprint(account.address())));
            out.put((byte) (1 + account.balance().digits().length() + Fields.varintSize(account.nonce())));
            Amounts.putAsDigits(out, account.balance());
            Fields.putVarint(out, account.nonce());
        }
        return table.finish();
    }

    private int writeHistoryTable(List<Transaction> transactions) {
        Mentions.Builder parties = new Mentions.Builder(transactions.size());
        for (int index = 0; index < transactions.size(); index++) {
            parties.addParties(transactions.get(index), positions[index]);
        }
        Mentions mentions = parties.build();
        TableWriter table = new TableWriter(frames, out, Format1Index.HISTORY_KEY_BYTES, mentions.groups());
        for (int group = 0; group < mentions.groups(); group++) {
            Address address = mentions.address(group);
            for (int end = mentions.to(group); end > mentions.from(group); end -= LONGEST_RUN) {
                int oldest = Math.max(mentions.from(group), end - LONGEST_RUN);
                address.write(table.entry(Key.fingerprint(address)));
                out.putInt(~mentions.positions()[oldest]).put((byte) ((end - oldest - 1) * Integer.BYTES));
                for (int i = end - 1; i > oldest; i--) {
                    out.putInt(mentions.positions()[i]);
                }
            }
        }
        return table.finish();
    }

    private int writeTransactionTable(List<Transaction> transactions) {
        List<Hash> hashes = transactions.stream().map(Transaction::hash).toList();
        TableWriter table = new TableWriter(frames, out, Hash.BYTES, hashes.size());
        for (int index : KeyOrder.ofHashes(hashes, hash -> hash).indexes()) {
            hashes.get(index).write(table.entry(Key.fingerprint(hashes.get(index))));
            out.put((byte) Integer.BYTES).putInt(positions[index]);
        }
        return table.finish();
    }

    private static Block withoutTransfers(Block block) {
        List<Transaction> plain = block.transactions().stream()
                .map(transaction -> transaction.withTransfers(List.of()))
                .toList();
        return new Block(
                block.height(), block.hash(), block.parent(), block.time(), plain, block.accounts(), block.ethereum());
    }

    /**
     * Besides its fields, a transaction takes at most 18 bytes of frame, index and position, 39 in the transaction table
     * and 54 in the history table; an account takes 27 more than its state. Page frames and directories add under a
     * sixteenth. {@link Fields} counts binary amounts, so their digits are added.
     */
    private static long sizeBound(Block block) {
        long bytes = 0;
        for (Transaction transaction : block.transactions()) {
            bytes += Fields.size(transaction) + 18 + (39 + 54) * 17 / 16 + 1;
            bytes += transaction.value().digits().length()
                    + transaction.fee().digits().length();
        }
        for (Account account : block.accounts()) {
            bytes += (Fields.stateSize(account) + account.balance().digits().length() + 27) * 17 / 16 + 1;
        }
        return bytes;
    }
}
