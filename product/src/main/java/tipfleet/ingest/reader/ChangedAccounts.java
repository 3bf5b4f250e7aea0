package tipfleet.ingest.reader;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.blockcheck.Authorization;
import tipfleet.ingest.blockcheck.BalanceReplay;
import tipfleet.ingest.blockcheck.CallTrace;
import tipfleet.ingest.blockcheck.CheckedBlock;
import tipfleet.ingest.blockcheck.CheckedTransaction;
import tipfleet.ingest.blockcheck.StateDiff;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.reader.EthereumNode.AccountAt;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Nonces;

/**
 * Finds the accounts that one block changed. No method of a node lists them, and real tracers leave some out. So it
 * asks about everyone whom any source names, and believes the answers only if {@link BalanceReplay} gives the same.
 */
final class ChangedAccounts {
    private static final Logger LOG = LoggerFactory.getLogger(ChangedAccounts.class);
    private static final long FIRST_PAUSE_MILLIS = 20;
    private static final long LAST_PAUSE_MILLIS = 640;

    /** The changed accounts, and the reading of the call traces that explains their balances. */
    record Explained(List<CallTrace> calls, List<Account> accounts) {}

    private record Reading(List<CallTrace> calls, List<Address> unbalanced) {}

    private final TracedBlock traced;
    private final CheckedBlock block;
    private final List<List<CallTrace>> readings;

    /** Each account that the prestate tracer names, with the nonce that the last transaction left it. */
    private final Map<Address, Long> tracedNonces = new HashMap<>();

    private final Set<Address> nonceChanged = new HashSet<>();
    private final Set<Authorization> authorizations = new HashSet<>();
    private final SortedSet<Address> candidates = new TreeSet<>();

    ChangedAccounts(TracedBlock traced) {
        this.traced = traced;
        block = traced.block();
        readings = traced.readings();
        for (StateDiff diff : traced.diffs()) {
            diff.changes().forEach((address, change) -> {
                tracedNonces.put(address, change.nonceAfter());
                if (change.nonceAfter() != change.nonceBefore()) {
                    nonceChanged.add(address);
                }
            });
        }
        for (CheckedTransaction transaction : block.transactions()) {
            transaction.authorizations().forEach(json -> Authorization.of(json).ifPresent(authorizations::add));
        }
        candidates.addAll(tracedNonces.keySet());
        authorizations.forEach(authorization -> candidates.add(authorization.authority()));
        for (List<CallTrace> calls : readings) {
            candidates.addAll(BalanceReplay.run(block, calls, BigInteger.ZERO, _ -> BigInteger.ZERO)
                    .keySet());
            calls.forEach(trace -> candidates.addAll(trace.involved()));
        }
    }

    CheckedBlock block() {
        return block;
    }

    TracedBlock traced() {
        return traced;
    }

    /** Every account whose place in the state may have changed. Even a call that changes nothing deletes an empty one. */
    Set<Address> touched() {
        Set<Address> touched = new HashSet<>(candidates);
        traced.topCalls().stream()
                .flatMap(call -> call.findValues("to").stream())
                .filter(to -> !to.isNull())
                .forEach(to -> touched.add(ReplyFields.parse(to, "callee", Address::parse)));
        return touched;
    }

    /** What the node must be asked: each account that may have changed, before and after. */
    List<AccountAt> questions() {
        return Stream.of(block.summary().parent(), block.summary().hash())
                .flatMap(hash -> candidates.stream().map(address -> new AccountAt(address, hash)))
                .toList();
    }

    /** The answers about the parent, and in place of those about the block, what the prestate tracer makes of them. */
    Map<AccountAt, Account> asTraced(Map<AccountAt, Account> answers) {
        Map<Address, Account> after = at(block.summary().parent(), answers);
        for (StateDiff diff : traced.diffs()) {
            diff.changes()
                    .forEach((address, change) -> after.put(
                            address, new Account(address, Amount.of(change.balanceAfter()), change.nonceAfter())));
        }
        Map<AccountAt, Account> replaced = new HashMap<>(answers);
        after.forEach((address, account) ->
                replaced.put(new AccountAt(address, block.summary().hash()), account));
        return replaced;
    }

    /** Throws a {@link NodeException} if the block does not explain the answers. */
    Explained explain(Map<AccountAt, Account> answers, EthereumNode node) throws InterruptedException {
        Map<Address, Account> before = at(block.summary().parent(), answers);
        Map<Address, Account> after = at(block.summary().hash(), answers);
        Reading best = readings.stream()
                .map(calls -> new Reading(calls, unbalanced(calls, before, after)))
                .min(Comparator.comparingInt(reading -> reading.unbalanced().size()))
                .orElseThrow();
        if (!best.unbalanced().isEmpty()) {
            Address first = best.unbalanced().getFirst();
            throw new NodeException(
                    ("block %s does not explain the balances of %d accounts, such as %s, which went from"
                                    + " %s to %s. The node's traces or state are wrong, or the chain has other rules")
                            .formatted(
                                    block.summary(),
                                    best.unbalanced().size(),
                                    first,
                                    balance(before, first),
                                    balance(after, first)));
        }
        traced.requireDepositNonces(
                address -> requireNonNull(before.get(address)).nonce());
        confirmNonces(node, before, after);
        // One wrong answer about the parent must not hide an account whose nonce alone changed.
        return new Explained(
                best.calls(),
                after.values().stream()
                        .filter(account -> !account.equals(before.get(account.address()))
                                || nonceChanged.contains(account.address())
                                || authorized(account.address(), account.nonce() - 1))
                        .toList());
    }

    private Map<Address, Account> at(Hash hash, Map<AccountAt, Account> answers) {
        Map<Address, Account> accounts = new LinkedHashMap<>();
        candidates.forEach(address -> accounts.put(address, requireNonNull(answers.get(new AccountAt(address, hash)))));
        return accounts;
    }

    private List<Address> unbalanced(List<CallTrace> calls, Map<Address, Account> before, Map<Address, Account> after) {
        return BalanceReplay.possibleRewards(block.header()).stream()
                .map(reward -> BalanceReplay.run(block, calls, reward, address -> balance(before, address)))
                .map(replayed -> candidates.stream()
                        .filter(address -> !balance(after, address)
                                .equals(replayed.getOrDefault(address, balance(before, address))))
                        .toList())
                .min(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    /**
     * Nonces cannot be replayed without running code, so each needs a second witness. Asked about its head while it
     * mines, anvil answers from the next block, which passes in a moment. A tracer's omission does not pass, and then
     * the node's lasting answer stands. An authorization that seems unused is no such case, since the next block's nonce
     * would be higher. Anyone can send one with every block, so it costs one more question and no pause.
     */
    private void confirmNonces(EthereumNode node, Map<Address, Account> before, Map<Address, Account> after)
            throws InterruptedException {
        List<Address> disputed = new ArrayList<>(after.keySet());
        disputed.removeIf(address -> hasWitness(requireNonNull(after.get(address)), before));
        requireSameNonces(
                node,
                after.values().stream()
                        .filter(account -> authorized(account.address(), account.nonce()))
                        .map(Account::address)
                        .toList(),
                after);
        for (long millis = FIRST_PAUSE_MILLIS; !disputed.isEmpty() && millis <= LAST_PAUSE_MILLIS; millis *= 2) {
            Thread.sleep(millis);
            requireSameNonces(node, disputed, after);
        }
        if (!disputed.isEmpty()) {
            LOG.warn(
                    "The trace of {} does not explain the nonces of {}; taking the node's state",
                    block.summary(),
                    disputed);
        }
    }

    private void requireSameNonces(EthereumNode node, List<Address> addresses, Map<Address, Account> after)
            throws InterruptedException {
        if (node.accounts(addresses, block.summary().hash()).values().stream()
                .anyMatch(again -> again.nonce()
                        != requireNonNull(after.get(again.address())).nonce())) {
            throw new NodeException("the node's state at " + block.summary() + " changed while it was being read");
        }
    }

    private boolean hasWitness(Account answer, Map<Address, Account> before) {
        Address address = answer.address();
        long witness = tracedNonces.getOrDefault(
                address, requireNonNull(before.get(address)).nonce());
        return answer.nonce() == witness || authorized(address, answer.nonce() - 1);
    }

    private boolean authorized(Address authority, long nonce) {
        return authorizations.contains(new Authorization(authority, Nonces.toBigInteger(nonce)));
    }

    private static BigInteger balance(Map<Address, Account> accounts, Address address) {
        return requireNonNull(accounts.get(address)).balance().toBigInteger();
    }
}
