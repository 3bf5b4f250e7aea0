package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.METHOD_NOT_FOUND;
import static tipfleet.serving.rpc.RpcException.Code.UNAVAILABLE;

import java.math.BigInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.api.JsonOut;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.storage.ethereum.TransactionMember;
import tipfleet.storage.store.StoredTransaction;
import tools.jackson.databind.JsonNode;

/** The methods, for the calls of one request. Each writes one JSON value, or throws {@link RpcException}. */
final class Methods {
    /** For a ledger whose blocks name no chain: the id that private chains use by convention. */
    private static final BigInteger PRIVATE_CHAIN_ID = BigInteger.valueOf(1337);

    private static final String CLIENT_VERSION =
            "tipfleet/" + Methods.class.getPackage().getImplementationVersion();

    private static final int HASH_BYTES = "\"0x\",".length() + 2 * Hash.BYTES;

    private final ChainView chain;
    private final ResultBuffer results;
    private final JsonOut json;
    private final BlockScan scan;
    private final RpcObjects objects;

    /** Whether the request has only one call. */
    private final boolean alone;

    Methods(ChainView chain, ResultBuffer results, BlockScan scan, boolean alone) {
        this.scan = scan;
        this.chain = chain;
        this.results = results;
        this.json = results.json;
        this.objects = new RpcObjects(results);
        this.alone = alone;
    }

    void call(String method, JsonNode params) {
        switch (method) {
            case "web3_clientVersion" -> withoutParams(params).text(CLIENT_VERSION);
            case "net_listening" -> withoutParams(params).raw("true");
            // A replica that is behind refuses, so one that answers is never syncing.
            case "eth_syncing" -> withoutParams(params).raw("false");
            case "eth_chainId" -> withoutParams(params).text(Quantity.format(chainId()));
            case "net_version" -> withoutParams(params).text(chainId().toString());
            case "eth_blockNumber" -> withoutParams(params).quantity(chain.tip().height());
            case "eth_getBalance" -> json.quantity(account(params).balance());
            case "eth_getTransactionCount" -> json.quantity(account(params).nonce());
            case "eth_getBlockByNumber" -> block(params, BlockRef::position);
            case "eth_getBlockByHash" -> block(params, BlockRef::hash);
            case "eth_getBlockTransactionCountByNumber" -> transactionCount(params, BlockRef::position);
            case "eth_getBlockTransactionCountByHash" -> transactionCount(params, BlockRef::hash);
            case "eth_getTransactionByBlockNumberAndIndex" -> transactionAt(params, BlockRef::position);
            case "eth_getTransactionByBlockHashAndIndex" -> transactionAt(params, BlockRef::hash);
            case "eth_getTransactionByHash" -> one(byHash(params), objects::transaction);
            case "eth_getTransactionReceipt" -> one(byHash(params), objects::receipt);
            case "eth_getBlockReceipts" -> blockReceipts(params);
            case "eth_getLogs" ->
                new LogSearch(new Params(params, 1, 1).get(0, LogFilter::parse), chain, results, scan).run();
            // ethers falls back from filters to polling only on these very words.
            default ->
                throw new RpcException(METHOD_NOT_FOUND, "the method " + method + " does not exist/is not available");
        }
    }

    private JsonOut withoutParams(JsonNode params) {
        Params.requireNone(params);
        return json;
    }

    private BigInteger chainId() {
        JsonSpan published = chain.member(chain.tip()).chainId();
        try {
            return published.isMissingOrNull() ? PRIVATE_CHAIN_ID : Quantity.parse(String.valueOf(published.text()));
        } catch (IllegalArgumentException e) {
            throw new RpcException(UNAVAILABLE, "the tip was published with a malformed chainId: " + e.getMessage());
        }
    }

    private Account account(JsonNode values) {
        Params params = new Params(values, 1, 2);
        return chain.account(params.get(0, Params::address), params.get(1, BlockRef::any));
    }

    private void block(JsonNode values, Function<JsonNode, BlockRef> parser) {
        Params params = new Params(values, 2, 2);
        BlockRef ref = params.get(0, parser);
        boolean whole = params.get(1, Params::flag);
        orNull(chain.block(ref), block -> {
            BlockMember member = chain.member(block);
            objects.openHeader(block, member);
            json.raw(",\"transactions\":");
            if (whole) {
                all(block, member, objects::transaction);
            } else {
                list(block, HASH_BYTES, stored -> json.hex(stored.transaction().hash()));
            }
            json.raw("}");
        });
    }

    private void transactionCount(JsonNode params, Function<JsonNode, BlockRef> parser) {
        orNull(chain.block(new Params(params, 1, 1).get(0, parser)), block -> json.quantity(block.transactionCount()));
    }

    private void transactionAt(JsonNode values, Function<JsonNode, BlockRef> parser) {
        Params params = new Params(values, 2, 2);
        BlockRef ref = params.get(0, parser);
        long index = params.get(1, value -> Quantity.parseLong(Params.text(value)));
        orNull(chain.block(ref), block -> one(chain.transaction(block, index), objects::transaction));
    }

    private @Nullable StoredTransaction byHash(JsonNode params) {
        return chain.transaction(new Params(params, 1, 1).get(0, Params::hash));
    }

    private void blockReceipts(JsonNode params) {
        orNull(
                chain.block(new Params(params, 1, 1).get(0, BlockRef::any)),
                block -> all(block, chain.member(block), objects::receipt));
    }

    private void one(@Nullable StoredTransaction found, BiConsumer<StoredTransaction, TransactionMember> writer) {
        if (alone) {
            results.allowOneLargeTransaction();
        }
        orNull(
                found,
                stored -> writer.accept(
                        stored,
                        stored.transaction().ethereum().isEmpty()
                                ? TransactionMember.NONE
                                : member(stored, chain.member(stored.block()))));
    }

    private void all(BlockHeader block, BlockMember member, BiConsumer<StoredTransaction, TransactionMember> writer) {
        list(block, RpcObjects.LEAST_BYTES, stored -> writer.accept(stored, member(stored, member)));
    }

    private void list(BlockHeader block, int leastBytes, Consumer<StoredTransaction> item) {
        json.raw("[");
        scan.run(block, BlockMember.ALL_SLICES, leastBytes, stored -> {
            json.separate();
            item.accept(stored);
        });
        json.raw("]");
    }

    private <T> void orNull(@Nullable T value, Consumer<T> writer) {
        if (value == null) {
            json.raw("null");
        } else {
            writer.accept(value);
        }
    }

    /**
     * A transaction's member counts only if its block has one. That lets a search for logs pass over a plain block
     * without reading its transactions, and still agree with their receipts.
     */
    private static TransactionMember member(StoredTransaction stored, BlockMember block) {
        return block.isAbsent()
                ? TransactionMember.NONE
                : TransactionMember.of(stored.transaction().ethereum());
    }
}
