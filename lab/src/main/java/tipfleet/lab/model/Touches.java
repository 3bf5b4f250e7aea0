package tipfleet.lab.model;

import java.util.Arrays;
import tipfleet.lab.synthetic.AccountStates;
import tipfleet.lab.synthetic.Payments;

/**
 * One block's rows, grouped by account. An entry holds an account's payment rows, rising, then the row of its new
 * state if it has one, and a link to the account's entry in the last block before this one, on whatever branch.
 */
final class Touches {
    private static final int STATE_FLAG = 1 << 30;

    /** Links an account's new entry into the model. */
    interface Linker {
        int previousEntry(int account);
    }

    private final int[] starts;
    private final int[] previous;
    private final int[] rows;

    /** Calls the linker once for each entry, in the order of their numbers. */
    Touches(Payments payments, AccountStates states, Linker linker) {
        long[] keys = sortedKeys(payments, states);
        int entries = 0;
        for (int i = 0; i < keys.length; i++) {
            entries += opensEntry(keys, i) ? 1 : 0;
        }
        starts = new int[entries + 1];
        previous = new int[entries];
        rows = new int[keys.length];
        for (int i = 0, entry = 0; i < keys.length; i++) {
            if (opensEntry(keys, i)) {
                starts[entry] = i;
                previous[entry++] = linker.previousEntry(accountOf(keys[i]));
            }
            rows[i] = (int) keys[i];
        }
        starts[entries] = keys.length;
    }

    int previous(int entry) {
        return previous[entry];
    }

    /** -1 if the block did not change the account, as when it was only sent a payment that failed. */
    int stateRow(int entry) {
        int last = rows[starts[entry + 1] - 1];
        return last >= STATE_FLAG ? last - STATE_FLAG : -1;
    }

    int paymentCount(int entry) {
        return starts[entry + 1] - starts[entry] - (stateRow(entry) >= 0 ? 1 : 0);
    }

    int paymentRow(int entry, int index) {
        return rows[starts[entry] + index];
    }

    private static long[] sortedKeys(Payments payments, AccountStates states) {
        long[] keys = new long[2 * payments.size() + states.size()];
        int count = 0;
        for (int row = 0; row < payments.size(); row++) {
            int recipient = payments.recipient(row);
            keys[count++] = key(payments.sender(row), row);
            if (recipient != Payments.NOBODY && recipient != payments.sender(row)) {
                keys[count++] = key(recipient, row);
            }
        }
        for (int row = 0; row < states.size(); row++) {
            keys[count++] = key(states.account(row), STATE_FLAG + row);
        }
        Arrays.sort(keys, 0, count);
        return Arrays.copyOf(keys, count);
    }

    private static boolean opensEntry(long[] keys, int index) {
        return index == 0 || accountOf(keys[index]) != accountOf(keys[index - 1]);
    }

    private static long key(int account, int row) {
        return (long) account << Integer.SIZE | row;
    }

    private static int accountOf(long key) {
        return (int) (key >>> Integer.SIZE);
    }
}
