package tipfleet.serving.rpc;

import java.util.function.BiConsumer;
import java.util.function.Function;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.query.AccountRead;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.ChainIdRead;
import tipfleet.serving.query.FullTransactionRead;
import tipfleet.serving.query.HeaderRead;
import tipfleet.serving.query.StateAsOf;
import tipfleet.serving.query.TipRead;
import tipfleet.serving.query.TransactionAtRead;
import tipfleet.serving.query.WholeBlockRead;
import tipfleet.storage.ethereum.JsonSpan;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/** The table of methods, which gives each its read and its renderer. */
final class Methods {
    /** The one method whose result is not a function of the tip. */
    static final String CLIENT_VERSION = "web3_clientVersion";

    private static final String RELEASE =
            "tipfleet/" + Methods.class.getPackage().getImplementationVersion();

    private Methods() {}

    /** Throws {@link RpcException} for an unknown method or a malformed argument. */
    static RpcQuery<?> parse(Request.Call call) {
        JsonNode params = call.params();
        return switch (call.method()) {
            case CLIENT_VERSION -> ofTip(params, (out, _) -> out.json.text(RELEASE));
            case "net_listening" -> ofTip(params, (out, _) -> out.json.raw("true"));
            // A replica that is behind refuses, so one that answers is never syncing.
            case "eth_syncing" -> ofTip(params, (out, _) -> out.json.raw("false"));
            case "eth_blockNumber" -> ofTip(params, (out, tip) -> out.json.quantity(tip.height()));
            case "eth_chainId" -> chainId(params, ResultWriter::chainId);
            case "net_version" -> chainId(params, ResultWriter::networkId);
            case "eth_getBalance" ->
                account(params, (out, found) -> out.json.quantity(found.state().balance()));
            case "eth_getTransactionCount" ->
                account(params, (out, found) -> out.json.quantity(found.state().nonce()));
            case "eth_getBlockByNumber" -> block(params, BlockParams::position);
            case "eth_getBlockByHash" -> block(params, BlockParams::hash);
            case "eth_getBlockTransactionCountByNumber" -> transactionCount(only(params, BlockParams::position));
            case "eth_getBlockTransactionCountByHash" -> transactionCount(only(params, BlockParams::hash));
            case "eth_getTransactionByBlockNumberAndIndex" -> transactionAt(params, BlockParams::position);
            case "eth_getTransactionByBlockHashAndIndex" -> transactionAt(params, BlockParams::hash);
            case "eth_getTransactionByHash" ->
                new RpcQuery<>(
                        FullTransactionRead.ofTransaction(only(params, Params::hash)), ResultWriter::transaction);
            case "eth_getTransactionReceipt" ->
                new RpcQuery<>(FullTransactionRead.ofReceipt(only(params, Params::hash)), ResultWriter::receipt);
            case "eth_getBlockReceipts" ->
                new RpcQuery<>(new WholeBlockRead(only(params, BlockParams::any)), ResultWriter::receipts);
            case "eth_getLogs" -> LogSearch.query(only(params, LogFilter::parse));
            // ethers falls back from filters to polling only on these very words.
            default ->
                throw new RpcException(
                        RpcException.Code.METHOD_NOT_FOUND,
                        "the method " + call.method() + " does not exist/is not available");
        };
    }

    /** The same, but a call for a block gives only its number and hash, and reads none of its file. */
    static RpcQuery<?> parseLookUp(Request.Call call) {
        RpcQuery<?> whole = parse(call);
        return whole.read() instanceof WholeBlockRead(BlockId block)
                ? new RpcQuery<>(new HeaderRead(block), ResultWriter::blockName)
                : whole;
    }

    private static <T> T only(JsonNode params, Function<JsonNode, T> parser) {
        return new Params(params, 1, 1).get(0, parser);
    }

    private static RpcQuery<?> ofTip(JsonNode params, BiConsumer<ResultWriter, BlockHeader> renderer) {
        Params.requireNone(params);
        return new RpcQuery<>(new TipRead(), renderer);
    }

    private static RpcQuery<?> chainId(JsonNode params, BiConsumer<ResultWriter, JsonSpan> renderer) {
        Params.requireNone(params);
        return new RpcQuery<>(new ChainIdRead(), renderer);
    }

    private static RpcQuery<?> account(JsonNode values, BiConsumer<ResultWriter, StateAsOf<Account>> renderer) {
        Params params = new Params(values, 1, 2);
        var read = new AccountRead(params.get(0, Params::address), params.get(1, BlockParams::any));
        return new RpcQuery<>(read, renderer, (out, why) -> {
            throw RpcException.notOnChain(RpcException.Code.NOT_FOUND, "header not found: that block", why, out.chain);
        });
    }

    private static RpcQuery<?> block(JsonNode values, Function<JsonNode, BlockId> parser) {
        Params params = new Params(values, 2, 2);
        var read = new WholeBlockRead(params.get(0, parser));
        return new RpcQuery<>(
                read,
                params.get(1, Params::flag) ? ResultWriter::blockWithTransactions : ResultWriter::blockWithHashes);
    }

    private static RpcQuery<?> transactionCount(BlockId block) {
        return new RpcQuery<>(new HeaderRead(block), (out, found) -> out.json.quantity(found.transactionCount()));
    }

    private static RpcQuery<?> transactionAt(JsonNode values, Function<JsonNode, BlockId> parser) {
        Params params = new Params(values, 2, 2);
        BlockId block = params.get(0, parser);
        long index = params.get(1, value -> Quantity.parseLong(Params.text(value)));
        return new RpcQuery<>(new TransactionAtRead(block, index), ResultWriter::transaction);
    }
}
