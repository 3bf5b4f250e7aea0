package tipfleet.serving.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.RpcHandler.Reply;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.run.Gap;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A chain from height 100 behind a {@link JsonRpc}. After block {@code h}, Alice has a balance of {@code h}. */
public final class RpcFixture {
    static final long FIRST = 100;
    static final Address ALICE = new Address(0, 0, 0xa11ce);
    static final Address BOB = new Address(0, 0, 0xb0b);
    public static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private final List<Block> chain = new ArrayList<>();
    private final long first;
    private Finality marks = Finality.NONE;

    /** How many transactions the requests so far have read. */
    final AtomicInteger reads = new AtomicInteger();

    /** Runs before each read of a block's member or of an account, with its height. */
    LongConsumer beforeRead = _ -> {};

    /** The heights whose topics are not indexed, if any. */
    Gap withoutTopics;

    RpcFixture() {
        this(FIRST);
    }

    RpcFixture(long first) {
        this.first = first;
    }

    static Hash blockHash(long height) {
        return new Hash(0xb, 0, 0, height);
    }

    static Hash transactionHash(long number) {
        return new Hash(0x7, 0, 0, number);
    }

    /** Alice pays Bob 1,500 for a fee of 21. */
    static Transaction payment(long number, String member) {
        return new Transaction(
                transactionHash(number),
                ALICE,
                BOB,
                Amount.of(1500),
                Amount.of(21),
                3,
                true,
                Bytes.EMPTY,
                bytes(member));
    }

    /** Here and in the other methods, JSON is written with single quotes. */
    public static JsonNode json(String text) {
        return JSON.readTree(text.replace('\'', '"'));
    }

    public static String request(String method, String params) {
        return "{'jsonrpc':'2.0','id':1,'method':'" + method + "','params':[" + params + "]}";
    }

    RpcFixture add(String member, List<Transaction> transactions) {
        long height = first + chain.size();
        List<Account> accounts = List.of(new Account(ALICE, Amount.of(height), chain.size()));
        Function<Bytes, Block> block = ethereum -> new Block(
                height,
                blockHash(height),
                blockHash(height - 1),
                2 * (FIRST + chain.size()),
                transactions,
                accounts,
                ethereum);
        chain.add(block.apply(BlockMember.store(
                bytes(member), transactions.stream().map(Transaction::ethereum).toList())));
        return this;
    }

    RpcFixture addEmpty(int count) {
        for (int i = 0; i < count; i++) {
            add("", List.of());
        }
        return this;
    }

    RpcFixture mark(Finality given) {
        marks = given;
        return this;
    }

    Reply post(byte[] body) {
        return post(body, "");
    }

    Reply post(byte[] body, String position) {
        // JSON-RPC reads only the marks from the tip; the block is the snapshot's.
        Tip tip = new Tip(1, null, 0, marks);
        return new JsonRpc()
                .answer(
                        Route.Rpc.UNPARSED,
                        body,
                        position,
                        new Admitted(tip, new MemorySnapshot(chain, reads, beforeRead, withoutTopics)));
    }

    Reply post(String body) {
        return post(bytes(body).array());
    }

    JsonNode reply(String body) {
        return JSON.readTree(post(body).body());
    }

    JsonNode result(String method, String params) {
        JsonNode reply = reply(request(method, params));
        if (!reply.has("result")) {
            throw new AssertionError("no result in " + reply);
        }
        return reply.get("result");
    }

    int errorCode(String method, String params) {
        JsonNode reply = reply(request(method, params));
        if (reply.has("result")) {
            throw new AssertionError("a result in " + reply);
        }
        return reply.at("/error/code").intValue();
    }

    public static Bytes bytes(String json) {
        return Bytes.wrap(json.replace('\'', '"').getBytes(UTF_8));
    }
}
