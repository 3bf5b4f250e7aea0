package tipfleet.ingest.follow;

import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tipfleet.ingest.follow.CallTrace.Payment;
import tipfleet.protocol.ledger.Address;

/**
 * Since Cancun, an old contract that runs SELFDESTRUCT in its own favour changes nothing. The call tracer of anvil and
 * reth then reports the transaction's latest payment once more, as the SELFDESTRUCT. A true one may look just the same,
 * so the transaction's own balances decide: a payment is an echo only if its payer turns out to have kept the money.
 */
final class Echoes {
    private final CallTrace trace;
    private final Set<Integer> found = new HashSet<>();

    /** How much more each account has after the transaction than the remaining payments would leave it. */
    private final Map<Address, BigInteger> surplus = new HashMap<>();

    private Echoes(CallTrace trace) {
        this.trace = trace;
    }

    static CallTrace removed(CallTrace trace, CheckedTransaction transaction, CheckedHeader header, StateDiff diff) {
        Echoes echoes = new Echoes(trace);
        if (header.keepsOldContracts() && !trace.doubtful().isEmpty()) {
            BalanceReplay.run(
                            header,
                            transaction,
                            trace,
                            account -> diff.of(account).balanceBefore())
                    .forEach((account, replayed) -> echoes.surplus.put(
                            account, diff.of(account).balanceAfter().subtract(replayed)));
            echoes.findAll();
        }
        return trace.without(echoes.found);
    }

    /** A payee that lacks the money is the surer sign, but an echo of its own may hide that. */
    private void findAll() {
        for (Optional<Integer> next = next(); next.isPresent(); next = next()) {
            Payment echo = trace.payments().get(next.get());
            found.add(next.get());
            surplus.merge(echo.from(), echo.value().negate(), BigInteger::add);
            surplus.merge(echo.to(), echo.value(), BigInteger::add);
        }
    }

    private Optional<Integer> next() {
        return trace.doubtful().stream()
                .filter(place ->
                        !found.contains(place) && payerKeptIt(trace.payments().get(place)))
                .min((one, other) -> Boolean.compare(payeeHasIt(one), payeeHasIt(other)));
    }

    private boolean payerKeptIt(Payment payment) {
        return surplus.getOrDefault(payment.from(), ZERO).compareTo(payment.value()) >= 0;
    }

    private boolean payeeHasIt(int place) {
        Payment payment = trace.payments().get(place);
        return surplus.getOrDefault(payment.to(), ZERO).add(payment.value()).signum() > 0;
    }
}
