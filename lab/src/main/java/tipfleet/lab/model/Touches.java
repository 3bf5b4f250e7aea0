package tipfleet.lab.model;

import static tipfleet.lab.synthetic.Words.high;
import static tipfleet.lab.synthetic.Words.pair;

import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import tipfleet.lab.synthetic.AccountStates;
import tipfleet.lab.synthetic.Payments;

/**
 * One block's rows, grouped by account. An entry holds an account's payment rows, rising, then the row of its new
 * state if it has one, and a link to the account's entry in the last block before this one, on whatever branch.
 *
 * @param entries two words for each: the account and where its rows end, and the link
 * @param rows two to a word
 */
record Touches(LongBuffer entries, LongBuffer rows) {
    private static final int STATE_FLAG = 1 << 30;

    static Touches of(Payments payments, AccountStates states, IntToLongFunction newestEntryOfAccount) {
        long[] keys = sortedKeys(payments, states);
        long[] entries = new long[2 * keys.length];
        long[] rows = new long[Math.ceilDiv(keys.length, 2)];
        int used = 0;
        for (int i = 0; i < keys.length; i++) {
            int account = high(keys[i]);
            rows[i / 2] |= Integer.toUnsignedLong((int) keys[i]) << (i % 2 * Integer.SIZE);
            if (i + 1 == keys.length || high(keys[i + 1]) != account) {
                entries[used++] = pair(account, i + 1);
                entries[used++] = newestEntryOfAccount.applyAsLong(account);
            }
        }
        return new Touches(LongBuffer.wrap(entries).slice(0, used), LongBuffer.wrap(rows));
    }

    int size() {
        return entries.capacity() / 2;
    }

    int account(int entry) {
        return high(entries.get(2 * entry));
    }

    long previous(int entry) {
        return entries.get(2 * entry + 1);
    }

    /** -1 if the block did not change the account, as when it was only sent a payment that failed. */
    int stateRow(int entry) {
        int last = row(end(entry) - 1);
        return last >= STATE_FLAG ? last - STATE_FLAG : -1;
    }

    int paymentCount(int entry) {
        return end(entry) - start(entry) - (stateRow(entry) >= 0 ? 1 : 0);
    }

    int paymentRow(int entry, int index) {
        return row(start(entry) + index);
    }

    private int start(int entry) {
        return entry == 0 ? 0 : end(entry - 1);
    }

    private int end(int entry) {
        return (int) entries.get(2 * entry);
    }

    private int row(int index) {
        return (int) (rows.get(index / 2) >>> (index % 2 * Integer.SIZE));
    }

    private static long[] sortedKeys(Payments payments, AccountStates states) {
        long[] keys = new long[2 * payments.size() + states.size()];
        int count = 0;
        for (int row = 0; row < payments.size(); row++) {
            int recipient = payments.recipient(row);
            keys[count++] = pair(payments.sender(row), row);
            if (recipient != Payments.NOBODY && recipient != payments.sender(row)) {
                keys[count++] = pair(recipient, row);
            }
        }
        for (int row = 0; row < states.size(); row++) {
            keys[count++] = pair(states.account(row), STATE_FLAG + row);
        }
        Arrays.sort(keys, 0, count);
        return Arrays.copyOf(keys, count);
    }
}
