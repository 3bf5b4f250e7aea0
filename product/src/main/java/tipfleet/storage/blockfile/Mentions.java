package tipfleet.storage.blockfile;

import java.util.Arrays;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Transaction;

/** Every mention of an account in a block, grouped by account in rising order. Groups are numbered from 0. */
final class Mentions {
    /** Takes the transactions in their order, and then the accounts in theirs. */
    static final class Builder {
        private final KeyList addresses;
        private int[] places;
        private int count;

        Builder(int transactionCount) {
            addresses = KeyList.ofAddresses(3 * transactionCount);
            places = new int[3 * transactionCount + 1];
        }

        void addParties(Transaction transaction, int position) {
            for (Address party : transaction.parties()) {
                add(party, position);
            }
        }

        void addState(Address account, int placeInList) {
            add(account, ~placeInList);
        }

        private void add(Address address, int place) {
            if (count == places.length) {
                places = Arrays.copyOf(places, 2 * count);
            }
            places[count++] = place;
            addresses.add(address);
        }

        Mentions build() {
            return new Mentions(addresses, places);
        }
    }

    private final KeyList groupAddresses;
    private final int[] groupStarts;

    /** In sorted order: a transaction's position, or the complement of a place in the list of accounts. */
    private final int[] places;

    private Mentions(KeyList addresses, int[] unsorted) {
        KeyOrder keys = new KeyOrder(addresses);
        int[] order = keys.indexes();
        places = new int[order.length];
        Arrays.setAll(places, rank -> unsorted[order[rank]]);
        groupStarts = new int[order.length - keys.repeats().cardinality() + 1];
        groupAddresses = KeyList.ofAddresses(groups());
        for (int group = 0; group < groups(); group++) {
            groupAddresses.add(addresses.address(order[groupStarts[group]]));
            groupStarts[group + 1] = keys.repeats().nextClearBit(groupStarts[group] + 1);
        }
    }

    /** States count too. */
    int count() {
        return places.length;
    }

    int groups() {
        return groupStarts.length - 1;
    }

    Address address(int group) {
        return groupAddresses.address(group);
    }

    boolean hasState(int group) {
        return places[groupStarts[group + 1] - 1] < 0;
    }

    /** The place in the block's list of accounts, for a group that has a state. */
    int account(int group) {
        return ~places[groupStarts[group + 1] - 1];
    }

    /** Holds each group's transactions' positions, rising, between {@link #from} and {@link #to}. */
    int[] positions() {
        return places;
    }

    int from(int group) {
        return groupStarts[group];
    }

    int to(int group) {
        return groupStarts[group + 1] - (hasState(group) ? 1 : 0);
    }
}
