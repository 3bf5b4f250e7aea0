package tipfleet.ingest.reader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.ingest.blockcheck.CallTrace;
import tipfleet.ingest.blockcheck.CheckedBlock;
import tipfleet.ingest.blockcheck.CheckedTransaction;
import tipfleet.ingest.blockcheck.Echoes;
import tipfleet.ingest.blockcheck.StateDiff;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.reader.Tracers.Traced;
import tipfleet.protocol.ledger.Address;
import tools.jackson.databind.JsonNode;

/**
 * A block, and what the tracers say of each of its transactions.
 *
 * @param readings the ways to read its call traces, likeliest first. Where the prestate tracer has left out an account,
 *     {@link Echoes} may be misled, and the block's balances may still show that all or none were echoes
 */
record TracedBlock(CheckedBlock block, List<JsonNode> topCalls, List<StateDiff> diffs, List<List<CallTrace>> readings) {
    static TracedBlock of(Traced traced, Tracers tracers) throws InterruptedException {
        List<StateDiff> diffs = traced.diffs().stream().map(StateDiff::of).toList();
        CheckedBlock block = traced.block();
        block.takeDepositNonces(diffs);
        List<CheckedTransaction> transactions = block.transactions();
        List<CallTrace> first = calls(traced);
        List<Integer> unclear = IntStream.range(0, first.size())
                .filter(i -> Echoes.mayHideEachOther(first.get(i), block.header()))
                .boxed()
                .toList();
        List<CallTrace> asTraced = unclear.isEmpty() ? first : calls(tracers.withoutDoubts(traced, unclear));
        List<CallTrace> likeliest = IntStream.range(0, transactions.size())
                .mapToObj(i -> Echoes.removed(asTraced.get(i), transactions.get(i), block.header(), diffs.get(i)))
                .toList();
        List<CallTrace> noEchoes =
                asTraced.stream().map(trace -> trace.without(List.of())).toList();
        List<CallTrace> allEchoes =
                asTraced.stream().map(trace -> trace.without(trace.doubtful())).toList();
        return new TracedBlock(
                block,
                traced.topCalls(),
                diffs,
                Stream.of(likeliest, noEchoes, allEchoes).distinct().toList());
    }

    private static List<CallTrace> calls(Traced traced) {
        List<CheckedTransaction> transactions = traced.block().transactions();
        return IntStream.range(0, transactions.size())
                .mapToObj(
                        i -> CallTrace.of(transactions.get(i), traced.topCalls().get(i)))
                .toList();
    }

    /** No hash covers a deposit's nonce, so it must follow from the parent's state and the transactions before it. */
    void requireDepositNonces(ToLongFunction<Address> atParent) {
        Map<Address, Long> nonces = new HashMap<>();
        for (int i = 0; i < diffs.size(); i++) {
            CheckedTransaction transaction = block.transactions().get(i);
            if (transaction.isDeposit()
                    && transaction.nonce() != nonces.computeIfAbsent(transaction.from(), atParent::applyAsLong)) {
                throw new NodeException(
                        "the node's state and its trace give two nonces for the deposit " + transaction.hash());
            }
            nonces.put(transaction.from(), transaction.nonce() + 1);
            diffs.get(i).changes().forEach((account, change) -> nonces.put(account, change.nonceAfter()));
        }
    }
}
