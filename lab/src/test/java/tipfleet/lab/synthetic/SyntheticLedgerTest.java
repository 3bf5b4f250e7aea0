package tipfleet.lab.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigInteger;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.lab.record.Fingerprint;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.EncodedBlock;

class SyntheticLedgerTest {
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final LedgerSettings FORKING =
            LedgerSettings.of(7, 8_000, INTERVAL).withForkPercent(30).withAccounts(300);

    private static List<SyntheticBlock> generate(LedgerSettings settings, int count) {
        return Stream.generate(new SyntheticLedger(settings)::next).limit(count).toList();
    }

    /** If this fails after a deliberate change, raise the generator's version in {@link SyntheticName} too. */
    @Test
    void everyHostAndBuildGeneratesTheSameBlocks() {
        Block last = generate(FORKING, 200).getLast().toBlock();

        assertThat(Fingerprint.of(last.toString().replace(", transfers=[]", "")))
                .isEqualTo(5501097622687421714L);
    }

    @Property(tries = 15, seed = "1")
    void replayingAnyBranchGivesThePublishedAccounts(
            @ForAll long seed,
            @ForAll @IntRange(max = 100) int forkPercent,
            @ForAll @IntRange(min = 1, max = 9000) int bytes) {
        var settings = LedgerSettings.of(seed, bytes, INTERVAL)
                .withForkPercent(forkPercent)
                .withAccounts(200);
        var derived = new Derived(seed);
        var states = new HashMap<Hash, Map<Address, Account>>();
        for (SyntheticBlock generated : generate(settings, 150)) {
            Block block = generated.toBlock();
            Map<Address, Account> before = states.getOrDefault(block.parent(), supply(derived));
            var replayed = new HashMap<>(before);
            block.transactions().forEach(payment -> execute(payment, replayed, derived));

            var published = new HashMap<>(states.getOrDefault(block.parent(), Map.of()));
            block.accounts().forEach(account -> published.put(account.address(), account));
            assertThat(published).isEqualTo(replayed);
            assertThat(block.accounts()).extracting(Account::address).doesNotHaveDuplicates();
            states.put(block.hash(), replayed);
        }
    }

    @Test
    void forksComeInEveryDepthAndKindAndStayInsideTheWindow() {
        List<SyntheticBlock> blocks = generate(FORKING, 3000);
        var depths = new HashSet<Long>();
        var kinds = new HashSet<String>();
        long greatestHeight = 0;
        for (int i = 1; i < blocks.size() - 10; i++) {
            SyntheticBlock head = blocks.get(i - 1);
            SyntheticBlock block = blocks.get(i);
            greatestHeight = Math.max(greatestHeight, head.header().height());
            if (block.parentSequence() != head.sequence()) {
                SyntheticBlock ancestor = commonAncestor(head, block, blocks);
                assertThat(block.fork()).isTrue();
                assertThat(ancestor.header().height()).isGreaterThan(greatestHeight - 16);
                depths.add(head.header().height() - ancestor.header().height());
                kinds.add(kind(head, block, ancestor, blocks));
            }
        }

        assertThat(depths).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L);
        assertThat(kinds).containsExactlyInAnyOrder("longer", "equal", "shorter", "return");
    }

    @Test
    void abandonedPaymentsComeBackAtOtherHeightsButNeverTwiceOnAChain() {
        var firstHeights = new HashMap<Hash, Long>();
        var chains = new HashMap<Hash, Set<Hash>>();
        int moved = 0;
        for (SyntheticBlock generated : generate(FORKING, 300)) {
            Block block = generated.toBlock();
            var onChain = new HashSet<>(chains.getOrDefault(block.parent(), Set.of()));
            for (Transaction payment : block.transactions()) {
                assertThat(onChain.add(payment.hash())).isTrue();
                moved += firstHeights.computeIfAbsent(payment.hash(), hash -> block.height()) == block.height() ? 0 : 1;
            }
            chains.put(block.hash(), onChain);
        }

        assertThat(moved).isGreaterThan(100);
    }

    /** With the settings of a fault run. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, true", "4, true"})
    void everyForkHasAPaymentOnBothBranches(int seed, boolean deep) {
        var settings =
                LedgerSettings.of(seed, 20_000, INTERVAL).withForkPercent(10).withDeepForks(deep);
        List<SyntheticBlock> blocks = generate(settings, 3_000);
        int forks = 0;
        SyntheticBlock head = blocks.getFirst();
        for (SyntheticBlock next :
                blocks.stream().skip(1).filter(block -> !block.staged()).toList()) {
            Set<Long> left = new HashSet<>();
            Set<Long> taken = new HashSet<>();
            for (SyntheticBlock old = head, fresh = next; old.sequence() != fresh.sequence(); ) {
                if (old.header().height() >= fresh.header().height()) {
                    left.addAll(paymentIds(old));
                    old = blocks.get(old.parentSequence());
                } else {
                    taken.addAll(paymentIds(fresh));
                    fresh = blocks.get(fresh.parentSequence());
                }
            }
            if (!left.isEmpty()) {
                assertThat(Collections.disjoint(left, taken))
                        .as("the fork to %s", next.header())
                        .isFalse();
                forks++;
            }
            head = next;
        }
        assertThat(forks).isGreaterThan(50);
    }

    private static List<Long> paymentIds(SyntheticBlock block) {
        return IntStream.range(0, block.payments().size())
                .mapToObj(block.payments()::id)
                .toList();
    }

    @Test
    void paymentsIncludeTheAwkwardKinds() {
        List<Transaction> payments = generate(FORKING, 100).stream()
                .flatMap(block -> block.toBlock().transactions().stream())
                .toList();

        assertThat(payments)
                .anyMatch(payment -> !payment.succeeded())
                .anyMatch(payment -> payment.to() == null)
                .anyMatch(payment -> payment.from().equals(payment.to()))
                .anyMatch(payment -> payment.data().isEmpty())
                .anyMatch(payment -> payment.value().toBigInteger().bitLength() > Long.SIZE);
    }

    @Test
    void aFullSizeBlockHasAboutSixtyThousandPaymentsInTwentyFiveMegabytes() {
        var settings = LedgerSettings.of(1, 25_000_000, INTERVAL);
        Block block = generate(settings, 5).getLast().toBlock();
        // A block's nominal size is that of format 1, so that the workload stays the same when files get smaller.
        long bytesPerPayment = EncodedBlock.inFormat1(block).info().sizeBytes()
                / block.transactions().size();

        assertThat(settings.accounts()).isEqualTo(50_000_000);
        assertThat(settings.meanPayments()).isCloseTo(60_000, withinPercentage(1));
        assertThat(bytesPerPayment * settings.meanPayments()).isCloseTo(25_000_000, withinPercentage(3));
    }

    private static Map<Address, Account> supply(Derived derived) {
        var accounts = new HashMap<Address, Account>();
        for (int i = 0; i < Popularity.HUGE_ACCOUNTS; i++) {
            Amount share = Derived.amount(Bank.SUPPLY_UNITS / Popularity.HUGE_ACCOUNTS);
            accounts.put(derived.address(i), new Account(derived.address(i), share, 0));
        }
        return accounts;
    }

    /** {@link Amount} rejects a negative number, so an overdraft fails the test. */
    private static void execute(Transaction payment, Map<Address, Account> state, Derived derived) {
        BigInteger value = payment.succeeded() ? payment.value().toBigInteger() : BigInteger.ZERO;
        BigInteger fee = payment.fee().toBigInteger();
        assertThat(payment.nonce()).isEqualTo(state.get(payment.from()).nonce());
        change(state, payment.from(), value.add(fee).negate(), 1);
        change(state, derived.address(Bank.FEE_COLLECTOR), fee, 0);
        if (value.signum() > 0) {
            change(state, payment.to(), value, 0);
        }
    }

    private static void change(Map<Address, Account> state, Address address, BigInteger amount, int sent) {
        Account old = state.getOrDefault(address, Account.unknown(address));
        state.put(
                address,
                new Account(address, Amount.of(old.balance().toBigInteger().add(amount)), old.nonce() + sent));
    }

    private static SyntheticBlock commonAncestor(SyntheticBlock one, SyntheticBlock other, List<SyntheticBlock> all) {
        if (one.sequence() == other.sequence()) {
            return one;
        }
        return one.sequence() > other.sequence()
                ? commonAncestor(all.get(one.parentSequence()), other, all)
                : commonAncestor(one, all.get(other.parentSequence()), all);
    }

    private static String kind(
            SyntheticBlock head, SyntheticBlock first, SyntheticBlock base, List<SyntheticBlock> all) {
        if (first.parentSequence() != base.sequence()) {
            return "return";
        }
        int last = first.sequence();
        while (all.get(last + 1).delay().isZero()) {
            last++;
        }
        return List.of("shorter", "equal", "longer")
                .get(1
                        + Long.signum(
                                all.get(last).header().height() - head.header().height()));
    }
}
