package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.Sample.A7;
import static tipfleet.serving.api.Sample.A8;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.B9;
import static tipfleet.serving.api.Sample.BOB;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.api.OpenApi;
import tipfleet.serving.api.Sample;
import tipfleet.serving.gateway.TestGateway;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;
import tipfleet.serving.http.Wire.Response;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Tokens' names and amounts, through a gateway whose node and contracts do as each test says. */
class TokensTest {
    private static final Address COIN = new Address(1, 0, 0);
    private static final Address SPENT = new Address(1, 0, 1);
    private static final Address ART = new Address(2, 0, 0);
    private static final Address ITEMS = new Address(3, 0, 0);
    private static final Block NINE = nine(2);

    private static final String TOKEN = "/v1/tokens/" + COIN;
    private static final String HOLDINGS = "/v1/accounts/" + ALICE + "/holdings";
    private static final String BALANCES = "/v1/accounts/" + ALICE + "/balances?asset=" + COIN;
    private static final String LIST = "/api?module=account&action=tokentx&startblock=7&address=" + ALICE;
    private static final String BALANCE =
            "/api?module=account&action=tokenbalance&contractaddress=" + COIN + "&address=" + ALICE;
    private static final String SUPPLY = "/api?module=stats&action=tokensupply&contractaddress=" + COIN;
    private static final List<String> ALL = List.of(TOKEN, HOLDINGS, BALANCES, LIST, BALANCE, SUPPLY);

    /** The block of each call. */
    private final List<String> calls = new CopyOnWriteArrayList<>();

    private volatile String nodeName = "Geth/v1.16";

    /** From a token and a call's input to what it returns. */
    private volatile BiFunction<Address, String, String> contracts = TokensTest::usual;

    private final ScriptedServer node = new ScriptedServer(this::reply);
    private final TestServer replica = new TestServer();
    private final Upstream upstream = new Upstream(node.url(), new UpstreamMethods(List.of()));
    private final TestGateway gateway;

    TokensTest() throws IOException {
        replica.gate.moveTo(A7, A8, NINE);
        gateway = TestGateway.inFrontOf(replica, upstream);
    }

    @AfterEach
    void stop() throws IOException {
        gateway.close();
        upstream.close();
        replica.close();
        node.close();
    }

    @Test
    void everyRouteGivesTheContractsValuesAtTheTipThatItNames() throws IOException {
        assertThat(data(TOKEN))
                .isEqualTo("{'address':'%s','name':'Coin','symbol':'CØIN','decimals':18,'supply':'1000'}", COIN);
        assertThat(data(BALANCES))
                .isEqualTo("{'items':[{'asset':'%s','balance':'7','symbol':'CØIN','decimals':18}]}", COIN);
        assertThat(get(BALANCE).at("/result")).isEqualTo("7");
        assertThat(get(SUPPLY + "&chainid=1337").at("/result")).isEqualTo("1000");
        assertThat(fields(LIST)).containsExactly("Coin", "CØIN", "18");
        assertThat(fields(LIST.replace("tokentx", "tokennfttx"))).containsExactly("Coin", "CØIN", "0");
        assertThat(fields(LIST.replace("tokentx", "token1155tx"))).containsExactly("Coin", "CØIN");
        OpenApi api = new OpenApi();
        for (String target : ALL) {
            assertThat(get(target).headers()).as(target).containsEntry("Ledger-Block", "9:" + NINE.hash());
            api.check("GET", target, get(target));
        }
        assertThat(calls).containsOnly(NINE.hash().toString());
    }

    @Test
    void holdingsHaveTheirKindsAndLeaveOutWhatIsSpent() throws IOException {
        JsonNode page = get(HOLDINGS + "?order=asc").json().path("data");

        assertThat(page.findValuesAsString("asset")).containsExactly(COIN.toString(), ART.toString(), ITEMS.toString());
        assertThat(page.findValuesAsString("kind")).containsExactly("token", "erc721", "erc1155");
        assertThat(page.findValues("balance")).map(JsonNode::toString).containsExactly("\"7\"", "\"7\"", "null");
        assertThat(get(HOLDINGS + "?before=9").json().at("/data/items")).isEmpty();
        assertThat(get(HOLDINGS + "?after=9").json().at("/data/items")).isEmpty();
    }

    @Test
    void pagesOfHoldingsHaveAtMostAHundredTokensAndMissNone() throws IOException {
        replica.gate.moveTo(A7, A8, nine(150));

        Response first = get(HOLDINGS + "?limit=1000");
        assertThat(calls).hasSizeLessThanOrEqualTo(300);
        Response second = get(HOLDINGS + "?limit=1000&cursor=" + first.at("/data/next"));

        List<String> assets = new ArrayList<>(first.json().findValuesAsString("asset"));
        assertThat(assets).hasSize(100);
        assets.addAll(second.json().findValuesAsString("asset"));
        assertThat(assets).hasSize(151).doesNotHaveDuplicates();
        assertThat(second.json().at("/data/next").isNull()).isTrue();
    }

    @Test
    void anAnswerNamesTheTipOfItsCallsThoughTheTipMovesMeanwhile() throws IOException {
        for (String target : ALL) {
            contracts = TokensTest::usual;
            replica.gate.moveTo(A7, A8, NINE);
            String undisturbed = get(target).body();
            contracts = (token, data) -> {
                synchronized (replica) {
                    replica.gate.moveTo(A7, A8, B9);
                }
                return usual(token, data);
            };

            Response response = get(target);

            assertThat(response.body()).isEqualTo(undisturbed);
            assertThat(response.headers()).containsEntry("Ledger-Block", "9:" + NINE.hash());
        }
    }

    @Test
    void callsRunAtTheBlockThatTheClientNames() throws IOException {
        for (String target : List.of(TOKEN + "?", HOLDINGS + "?", BALANCES + "&")) {
            Response response = get(target + "at=8:" + A8.hash());
            assertThat(response.at("/block/height") + " " + response.at("/data/asOf/height"))
                    .isEqualTo("9 8");
            assertThat(get(target + "at=9:" + B9.hash()).at("/error/code")).isEqualTo("block_abandoned");
        }
        assertThat(get(BALANCE + "&tag=0x8").at("/result")).isEqualTo("7");
        assertThat(get(BALANCE + "&tag=99").at("/message")).isEqualTo("NOTOK");
        assertThat(get(BALANCE + "&chainid=5").at("/message")).isEqualTo("NOTOK");
        assertThat(calls).containsOnly(A8.hash().toString());
    }

    static Stream<Arguments> names() {
        String markup = "\"},\\ <b>\n\0\u2028😀";
        return Stream.of(
                Arguments.of("0x", null),
                Arguments.of("0x1234", null),
                Arguments.of("0x4d4b52" + "00".repeat(29), "MKR"),
                Arguments.of(string(new byte[0]), ""),
                Arguments.of(string(markup.getBytes(UTF_8)), markup),
                Arguments.of(string(new byte[] {'a', (byte) 0xff, (byte) 0xc3}), "a\ufffd\ufffd"),
                Arguments.of("0x" + word(32) + "ff".repeat(32) + word(0), null),
                Arguments.of("0x" + "ff".repeat(96), null),
                Arguments.of(string(new byte[961]), null),
                Arguments.of(string(new byte[] {'a'}) + "00".repeat(65_536), "a"),
                Arguments.of(string(new byte[] {'a'}) + "00".repeat(1_040_000), null),
                Arguments.of(string(new byte[] {'a'}) + "00".repeat(1_500_000), null));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("names")
    void whateverAContractReturnsIsTextOrNothing(String returned, String name) throws IOException {
        contracts = (token, data) -> data.equals(selector("name()")) ? returned : usual(token, data);

        assertThat(json(TOKEN).at("/data/name").stringValue()).isEqualTo(name);
        assertThat(fields(LIST)).containsExactly(name == null ? "" : name, "CØIN", "18");
    }

    @Test
    void aStringIsNoNumberButAPaddedNumberIs() throws IOException {
        contracts = (_, _) -> string("18".getBytes(UTF_8));
        assertThat(data(BALANCES)).contains("'balance':null,'symbol':'18','decimals':null");

        for (int padding : List.of(0, 32, 64, 4064)) {
            contracts = (_, _) -> "0x" + word(32) + "00".repeat(padding);
            assertThat(data(BALANCES)).contains("'balance':'32'", "'decimals':32");
        }
    }

    @Test
    void aRowHasOnlyTheStartOfALongName() throws IOException {
        contracts = (_, _) -> string("😀".repeat(200).getBytes(UTF_8));

        assertThat(fields(LIST).getFirst()).isEqualTo("😀".repeat(128));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "execution reverted",
                "execution reverted: sold out",
                "invalid opcode: INVALID",
                "EVM error InvalidJump",
                "out of gas",
                "stack underflow (0 <=> 1)"
            })
    void aTokenThatFailsHasReturnedNothing(String failure) throws IOException {
        contracts = (_, _) -> {
            throw new RpcError(-32000, failure);
        };

        assertThat(data(TOKEN)).endsWith("'name':null,'symbol':null,'decimals':null,'supply':null}");
        assertThat(get(HOLDINGS).json().findValues("balance")).hasSize(4).allMatch(JsonNode::isNull);
        assertThat(fields(LIST)).containsExactly("", "", "");
        assertThat(get(BALANCE).at("/message")).isEqualTo("NOTOK");
        assertThat(get(TOKEN).headers()).containsKey("Ledger-Block");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "daily request limit reached",
                "see the instructions",
                "index out of bounds",
                "Out of funds: top up your plan",
                "not activated: confirm your key",
                "EVM error: database",
                "header for hash not found"
            })
    void aProvidersOwnErrorIsNoFailureOfTheToken(String error) throws IOException {
        contracts = (_, _) -> {
            throw new RpcError(-32003, error);
        };

        assertAllRefused();
    }

    @Test
    void aNodeThatIsDownOrGivesNoHexCausesARefusal() throws IOException {
        for (String result : List.of("", "0x1", "none")) {
            contracts = (_, _) -> result;
            assertAllRefused();
        }
        node.status = () -> 502;
        assertAllRefused();
    }

    @Test
    void valuesFromAnvilNameNoBlock() throws IOException {
        nodeName = "anvil/v1.7.1";

        for (String target : ALL) {
            Response response = get(target);
            assertThat(response.status()).isEqualTo(200);
            assertThat(response.headers()).doesNotContainKeys("Ledger-Block", "ETag");
            assertThat(response.json().has("block")).isFalse();
        }
    }

    @Test
    void aServerWithNoNodeStillListsTransfersAndRefusesTheRest() throws IOException {
        for (String target : ALL) {
            assertThat(replica.get(target).body()).contains(target.equals(LIST) ? "\"tokenName\":\"\"" : "no_upstream");
        }
    }

    @Test
    void aListOfTooManyTokensSaysWhatToAskAndCallsNone() throws IOException {
        replica.gate.moveTo(A7, A8, nine(1001));

        assertThat(get(LIST).at("/result")).contains("smaller result dataset", "offset=1000");
        assertThat(calls).isEmpty();
    }

    @Test
    void eachCallIsMadeOnceAndCountsTowardTheQuota() throws IOException {
        gateway.quotas.set(Map.of("alice", 1000L));
        try (Wire proxy = new Wire(gateway.port(), TestGateway.PROXY)) {
            assertThat(proxy.get(TOKEN, "X-Forwarded-For: alice").headers())
                    .containsEntry("Ledger-Cost", "" + (1 + 4 * 15));
            assertThat(proxy.get(LIST, "X-Forwarded-For: alice").headers())
                    .containsEntry("Ledger-Cost", "" + (16 + 6 * 15));
        }
        assertThat(calls).hasSize(4 + 6);
    }

    @Test
    void requestsThatTheNodeFailsUseNoQuotaForCallsThatWereNeverMade() throws IOException {
        replica.gate.moveTo(A7, A8, nine(500));
        node.status = () -> 502;
        String call = "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_gasPrice\"}";
        String batch = "[" + (call + ",").repeat(299) + call + "]";
        gateway.quotas.set(Map.of("127.0.0.1", 100L));

        assertThat(get(LIST).body()).contains("upstream");
        assertThat(get(HOLDINGS + "?limit=100").body()).contains("upstream");
        assertThat(gateway.send(Wire.request("POST", "/rpc", "Content-Length: " + batch.length()) + batch)
                        .body())
                .contains("upstream");

        assertThat(get("/v1/tip").status()).isEqualTo(200);
    }

    @Test
    void listsThatAreSentTogetherCannotAllOverdrawTheQuota() throws IOException {
        replica.gate.moveTo(A7, A8, nine(100));
        gateway.quotas.set(Map.of("127.0.0.1", 10L));
        gateway.holdingPolls = true;
        long before = gateway.gateway.requests();
        try (Wire one = new Wire(gateway.port());
                Wire other = new Wire(gateway.port())) {
            one.send(Wire.request("GET", LIST));
            other.send(Wire.request("GET", LIST));
            TestServer.eventually().until(() -> gateway.gateway.requests() >= before + 2);
            gateway.holdingPolls = false;

            assertThat(List.of(one.read().status(), other.read().status())).containsExactlyInAnyOrder(200, 429);
        }
        assertThat(calls).hasSize(300);
    }

    @Test
    void aStateThatTheNodeHasPrunedIsAnErrorButItsOutageIsARefusal() throws IOException {
        List<Block> chain = new ArrayList<>(List.of(A7, A8, NINE));
        for (int height = 10; height < 140; height++) {
            chain.add(new Block(
                    height,
                    Hash.parse("0x" + word(height)),
                    chain.getLast().hash(),
                    0,
                    List.of(),
                    List.of(),
                    Bytes.wrap("{}".getBytes(UTF_8))));
        }
        replica.gate.moveTo(chain.toArray(Block[]::new));
        node.script = (method, params) -> {
            if (params.toString().contains("blockHash")) {
                throw new RpcError(-32000, "historical state is not available");
            }
            return reply(method, params);
        };

        Response old = get(BALANCE + "&tag=8");
        assertThat(old.status()).isEqualTo(200);
        assertThat(old.at("/result")).contains("newer tag");
        assertThat(old.headers()).doesNotContainKey("Ledger-Block");
        assertThat(get(BALANCE + "&tag=138").status()).isEqualTo(429);

        node.script = (_, _) -> {
            throw new RpcError(-32000, "daily request limit reached");
        };
        assertThat(get(BALANCE + "&tag=8").status()).isEqualTo(429);
    }

    private void assertAllRefused() throws IOException {
        for (String target : ALL) {
            Response response = get(target);
            assertThat(response.status()).as(target).isEqualTo(target.startsWith("/api") ? 429 : 503);
            assertThat(response.body()).contains("upstream");
        }
    }

    private Response get(String target) throws IOException {
        return gateway.send(Wire.request("GET", target));
    }

    /** A response's body has a character for each byte. */
    private JsonNode json(String target) throws IOException {
        return Mappers.JSON.readTree(get(target).body().getBytes(ISO_8859_1));
    }

    private String data(String target) throws IOException {
        return json(target).path("data").toString().replace('"', '\'');
    }

    /** Those of the list's first row. */
    private List<String> fields(String list) throws IOException {
        JsonNode row = json(list).at("/result/0");
        return Stream.of("tokenName", "tokenSymbol", "tokenDecimal")
                .filter(row::has)
                .map(name -> row.get(name).stringValue())
                .toList();
    }

    private JsonNode reply(String method, JsonNode params) {
        if (!method.equals("eth_call")) {
            return StringNode.valueOf(method.equals("web3_clientVersion") ? nodeName : "0x0");
        }
        calls.add(params.at("/1/blockHash").stringValue(""));
        return StringNode.valueOf(contracts.apply(
                Address.parse(params.at("/0/to").stringValue()),
                params.at("/0/data").stringValue("")));
    }

    private static String usual(Address token, String data) {
        return Map.of(
                        selector("name()"),
                        string("Coin".getBytes(UTF_8)),
                        selector("symbol()"),
                        string("CØIN".getBytes(UTF_8)),
                        selector("decimals()"),
                        "0x" + word(18),
                        selector("totalSupply()"),
                        "0x" + word(1000),
                        selector("balanceOf(address)") + topic(ALICE).substring(2),
                        "0x" + word(token.equals(SPENT) ? 0 : 7))
                .getOrDefault(data, "0x");
    }

    /** A block that gives Alice so many plain tokens, each twice, and an NFT of each standard. */
    private static Block nine(int tokens) {
        String log = "{'address':'%s','topics':['%s','%s','%s','%s'],'data':'0x%s'}";
        String logs = log.formatted(
                        ART, hashOf("Transfer(address,address,uint256)"), topic(BOB), topic(ALICE), "0x" + word(1), "")
                + ","
                + log.formatted(
                        ITEMS,
                        hashOf("TransferSingle(address,address,address,uint256,uint256)"),
                        topic(BOB),
                        topic(BOB),
                        topic(ALICE),
                        word(1) + word(5));
        Transaction gift = new Transaction(
                Sample.hash(0x10),
                BOB,
                ALICE,
                Amount.ZERO,
                Amount.ZERO,
                0,
                true,
                Bytes.EMPTY,
                Bytes.wrap(("{'logs':[" + logs + "]}").replace('\'', '"').getBytes(UTF_8)),
                IntStream.range(0, 2 * tokens)
                        .mapToObj(i -> new Transfer(new Address(1, 0, i / 2), BOB, ALICE, Amount.of(1)))
                        .toList());
        return new Block(
                9, Sample.hash(tokens % 100), A8.hash(), 0, List.of(gift), List.of(), Bytes.wrap("{}".getBytes(UTF_8)));
    }

    private static String hashOf(String signature) {
        return "0x" + HexFormat.of().formatHex(Keccak.hash(signature.getBytes(UTF_8)));
    }

    private static String selector(String signature) {
        return hashOf(signature).substring(0, 10);
    }

    private static String topic(Address address) {
        return "0x" + "00".repeat(12) + address.toString().substring(2);
    }

    static String word(long number) {
        return "%064x".formatted(number);
    }

    static String string(byte[] text) {
        return "0x" + word(32) + word(text.length) + HexFormat.of().formatHex(text) + "00".repeat(-text.length & 31);
    }
}
