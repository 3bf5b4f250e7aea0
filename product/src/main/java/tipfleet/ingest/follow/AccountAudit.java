package tipfleet.ingest.follow;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.reader.StartState;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;

/**
 * Without proofs, a change that no trace shows is missed. So at each tip a few of the accounts that this process has
 * published are compared with the node's, in turn, and the next block carries those that differ. Safe for any thread.
 */
final class AccountAudit {
    /** About 25 MB, and 500 blocks for one pass. */
    static final int USUAL_CAPACITY = 250_000;

    static final int ACCOUNTS_PER_BLOCK = 500;

    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    interface State {
        SortedMap<Address, Account> accounts(Collection<Address> addresses, Hash block) throws InterruptedException;
    }

    private final int capacity;

    /** The one that was published longest ago comes first. */
    private final SequencedSet<Address> known = new LinkedHashSet<>();

    private final Deque<Address> restOfPass = new ArrayDeque<>();

    /** They stay until a tip has them right, since a block that corrects them may not get that far. */
    private volatile List<Address> wrong = List.of();

    AccountAudit(int capacity) {
        this.capacity = capacity;
    }

    synchronized void published(Block block) {
        for (Account account : block.accounts()) {
            known.addLast(account.address());
            if (known.size() > capacity) {
                known.removeFirst();
            }
        }
    }

    /** Compares the next accounts as of that block. If either side cannot give them, they wait for the next pass. */
    void compare(Hash block, State fleet, State node) throws InterruptedException {
        Set<Address> addresses = next();
        Map<Address, Account> stored = fleet.accounts(addresses, block);
        List<Address> found = node.accounts(addresses, block).values().stream()
                .filter(account -> !account.equals(stored.get(account.address())))
                .map(Account::address)
                .toList();
        wrong = found;
        if (!found.isEmpty()) {
            LOG.warn(
                    "{} accounts, such as {}, have changed in a way that no trace showed; the next block corrects them",
                    found.size(),
                    found.getFirst());
        }
    }

    /** The block, with the true values of the accounts that the fleet has wrong. */
    Block corrected(Block block, State node) throws InterruptedException {
        List<Address> addresses = wrong;
        if (addresses.isEmpty()) {
            return block;
        }
        Map<Address, Account> accounts = node.accounts(addresses, block.hash());
        block.accounts().forEach(account -> accounts.put(account.address(), account));
        return StartState.withAccounts(block, List.copyOf(accounts.values()));
    }

    private synchronized Set<Address> next() {
        if (restOfPass.isEmpty()) {
            restOfPass.addAll(known);
        }
        Set<Address> addresses = new LinkedHashSet<>(wrong);
        while (addresses.size() < ACCOUNTS_PER_BLOCK && !restOfPass.isEmpty()) {
            addresses.add(restOfPass.remove());
        }
        return addresses;
    }
}
