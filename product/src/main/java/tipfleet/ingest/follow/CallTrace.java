package tipfleet.ingest.follow;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import tipfleet.protocol.ledger.Address;
import tools.jackson.databind.JsonNode;

/**
 * What the contracts that one transaction ran did to balances, by the call tracer. A call that failed is left out with
 * all that it called, even if those succeeded.
 *
 * @param payments in the order they were made; the transaction's own value is not among them
 * @param involved every account that was called or created, and so could have paid or created another
 * @param selfDestructed the contracts that ran SELFDESTRUCT
 */
record CallTrace(
        boolean succeeded,
        List<Payment> payments,
        Set<Address> involved,
        Set<Address> created,
        Set<Address> selfDestructed) {

    record Payment(Address from, Address to, BigInteger value) {}

    /**
     * Since Cancun, an old contract that runs SELFDESTRUCT in its own favour changes nothing. The tracer of anvil then
     * reports the transaction's latest payment once more, as the SELFDESTRUCT. A true one may look just the same, so
     * only the balances can tell which reading is right.
     */
    enum Echoes {
        IGNORED,
        BELIEVED
    }

    static CallTrace of(CheckedTransaction transaction, JsonNode topCall, Echoes echoes) {
        boolean succeeded = transaction.status().orElse(!topCall.hasNonNull("error"));
        CallTrace trace =
                new CallTrace(succeeded, new ArrayList<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
        if (succeeded) {
            if (!ReplyFields.address(topCall, "from").equals(transaction.from())) {
                throw new NodeException("the node gave two senders for transaction " + transaction.hash());
            }
            trace.involved.add(transaction.target());
            if (transaction.creates()) {
                trace.created.add(transaction.target());
            }
            Payment own = new Payment(transaction.from(), transaction.target(), transaction.value());
            Predicate<Payment> isEcho = payment -> echoes == Echoes.IGNORED
                    && payment.equals(trace.payments.isEmpty() ? own : trace.payments.getLast());
            topCall.path("calls").forEach(call -> trace.add(call, isEcho));
        }
        return trace;
    }

    private void add(JsonNode call, Predicate<Payment> isEcho) {
        if (call.hasNonNull("error")) {
            return;
        }
        switch (ReplyFields.parse(call.path("type"), "call type", text -> text)) {
            case "CALL" -> pay(payment(call));
            case "CREATE", "CREATE2" -> {
                created.add(ReplyFields.address(call, "to"));
                pay(payment(call));
            }
            case "SELFDESTRUCT" -> {
                // With no payment to echo, it names no heir.
                if (call.hasNonNull("to") && !isEcho.test(payment(call))) {
                    selfDestructed.add(ReplyFields.address(call, "from"));
                    pay(payment(call));
                }
            }
            // These run other code as the caller, or change nothing. Their value is only what that code is told.
            case "DELEGATECALL", "CALLCODE", "STATICCALL" -> {}
            default -> throw new NodeException("the node traced a call of the unknown type " + call.path("type"));
        }
        call.path("calls").forEach(inner -> add(inner, isEcho));
    }

    private static Payment payment(JsonNode call) {
        return new Payment(
                ReplyFields.address(call, "from"),
                ReplyFields.address(call, "to"),
                ReplyFields.quantityOrZero(call, "value"));
    }

    private void pay(Payment payment) {
        involved.add(payment.from());
        involved.add(payment.to());
        if (payment.value().signum() > 0 && !payment.from().equals(payment.to())) {
            payments.add(payment);
        }
    }
}
