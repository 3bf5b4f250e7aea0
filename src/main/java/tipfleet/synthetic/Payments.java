package tipfleet.synthetic;

/** One block's payments, a column for each field: 25 bytes a payment. Only the generator adds rows. */
public final class Payments {
    /** In place of a recipient: the payment creates a contract. */
    public static final int NOBODY = -1;

    private final long[] ids;
    private final int[] senders;
    private final int[] recipients;
    private final int[] values;
    private final int[] nonces;
    private final boolean[] successes;
    private int size;

    Payments(int capacity) {
        ids = new long[capacity];
        senders = new int[capacity];
        recipients = new int[capacity];
        values = new int[capacity];
        nonces = new int[capacity];
        successes = new boolean[capacity];
    }

    /** A payment is named after the place where it first appeared, and keeps that id when a fork moves it. */
    public static long idOf(int sequence, int row) {
        return (long) sequence << Integer.SIZE | row;
    }

    public static int sequenceOf(long id) {
        return (int) (id >>> Integer.SIZE);
    }

    public static int rowOf(long id) {
        return (int) id;
    }

    void add(long id, int sender, int recipient, int valueUnits, int nonce, boolean succeeded) {
        ids[size] = id;
        senders[size] = sender;
        recipients[size] = recipient;
        values[size] = valueUnits;
        nonces[size] = nonce;
        successes[size] = succeeded;
        size++;
    }

    boolean isFull() {
        return size == ids.length;
    }

    public int size() {
        return size;
    }

    public long id(int row) {
        return ids[row];
    }

    public int sender(int row) {
        return senders[row];
    }

    public int recipient(int row) {
        return recipients[row];
    }

    public int valueUnits(int row) {
        return values[row];
    }

    public int nonce(int row) {
        return nonces[row];
    }

    public boolean succeeded(int row) {
        return successes[row];
    }
}
