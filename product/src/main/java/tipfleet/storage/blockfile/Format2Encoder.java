package tipfleet.storage.blockfile;

import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/** Writes the format of every new block. {@link Format2Index} describes its indexes. */
final class Format2Encoder extends Encoder {
    Format2Encoder(Block block) {
        super(block, sizeBound(block));
    }

    @Override
    int writeTransaction(int index) {
        Transaction transaction = transactions.get(index);
        Fields.putVarint(frames.begin(Fields.varintSize(index) + Fields.size(transaction)), index);
        Fields.putTransaction(out, transaction);
        return frames.end();
    }

    @Override
    Bytes storedMember() {
        return BlockMember.store(block);
    }

    @Override
    Layout writeIndexes(int ethereum) {
        Mentions mentions = new Mentions(block.accounts(), transactions, positions);
        int accountOrder = writeAccountOrder(mentions);
        int lists = writeLongLists(mentions);
        int accounts = writeAccountTable(mentions, lists);
        return new Layout(
                2,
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

    private int writeAccountTable(Mentions mentions, int firstList) {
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
     * Besides its fields, a transaction takes at most 18 bytes of frame, index and position. A party takes at most 28 in
     * the account table and its filter, and an account 29 more than its state. Page frames and directories add under a
     * sixteenth.
     */
    private static long sizeBound(Block block) {
        long table = 28L * Mentions.mostParties(block.transactions());
        for (Account account : block.accounts()) {
            table += Fields.stateSize(account) + 29;
        }
        long bytes = table * 17 / 16;
        for (Transaction transaction : block.transactions()) {
            bytes += Fields.size(transaction) + 18 + HashIndex.MOST_BYTES_PER_TRANSACTION;
        }
        return bytes;
    }
}
