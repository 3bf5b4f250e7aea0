package tipfleet.storage.blockfile;

import java.util.List;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** Writes format 2, on which format 3 builds. {@link Format2Index} describes its indexes. */
sealed class Format2Encoder extends Encoder permits Format3Encoder {
    Format2Encoder(BlockHeader header, long expectedBytes) {
        super(header, expectedBytes);
    }

    int version() {
        return 2;
    }

    @Override
    int writeTransaction(int index, Transaction transaction) {
        int payloadBytes = Fields.varintSize(index) + Fields.size(transaction);
        reserve(FrameReader.OVERHEAD + payloadBytes);
        Fields.putVarint(frames.begin(payloadBytes), index);
        int fields = out.position();
        Fields.putTransaction(out, transaction);
        frames.end();
        return fields;
    }

    @Override
    Bytes storedMember(Block block) {
        return BlockMember.store(block);
    }

    @Override
    Layout writeIndexes(Block block, int ethereum) {
        List<Transaction> transactions = block.transactions();
        reserve(indexBound(block));
        Mentions mentions = new Mentions(block.accounts(), transactions, positions);
        int accountOrder = writeAccountOrder(mentions);
        int lists = writeLongLists(mentions);
        int accounts = writeAccountTable(block, mentions, lists);
        return new Layout(
                version(),
                block.header(),
                ethereum,
                accountOrder,
                accounts,
                lists,
                HashIndex.write(frames, transactions, positions));
    }

    private int writeAccountOrder(Mentions mentions) {
        frames.begin();
        for (int group = 0; group < mentions.groups(); group++) {
            if (mentions.hasState(group)) {
                Fields.putVarint(out, mentions.account(group));
            }
        }
        return frames.end();
    }

    /** Returns the position of the first. The others follow it without gaps. */
    private int writeLongLists(Mentions mentions) {
        int start = frames.position();
        for (int group = 0; group < mentions.groups(); group++) {
            if (mentions.to(group) - mentions.from(group) > Format2Index.MOST_INLINE_POSITIONS) {
                PositionList.write(frames, mentions.positions(), mentions.from(group), mentions.to(group));
            }
        }
        return start;
    }

    private int writeAccountTable(Block block, Mentions mentions, int firstList) {
        TableWriter table = new TableWriter(frames, out, Address.BYTES, mentions.groups());
        int nextList = firstList;
        for (int group = 0; group < mentions.groups(); group++) {
            Address address = mentions.address(group);
            int lengthAt = address.write(table.entry(Key.fingerprint(address))).position();
            int count = mentions.to(group) - mentions.from(group);
            Fields.putVarint(out.put((byte) 0), 2L * count + (mentions.hasState(group) ? Format2Index.HAS_STATE : 0));
            if (mentions.hasState(group)) {
                Fields.putState(out, block.accounts().get(mentions.account(group)));
            }
            if (count > Format2Index.MOST_INLINE_POSITIONS) {
                out.putInt(nextList);
                nextList += PositionList.size(count);
            } else {
                for (int i = mentions.from(group); i < mentions.to(group); i++) {
                    out.putInt(mentions.positions()[i]);
                }
            }
            // At most 1 + 45 + 48 * 4 = 238.
            out.put(lengthAt, (byte) (out.position() - lengthAt - 1));
        }
        return table.finish();
    }

    /**
     * A party takes at most 28 bytes in the account table and its filter, and an account 29 more than its state. Page
     * frames and directories add under a sixteenth.
     */
    private static long indexBound(Block block) {
        long table = 28L * Mentions.mostParties(block.transactions());
        for (Account account : block.accounts()) {
            table += Fields.stateSize(account) + 29;
        }
        return table * 17 / 16 + (long) block.transactions().size() * HashIndex.MOST_BYTES_PER_TRANSACTION;
    }
}
