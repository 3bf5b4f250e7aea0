package tipfleet.lab.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Payments;
import tipfleet.lab.synthetic.Popularity;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/**
 * The chain that the replica and PostgreSQL both hold, and the keys that both are asked for.
 *
 * <p>pgbench can draw only numbers, so accounts are ranked from the busiest down. PostgreSQL is keyed by rank, which
 * favours it, and the replica is asked for the address of a rank drawn by the same law.
 */
final class Dataset {
    /** Oldest first, without abandoned blocks. */
    final List<SyntheticBlock> chain = new ArrayList<>();

    final LedgerSettings settings;
    final Derived derived;

    private final int[] accountByRank;
    private final SplittableRandom random = new SplittableRandom(1);

    /** How the accounts of a test are drawn. */
    enum Keys {
        /** Zipf 0.99 over all accounts, known or not. */
        ZIPF,
        /** Uniform over the accounts that the chain has touched, so that every look-up has to read. */
        UNIFORM
    }

    Dataset(LedgerSettings settings, List<SyntheticBlock> all) {
        this.settings = settings;
        derived = new Derived(settings.seed());
        for (int sequence = all.size() - 1;
                sequence >= 0;
                sequence = all.get(sequence).parentSequence()) {
            chain.addFirst(all.get(sequence));
        }
        Map<Integer, Integer> activity = new HashMap<>();
        for (SyntheticBlock block : chain) {
            Payments payments = block.payments();
            for (int row = 0; row < payments.size(); row++) {
                activity.merge(payments.sender(row), 1, Integer::sum);
                activity.merge(payments.recipient(row), 1, Integer::sum);
            }
        }
        activity.remove(Payments.NOBODY);
        accountByRank = activity.entrySet().stream()
                .sorted(Map.Entry.<Integer, Integer>comparingByValue(Comparator.reverseOrder())
                        .thenComparing(Map.Entry.comparingByKey()))
                .mapToInt(Map.Entry::getKey)
                .toArray();
    }

    int knownAccounts() {
        return accountByRank.length;
    }

    Address address(int rank) {
        return derived.address(rank < accountByRank.length ? accountByRank[rank] : settings.accounts() + rank);
    }

    /** The law of {@link #account} as a pgbench expression. */
    String rankExpression(Keys keys) {
        return keys == Keys.UNIFORM
                ? "random(0, %d)".formatted(knownAccounts() - 1)
                : "int(pow(%s + %s * random(0, 999999999) / 1e9, %s) - 1)"
                        .formatted(zipfLow(), zipfSpan(), zipfPower());
    }

    String balance(Keys keys) {
        return "/v1/accounts/" + account(keys);
    }

    String balances(Keys keys) {
        return Stream.generate(() -> "address=" + account(keys))
                .limit(20)
                .collect(Collectors.joining("&", "/v1/accounts?", ""));
    }

    String history(Keys keys) {
        return balance(keys) + "/transactions";
    }

    /** Any transaction of the chain. */
    String transaction() {
        return transactionIn(anyBlock());
    }

    String block() {
        var header = anyBlock().header();
        return "/v1/blocks/" + (random.nextBoolean() ? header.height() : header.hash());
    }

    String blockPage() {
        return block() + "/transactions";
    }

    /** The standard mix, for finding the highest rate. Waits are measured with {@code tipfleet load} instead. */
    String mixed(Keys keys) {
        int kind = random.nextInt(100);
        boolean miss = random.nextInt(100) < 15;
        Hash absent = new Hash(random.nextLong(), 0, 0, 0);
        if (kind < 37) {
            int age = (int) (random.nextExponential() * 8) % chain.size();
            boolean anyAge = keys == Keys.UNIFORM || random.nextInt(5) == 0;
            return miss
                    ? "/v1/transactions/" + absent
                    : anyAge ? transaction() : transactionIn(chain.reversed().get(age));
        } else if (kind < 59) {
            return "/v1/tip";
        } else if (kind < 79) {
            return kind < 61 ? balances(keys) : balance(keys);
        }
        return kind < 90 ? history(keys) : miss ? "/v1/blocks/" + absent : block();
    }

    private String transactionIn(SyntheticBlock block) {
        Payments payments = block.payments();
        return "/v1/transactions/" + derived.paymentHash(payments.id(random.nextInt(payments.size())));
    }

    private SyntheticBlock anyBlock() {
        return chain.get(random.nextInt(chain.size()));
    }

    private Address account(Keys keys) {
        return address(
                keys == Keys.UNIFORM
                        ? random.nextInt(knownAccounts())
                        : (int) Math.rint(Math.pow(zipfLow() + zipfSpan() * random.nextDouble(), zipfPower()) - 1));
    }

    private static double zipfPower() {
        return 1 / (1 - Popularity.STANDARD_EXPONENT);
    }

    private static double zipfLow() {
        return Math.pow(0.5001, 1 / zipfPower());
    }

    private double zipfSpan() {
        return Math.pow(settings.accounts() + 0.5, 1 / zipfPower()) - zipfLow();
    }
}
