package tipfleet.lab.synthetic;

/** The balances and nonces of some accounts, in columns. */
public final class AccountStates {
    private final int[] accounts;
    private final long[] balances;
    private final int[] nonces;

    /** Copies the given accounts out of the state of all accounts. */
    AccountStates(int[] accounts, long[] allBalances, int[] allNonces) {
        this.accounts = accounts;
        balances = new long[accounts.length];
        nonces = new int[accounts.length];
        for (int i = 0; i < accounts.length; i++) {
            balances[i] = allBalances[accounts[i]];
            nonces[i] = allNonces[accounts[i]];
        }
    }

    public int size() {
        return accounts.length;
    }

    public int account(int row) {
        return accounts[row];
    }

    public long balanceUnits(int row) {
        return balances[row];
    }

    public int nonce(int row) {
        return nonces[row];
    }
}
