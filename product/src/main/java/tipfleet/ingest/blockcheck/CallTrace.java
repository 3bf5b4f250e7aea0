package tipfleet.ingest.blockcheck;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.protocol.ledger.Address;
import tools.jackson.databind.JsonNode;

/**
 * What the contracts that one transaction ran did to balances, by the call tracer. A call that failed is left out with
 * all that it called, even if those succeeded.
 *
 * @param payments in the order they were made; the transaction's own value is not among them
 * @param doubtful the places in {@code payments} of those that may be {@link Echoes}
 * @param involved every account that was called or created, and so could have paid or created another
 * @param selfDestructed the contracts that ran SELFDESTRUCT
 */
public record CallTrace(
        boolean succeeded,
        List<Payment> payments,
        List<Integer> doubtful,
        Set<Address> involved,
        Set<Address> created,
        Set<Address> selfDestructed) {

    record Payment(Address from, Address to, BigInteger value) {}

    public static CallTrace of(CheckedTransaction transaction, JsonNode topCall) {
        boolean succeeded = transaction.status().orElse(!topCall.hasNonNull("error"));
        CallTrace trace = new CallTrace(
                succeeded, new ArrayList<>(), new ArrayList<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
        if (succeeded) {
            if (!ReplyFields.address(topCall, "from").equals(transaction.from())) {
                throw new NodeException("the node gave two senders for transaction " + transaction.hash());
            }
            trace.involved.add(transaction.target());
            if (transaction.creates()) {
                if (topCall.hasNonNull("to")
                        && !ReplyFields.address(topCall, "to").equals(transaction.target())) {
                    throw new NodeException("the trace of transaction " + transaction.hash()
                            + " creates another contract than its sender and nonce give");
                }
                trace.created.add(transaction.target());
            }
            Payment own = new Payment(transaction.from(), transaction.target(), transaction.value());
            topCall.path("calls").forEach(call -> trace.add(call, transaction.target(), own));
        }
        return trace;
    }

    /** With its doubts settled: the payments at those places were not made, and the others were. */
    public CallTrace without(Collection<Integer> places) {
        List<Payment> made = IntStream.range(0, payments.size())
                .filter(place -> !places.contains(place))
                .mapToObj(payments::get)
                .toList();
        return new CallTrace(succeeded, made, List.of(), involved, created, selfDestructed);
    }

    /** @param running the account whose balance the calling code spends */
    private void add(JsonNode call, Address running, Payment own) {
        if (call.hasNonNull("error")) {
            return;
        }
        Address callee = switch (ReplyFields.parse(call.path("type"), "call type", text -> text)) {
            case "CALL" -> pay(payment(call));
            case "CREATE", "CREATE2" -> {
                created.add(ReplyFields.address(call, "to"));
                yield pay(payment(call));
            }
            case "SELFDESTRUCT" -> {
                // With no payment to echo, it names no heir.
                if (call.hasNonNull("to")) {
                    selfDestruct(payment(call), call.has("certain"), running, own);
                }
                yield running;
            }
            // These run other code as the caller, or change nothing. Their value is only what that code is told.
            case "DELEGATECALL", "CALLCODE", "STATICCALL" -> running;
            default -> throw new NodeException("the node traced a call of the unknown type " + call.path("type"));
        };
        call.path("calls").forEach(inner -> add(inner, callee, own));
    }

    private void selfDestruct(Payment payment, boolean certain, Address running, Payment own) {
        boolean repeats = !certain && payment.equals(payments.isEmpty() ? own : payments.getLast());
        if (repeats && !payment.from().equals(running)) {
            return;
        }
        int place = payments.size();
        selfDestructed.add(payment.from());
        pay(payment);
        if (repeats && payments.size() > place && !created.contains(running)) {
            doubtful.add(place);
        }
    }

    private static Payment payment(JsonNode call) {
        return new Payment(
                ReplyFields.address(call, "from"),
                ReplyFields.address(call, "to"),
                ReplyFields.quantityOrZero(call, "value"));
    }

    /** Returns the payee. */
    private Address pay(Payment payment) {
        involved.add(payment.from());
        involved.add(payment.to());
        if (payment.value().signum() > 0 && !payment.from().equals(payment.to())) {
            payments.add(payment);
        }
        return payment.to();
    }
}
