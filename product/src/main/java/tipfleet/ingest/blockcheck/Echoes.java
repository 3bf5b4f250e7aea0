package tipfleet.ingest.blockcheck;

import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tipfleet.ingest.blockcheck.CallTrace.Payment;
import tipfleet.protocol.ledger.Address;

/**
 * Since Cancun, an old contract that runs SELFDESTRUCT in its own favour changes nothing. The call tracer of anvil and
 * reth then reports the transaction's latest payment once more, as the SELFDESTRUCT. A true one may look just the same,
 * so the transaction's own balances decide: a payment is an echo only if its payer turns out to have kept the money.
 */
public final class Echoes {
    private Echoes() {}

    /** Whether some payer has a part in two doubtful payments. They may then cancel out, and no balance tells. */
    public static boolean mayHideEachOther(CallTrace trace, CheckedHeader header) {
        List<Payment> doubtful =
                trace.doubtful().stream().map(trace.payments()::get).toList();
        Set<Address> payers = new HashSet<>();
        doubtful.forEach(payment -> payers.add(payment.from()));
        return header.keepsOldContracts()
                && (payers.size() < doubtful.size() || doubtful.stream().anyMatch(one -> payers.contains(one.to())));
    }

    /** For a trace in which none {@link #mayHideEachOther}. */
    public static CallTrace removed(
            CallTrace trace, CheckedTransaction transaction, CheckedHeader header, StateDiff diff) {
        if (!header.keepsOldContracts() || trace.doubtful().isEmpty()) {
            return trace.without(List.of());
        }
        Map<Address, BigInteger> replayed = BalanceReplay.run(
                header, transaction, trace, account -> diff.of(account).balanceBefore());
        return trace.without(trace.doubtful().stream()
                .filter(place -> {
                    Payment payment = trace.payments().get(place);
                    BigInteger kept = diff.of(payment.from())
                            .balanceAfter()
                            .subtract(replayed.getOrDefault(payment.from(), ZERO));
                    return kept.compareTo(payment.value()) >= 0;
                })
                .toList());
    }
}
