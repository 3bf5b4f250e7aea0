package tipfleet.storage.blockfile;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Transaction;

/** Every mention of an account in a block, grouped by account in rising order. Groups are numbered from 0. */
final class Mentions {
    private final Address[] groupAddresses;
    private final int[] groupStarts;

    /** In sorted order: a transaction's position, or the complement of a place in the list of accounts. */
    private final int[] places;

    /** The positions are those of the transactions. */
    Mentions(List<Account> accounts, List<Transaction> transactions, int[] positions) {
        int[] unsorted = new int[accounts.size() + mostParties(transactions)];
        List<Address> addresses = new ArrayList<>(unsorted.length);
        for (Account account : accounts) {
            unsorted[addresses.size()] = ~addresses.size();
            addresses.add(account.address());
        }
        for (int i = 0; i < transactions.size(); i++) {
            for (Address party : transactions.get(i).parties()) {
                unsorted[addresses.size()] = positions[i];
                addresses.add(party);
            }
        }
        KeyOrder keys = KeyOrder.ofAddresses(addresses, address -> address);
        int[] order = keys.indexes();
        places = new int[order.length];
        groupStarts = new int[order.length - keys.repeats().cardinality() + 1];
        groupAddresses = new Address[groups()];
        for (int rank = 0, group = 0; rank < order.length; rank++) {
            places[rank] = unsorted[order[rank]];
            if (!keys.repeats().get(rank)) {
                groupAddresses[group] = keys.address(rank);
                groupStarts[group++] = rank;
            }
        }
        groupStarts[groups()] = order.length;
    }

    static int mostParties(List<Transaction> transactions) {
        int count = 0;
        for (Transaction transaction : transactions) {
            count += 2 + 2 * transaction.transfers().size();
        }
        return count;
    }

    int groups() {
        return groupStarts.length - 1;
    }

    Address address(int group) {
        return groupAddresses[group];
    }

    boolean hasState(int group) {
        return places[groupStarts[group]] < 0;
    }

    /** The place in the block's list of accounts, for a group that has a state. */
    int account(int group) {
        return ~places[groupStarts[group]];
    }

    /** Holds each group's transactions' positions, rising, between {@link #from} and {@link #to}. */
    int[] positions() {
        return places;
    }

    int from(int group) {
        return groupStarts[group] + (hasState(group) ? 1 : 0);
    }

    int to(int group) {
        return groupStarts[group + 1];
    }
}
