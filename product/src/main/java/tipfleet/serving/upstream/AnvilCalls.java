package tipfleet.serving.upstream;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.upstream.NodeCalls.CallOutcome;
import tipfleet.storage.ethereum.Keccak;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/**
 * Checks that anvil answered a pinned call from the block that it named. It answers for its head from its live state,
 * which mining turns into the next block's a moment before the head moves, and which {@code anvil_setBalance} and its
 * like edit. A proof begins with the root of the state that it was read from. So if a proof that is taken after the
 * call has the header's root, and the head has still not moved, the call saw that state too. The same goes for what a call
 * sees of its block, which {@code anvil_setCoinbase} and {@code evm_revert} change.
 */
final class AnvilCalls {
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long LAST_PAUSE_MILLIS = 80;

    /** The opcodes that give a header's fields. */
    private static final Map<String, String> OPCODES =
            Map.of("miner", "41", "timestamp", "42", "gasLimit", "45", "baseFeePerGas", "48");

    /** Gives a call's result, or throws {@link RefusalException}. */
    interface Results {
        JsonNode of(RpcCall call) throws InterruptedException;
    }

    interface PinnedCall {
        CallOutcome run() throws InterruptedException;
    }

    private final Results node;
    private final BlockName block;

    AnvilCalls(Results node, BlockName block) {
        this.node = node;
        this.block = block;
    }

    /** The outcome names no block if the block's state has been edited, or may have been: anvil's genesis has no true root. */
    CallOutcome checked(CallOutcome first, PinnedCall again) throws InterruptedException {
        CallOutcome outcome = first;
        boolean belowHead = false;
        for (long pauseMillis = FIRST_PAUSE_MILLIS; outcome.ofTip(); pauseMillis *= 2) {
            boolean asMined = isAsMined();
            // Below the head, anvil answers from a copy that no longer changes.
            boolean overtaken = !belowHead && headHeight() > block.height();
            if (!overtaken && (asMined || belowHead || pauseMillis > LAST_PAUSE_MILLIS)) {
                return new CallOutcome(outcome.member(), outcome.value(), asMined);
            }
            belowHead = overtaken;
            Thread.sleep(overtaken ? 0 : pauseMillis);
            outcome = again.run();
        }
        return outcome;
    }

    private boolean isAsMined() throws InterruptedException {
        String hash = block.hash().toString();
        JsonNode proof = node.of(
                RpcCall.of("eth_getProof", new Address(0, 0, 0).toString(), List.of(), Map.of("blockHash", hash)));
        String root =
                Hex.format(Keccak.hash(Hex.parse(proof.at("/accountProof/0").stringValue("0x"))));
        JsonNode header = node.of(RpcCall.of("eth_getBlockByHash", hash, false));
        return root.equals(header.path("stateRoot").stringValue("")) && callsSee(header);
    }

    /** Runs a constructor that returns those fields, a word each. */
    private boolean callsSee(JsonNode header) throws InterruptedException {
        List<String> fields =
                OPCODES.keySet().stream().filter(header::hasNonNull).sorted().toList();
        if (fields.isEmpty()) {
            return true;
        }
        StringBuilder code = new StringBuilder("0x");
        StringBuilder words = new StringBuilder("0x");
        for (String field : fields) {
            // Each MSTORE is at MSIZE, so it appends.
            code.append(OPCODES.get(field)).append("5952");
            words.append("%064x"
                    .formatted(new BigInteger(header.path(field).stringValue().substring(2), 16)));
        }
        Map<String, String> call = Map.of("data", code + "596000f3", "gas", "0x30000");
        return node.of(RpcCall.of(
                        "eth_call", call, Map.of("blockHash", block.hash().toString())))
                .stringValue("")
                .contentEquals(words);
    }

    private long headHeight() throws InterruptedException {
        return Quantity.parseLong(node.of(RpcCall.of("eth_blockNumber")).stringValue(""));
    }
}
