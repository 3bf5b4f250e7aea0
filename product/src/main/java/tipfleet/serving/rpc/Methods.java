package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.INVALID_INPUT;
import static tipfleet.serving.rpc.RpcException.Code.INVALID_PARAMS;
import static tipfleet.serving.rpc.RpcException.Code.METHOD_NOT_FOUND;
import static tipfleet.serving.rpc.RpcException.Code.UNAVAILABLE;

import java.math.BigInteger;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.rpc.BlockRef.ByHash;
import tipfleet.storage.ethereum.BlockExtras;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.ethereum.TransactionExtras;
import tipfleet.storage.store.StoredTransaction;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The methods, for the calls of one request. Each writes one JSON value, or throws {@link RpcException}. */
final class Methods {
    /** For a ledger whose blocks name no chain: the id that private chains use by convention. */
    private static final BigInteger PRIVATE_CHAIN_ID = BigInteger.valueOf(1337);

    static final int MAX_LOG_RANGE = 2_000;

    private final ChainView chain;

    Methods(ChainView chain) {
        this.chain = chain;
    }

    void call(String method, JsonNode params, JsonGenerator out) {
        switch (method) {
            case "eth_chainId" -> out.writeString(Quantity.format(chainId(params)));
            case "net_version" -> out.writeString(chainId(params).toString());
            case "eth_blockNumber" -> {
                Params.requireNone(params);
                out.writeString(Quantity.format(chain.tip().height()));
            }
            case "eth_getBalance" ->
                out.writeString(Quantity.format(account(params).balance().toBigInteger()));
            case "eth_getTransactionCount" ->
                out.writeString(Quantity.format(account(params).nonce()));
            case "eth_getBlockByNumber" -> block(params, BlockRef::position, out);
            case "eth_getBlockByHash" -> block(params, hash -> new ByHash(Params.hash(hash)), out);
            case "eth_getTransactionByHash" -> transaction(params, Shapes::transaction, out);
            case "eth_getTransactionReceipt" -> transaction(params, Shapes::receipt, out);
            case "eth_getBlockReceipts" -> blockReceipts(params, out);
            case "eth_getLogs" -> logs(new Params(params, 1, 1).get(0, LogFilter::parse), out);
            // ethers falls back from filters to polling only on these very words.
            default ->
                throw new RpcException(METHOD_NOT_FOUND, "the method " + method + " does not exist/is not available");
        }
    }

    private BigInteger chainId(JsonNode params) {
        Params.requireNone(params);
        JsonNode published = BlockExtras.read(chain.member(chain.tip())).chainId();
        try {
            return Params.isAbsent(published) ? PRIVATE_CHAIN_ID : Quantity.parse(Params.text(published));
        } catch (IllegalArgumentException e) {
            throw new RpcException(UNAVAILABLE, "the tip was published with a malformed chainId: " + e.getMessage());
        }
    }

    private Account account(JsonNode json) {
        Params params = new Params(json, 1, 2);
        return chain.account(params.get(0, Params::address), params.get(1, BlockRef::any));
    }

    private void block(JsonNode json, Function<JsonNode, BlockRef> parser, JsonGenerator out) {
        Params params = new Params(json, 2, 2);
        BlockRef ref = params.get(0, parser);
        boolean whole = params.get(1, Params::flag);
        BlockHeader block = chain.block(ref);
        if (block == null) {
            out.writeNull();
            return;
        }
        Bytes member = chain.member(block);
        out.writeStartObject();
        Shapes.headerFields(block, member, out);
        out.writeArrayPropertyStart("transactions");
        if (whole) {
            requireRoom(block);
            chain.forEachTransaction(block, stored -> Shapes.transaction(stored, extras(stored, member), out));
        } else {
            chain.forEachTransaction(
                    block, stored -> out.writeString(stored.transaction().hash().toString()));
        }
        out.writeEndArray().writeEndObject();
    }

    private void transaction(JsonNode params, Shape shape, JsonGenerator out) {
        StoredTransaction stored = chain.transaction(new Params(params, 1, 1).get(0, Params::hash));
        if (stored == null) {
            out.writeNull();
        } else if (stored.transaction().ethereum().isEmpty()) {
            shape.write(stored, TransactionExtras.NONE, out);
        } else {
            shape.write(stored, extras(stored, chain.member(stored.block())), out);
        }
    }

    private void blockReceipts(JsonNode params, JsonGenerator out) {
        BlockHeader block = chain.block(new Params(params, 1, 1).get(0, BlockRef::any));
        if (block == null) {
            out.writeNull();
            return;
        }
        requireRoom(block);
        Bytes member = chain.member(block);
        out.writeStartArray();
        chain.forEachTransaction(block, stored -> Shapes.receipt(stored, extras(stored, member), out));
        out.writeEndArray();
    }

    private void logs(LogFilter filter, JsonGenerator out) {
        out.writeStartArray();
        for (BlockHeader block : blocks(filter)) {
            Bytes member = chain.member(block);
            if (member.isEmpty() || !filter.mayMatch(LogsBloom.of(BlockExtras.read(member)))) {
                continue;
            }
            chain.forEachTransaction(block, stored -> {
                if (!filter.mayMatch(stored.transaction().ethereum())) {
                    return;
                }
                for (JsonNode log : extras(stored, member).logs()) {
                    if (filter.matches(log)) {
                        Shapes.log(stored, log, out);
                    }
                }
            });
        }
        out.writeEndArray();
    }

    private List<BlockHeader> blocks(LogFilter filter) {
        if (filter.blockHash() != null) {
            BlockHeader block = chain.block(new ByHash(filter.blockHash()));
            if (block == null) {
                throw new RpcException(INVALID_INPUT, "unknown block: that hash is not on the tip's chain");
            }
            return List.of(block);
        }
        long from = chain.height(filter.from());
        long to = chain.height(filter.to());
        if (Math.max(from, to) > chain.tip().height()) {
            throw new RpcException(INVALID_PARAMS, "block range extends beyond current head block");
        }
        if (from > to) {
            throw new RpcException(INVALID_PARAMS, "invalid block range params");
        }
        if (to - from >= MAX_LOG_RANGE) {
            throw new RpcException(INVALID_PARAMS, "block range too large: at most " + MAX_LOG_RANGE + " blocks");
        }
        chain.countScannedBlocks(to - from + 1);
        return LongStream.rangeClosed(from, to).mapToObj(chain::blockAt).toList();
    }

    /**
     * A transaction's member counts only if its block has one. That lets a search for logs pass over a plain block
     * without reading its transactions, and still agree with their receipts.
     */
    private static TransactionExtras extras(StoredTransaction stored, Bytes blockMember) {
        return blockMember.isEmpty()
                ? TransactionExtras.NONE
                : TransactionExtras.read(stored.transaction().ethereum());
    }

    /** Spares the work of writing megabytes that are sure to be taken back. */
    private static void requireRoom(BlockHeader block) {
        if (block.transactionCount() * (long) Shapes.LEAST_BYTES > Replies.MAX_RESULT_BYTES) {
            throw Replies.tooLarge();
        }
    }

    private interface Shape {
        void write(StoredTransaction stored, TransactionExtras extras, JsonGenerator out);
    }
}
