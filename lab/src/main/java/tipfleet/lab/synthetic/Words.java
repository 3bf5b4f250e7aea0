package tipfleet.lab.synthetic;

/** Two ints in one long. A cast gives the low one. */
public final class Words {
    private Words() {}

    public static long pair(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    public static int high(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }
}
