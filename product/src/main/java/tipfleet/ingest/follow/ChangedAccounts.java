package tipfleet.ingest.follow;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * Finds the accounts that one block changed. No method of a node lists them, and real tracers leave some out. So it
 * asks about everyone whom any source names, and believes the answers only if {@link BalanceReplay} gives the same.
 */
final class ChangedAccounts {
    private static final Logger LOG = LoggerFactory.getLogger(ChangedAccounts.class);
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long LAST_PAUSE_MILLIS = 640;

    /** The node's state. */
    interface States {
        SortedMap<Address, Account> accounts(Collection<Address> addresses, Hash block) throws InterruptedException;
    }

    private final CheckedBlock block;
    private final List<CallTrace> calls;
    private final StateDiffs traced;
    private final Set<Authorization> authorizations = new HashSet<>();

    ChangedAccounts(CheckedBlock block, List<CallTrace> calls, StateDiffs traced) {
        this.block = block;
        this.calls = calls;
        this.traced = traced;
        for (CheckedTransaction transaction : block.transactions()) {
            transaction.authorizations().forEach(json -> Authorization.of(json).ifPresent(authorizations::add));
        }
    }

    /** @throws NodeException if the block does not explain the node's balances */
    List<Account> read(States node) throws InterruptedException {
        SortedSet<Address> candidates = candidates();
        SortedMap<Address, Account> before =
                node.accounts(candidates, block.summary().parent());
        SortedMap<Address, Account> after =
                node.accounts(candidates, block.summary().hash());
        List<Address> unbalanced = unbalanced(before, after);
        if (!unbalanced.isEmpty()) {
            Address first = unbalanced.getFirst();
            throw new NodeException(
                    ("block %s does not explain the balances of %d accounts, such as %s, which went from"
                                    + " %s to %s. The node's traces or state are wrong, or the chain has other rules")
                            .formatted(
                                    block.summary(),
                                    unbalanced.size(),
                                    first,
                                    balance(before, first),
                                    balance(after, first)));
        }
        confirmNonces(node, before, after);
        // One wrong answer about the parent must not hide an account whose nonce alone changed.
        return after.values().stream()
                .filter(account -> !account.equals(before.get(account.address()))
                        || traced.nonceChanged().contains(account.address())
                        || authorized(account.address(), account.nonce() - 1))
                .toList();
    }

    private SortedSet<Address> candidates() {
        SortedSet<Address> candidates = new TreeSet<>(traced.nonces().keySet());
        candidates.addAll(BalanceReplay.run(block, calls, BigInteger.ZERO, address -> BigInteger.ZERO)
                .keySet());
        calls.forEach(trace -> candidates.addAll(trace.involved()));
        authorizations.forEach(authorization -> candidates.add(authorization.authority()));
        return candidates;
    }

    private List<Address> unbalanced(Map<Address, Account> before, Map<Address, Account> after) {
        return BalanceReplay.possibleRewards(block.header()).stream()
                .map(reward -> BalanceReplay.run(block, calls, reward, address -> balance(before, address)))
                .map(replayed -> after.keySet().stream()
                        .filter(address -> !balance(after, address)
                                .equals(replayed.getOrDefault(address, balance(before, address))))
                        .toList())
                .min(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    /**
     * Nonces cannot be replayed without running code, so each needs a second witness. Asked about its head while it
     * mines, anvil answers from the next block, which passes in a moment. A tracer's omission does not pass, and then
     * the node's lasting answer stands.
     */
    private void confirmNonces(States node, Map<Address, Account> before, Map<Address, Account> after)
            throws InterruptedException {
        List<Address> disputed = new ArrayList<>(after.keySet());
        disputed.removeIf(address -> hasWitness(requireNonNull(after.get(address)), before));
        for (long millis = FIRST_PAUSE_MILLIS; !disputed.isEmpty() && millis <= LAST_PAUSE_MILLIS; millis *= 2) {
            Thread.sleep(millis);
            if (!after.values()
                    .containsAll(node.accounts(disputed, block.summary().hash()).values())) {
                throw new NodeException("the node's state at " + block.summary() + " changed while it was being read");
            }
        }
        if (!disputed.isEmpty()) {
            LOG.warn(
                    "The trace of {} does not explain the nonces of {}; taking the node's state",
                    block.summary(),
                    disputed);
        }
    }

    private boolean hasWitness(Account answer, Map<Address, Account> before) {
        Address address = answer.address();
        long witness = traced.nonces()
                .getOrDefault(address, requireNonNull(before.get(address)).nonce());
        boolean lastAuthorizationUnused = authorized(address, answer.nonce());
        return !lastAuthorizationUnused && (answer.nonce() == witness || authorized(address, answer.nonce() - 1));
    }

    private boolean authorized(Address authority, long nonce) {
        return authorizations.contains(new Authorization(authority, BigInteger.valueOf(nonce)));
    }

    private static BigInteger balance(Map<Address, Account> accounts, Address address) {
        return requireNonNull(accounts.get(address)).balance().toBigInteger();
    }
}
