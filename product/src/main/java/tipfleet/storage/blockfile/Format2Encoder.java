package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;

/**
 * Writes format 2, on which format 3 builds. {@link Format2Index} describes its indexes. It takes what they need from each transaction and account
 * while that is in the cache, and keeps neither.
 */
sealed class Format2Encoder extends Encoder permits Format3Encoder {
    /** A balance and a nonce. */
    private static final int LONGEST_STATE = 46;

    final Bytes member;

    private final List<Bytes> transactionsMembers = new ArrayList<>();
    private final long[] fingerprints;
    private final Mentions.Builder mentioned;
    private ByteBuffer states = ByteBuffer.allocate(LONGEST_STATE);

    /** Where each state begins, and where the last ends. */
    private int[] stateStarts = new int[1];

    private int accountCount;

    Format2Encoder(BlockHeader header, Bytes member, long expectedBytes) {
        super(header, expectedBytes);
        this.member = member;
        fingerprints = new long[header.transactionCount()];
        mentioned = new Mentions.Builder(header.transactionCount());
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
        fingerprints[index] = Key.fingerprint(transaction.hash());
        mentioned.addParties(transaction, positions[index]);
        noteEvents(index, transaction);
        return fields;
    }

    /** No transaction may follow. */
    final void add(Account account) {
        if (states.remaining() < LONGEST_STATE) {
            states = ByteBuffer.allocate(2 * states.capacity()).put(states.flip());
        }
        if (accountCount + 1 == stateStarts.length) {
            stateStarts = Arrays.copyOf(stateStarts, 2 * stateStarts.length);
        }
        Fields.putState(states, account);
        mentioned.addState(account.address(), accountCount);
        stateStarts[++accountCount] = states.position();
    }

    void noteEvents(int index, Transaction transaction) {
        transactionsMembers.add(transaction.ethereum());
    }

    @Override
    Bytes storedMember() {
        return BlockMember.store(member, transactionsMembers);
    }

    @Override
    Layout writeIndexes(int ethereum) {
        Mentions mentions = mentioned.build();
        reserve(indexBound(mentions));
        int accountOrder = writeAccountOrder(mentions);
        int lists = writeLongLists(mentions);
        int accounts = writeAccountTable(mentions, lists);
        return new Layout(
                version(),
                header,
                ethereum,
                accountOrder,
                accounts,
                lists,
                HashIndex.write(frames, fingerprints, positions));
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
            nextList += writeAccount(table, mentions, group, nextList);
        }
        return table.finish();
    }

    /** Returns the size of its long list, if it has the one at that position. */
    private int writeAccount(TableWriter table, Mentions mentions, int group, int list) {
        Address address = mentions.address(group);
        int lengthAt = address.write(table.entry(Key.fingerprint(address))).position();
        int count = mentions.to(group) - mentions.from(group);
        Fields.putVarint(out.put((byte) 0), 2L * count + (mentions.hasState(group) ? Format2Index.HAS_STATE : 0));
        if (mentions.hasState(group)) {
            int account = mentions.account(group);
            out.put(
                    states.array(),
                    states.arrayOffset() + stateStarts[account],
                    stateStarts[account + 1] - stateStarts[account]);
        }
        boolean isLong = count > Format2Index.MOST_INLINE_POSITIONS;
        if (isLong) {
            out.putInt(list);
        } else {
            for (int i = mentions.from(group); i < mentions.to(group); i++) {
                out.putInt(mentions.positions()[i]);
            }
        }
        // At most 1 + 45 + 48 * 4 = 238.
        out.put(lengthAt, (byte) (out.position() - lengthAt - 1));
        return isLong ? PositionList.size(count) : 0;
    }

    /**
     * A party takes at most 28 bytes in the account table and its filter, and an account 29 more than its state. Page
     * frames and directories add under a sixteenth.
     */
    private long indexBound(Mentions mentions) {
        long table = 28L * mentions.count() + accountCount + states.position();
        return table * 17 / 16 + (long) fingerprints.length * HashIndex.MOST_BYTES_PER_TRANSACTION;
    }
}
