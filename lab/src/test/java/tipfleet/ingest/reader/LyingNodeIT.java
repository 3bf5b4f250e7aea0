package tipfleet.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;
import static tipfleet.ingest.nodeclient.ScriptedServer.json;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.follow.Anvil;
import tipfleet.ingest.follow.Evm;
import tipfleet.ingest.nodeclient.NodeBusyException;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.reader.StartState.FirstPart;
import tipfleet.lab.fleet.Child;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.storage.ethereum.Quantity;
import tipfleet.testing.KnownIssue;
import tools.jackson.databind.JsonNode;

/** Blocks that anvil mined, read through a proxy that has the faults of real nodes. */
@Tag("tools")
class LyingNodeIT {
    private static final Address PAYEE = new Address(0, 0, 0xabcd);
    private static final Address L1_FEE_VAULT = Address.parse("0x420000000000000000000000000000000000001a");

    private static final long PUBLIC_CHAIN = 560_048;

    private static final Address ONE = new Address(0, 0, 0xc1);
    private static final Address OTHER = new Address(0, 0, 0xc2);

    /** Each pays a wei and runs SELFDESTRUCT: the first in its own favour, and the second with one more wei to leave. */
    private static final Address SELFISH = new Address(0, 0, 0xc3);

    private static final Address GENEROUS = new Address(0, 0, 0xc4);

    /** It signed {@link #AUTHORIZATION}, with the private key 0x0707...07. */
    private static final Address AUTHORITY = Address.parse("0x4a62316623ad457F02cDC5D997deD67a383EC569");

    private static final JsonNode AUTHORIZATION = json("""
        {'chainId':'0x0','address':'0x00000000000000000000000000000000000000cc','nonce':'0x0','yParity':'0x0',
         'r':'0x1807225814086a8f51ae3ff8058e1ca91fcc7616d390e512721788472347b69',
         's':'0x3806bdab1e1bad0d90288d34357063ddf9091d1607a040e2c95e999038970754'}
        """);

    @TempDir
    private Path folder;

    @AutoClose
    private Anvil anvil;

    @AutoClose
    private ScriptedServer proxy;

    @AutoClose
    private NodeClient client;

    private ChainRules rules = ChainRules.ETHEREUM;

    /** So that no proof backs up the other checks. */
    private StateCheck stateCheck = StateCheck.NONE;

    @Test
    void aReceiptThatLostItsLogsGivesNoBlock() throws Exception {
        start();
        anvil.create(Evm.logTransfer(PAYEE, 5));
        anvil.mine();
        change("eth_getBlockReceipts", receipts -> receipts.get(0).asObject().putArray("logs"));

        assertThatThrownBy(this::readHead).hasMessageContaining("receipts or logs");
    }

    @Test
    void noSingleWrongValueOrMissingItemInAnyReplyIsBelieved() throws Exception {
        start();
        anvil.create(Evm.pay(PAYEE) + Evm.logTransfer(PAYEE, 5));
        anvil.send(Map.of("to", PAYEE.toString(), "value", "0x3", "gasPrice", "0x77359400"));
        delegate();
        anvil.mine();
        Map<List<Object>, JsonNode> replies = new LinkedHashMap<>();
        BiFunction<String, JsonNode, JsonNode> honest = remember(replies);
        Block truth = readHead();

        Map<Address, Account> state = anvil.state(truth.hash());
        int refused = 0;
        for (var reply : new LinkedHashMap<>(replies).entrySet()) {
            for (JsonNode lie : lies(reply.getValue())) {
                AtomicBoolean told = new AtomicBoolean();
                proxy.script =
                        (method, params) -> reply.getKey().equals(List.of(method, params)) && !told.getAndSet(true)
                                ? lie
                                : honest.apply(method, params);
                try {
                    Block block = read(truth.hash());
                    assertThat(block.transactions()).as("%s", lie).isEqualTo(truth.transactions());
                    assertThat(block.ethereum()).as("%s", lie).isEqualTo(truth.ethereum());
                    assertThat(block.header()).as("%s", lie).isEqualTo(truth.header());
                    assertThat(block.accounts())
                            .as("%s: %s", reply.getKey(), lie)
                            .containsAll(truth.accounts());
                    assertThat(state.values()).as("%s", lie).containsAll(block.accounts());
                } catch (NodeException e) {
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThan(100);
    }

    @Test
    void accountsThatThePrestateTracerLeavesOutAreFoundElsewhere() throws Exception {
        start();
        anvil.create(Evm.pay(PAYEE));
        anvil.create(Evm.CREATE_CHILD);
        anvil.create(Evm.selfDestruct(new Address(0, 0, 0xdead)));
        delegate();
        anvil.mine();
        Block truth = readHead();
        change("prestateTracer", LyingNodeIT::keepOnlyTheSender);

        assertThat(readHead()).isEqualTo(truth);
        assertThat(truth.accounts())
                .contains(new Account(PAYEE, Amount.of(Anvil.VALUE), 0), new Account(AUTHORITY, Amount.ZERO, 1));
    }

    @Test
    void anAuthorizationThatIsNotUsedCostsOneMoreQuestion() throws Exception {
        start();
        anvil.call("anvil_setCode", AUTHORITY.toString(), "0x00");
        anvil.mine();
        delegate();
        anvil.mine();
        AtomicInteger questions = new AtomicInteger();
        proxy.script = (method, params) -> {
            if (method.equals("eth_getTransactionCount")
                    && params.get(0).stringValue().equals(AUTHORITY.toString())) {
                questions.incrementAndGet();
            }
            return anvil.answer(method, params);
        };

        assertThat(readHead().accounts()).map(Account::address).doesNotContain(AUTHORITY);
        assertThat(questions).as("before the block, after it, and once more").hasValue(3);
    }

    @Test
    void theSignerOfAnAuthorizationThatIsNotUsedMayBeFundedAfterTheBlock() throws Exception {
        start();
        stateCheck = StateCheck.ANVIL;
        anvil.call("anvil_setCode", AUTHORITY.toString(), "0x00");
        anvil.mine();
        delegate();
        anvil.mine();
        Block asMined = readHead();

        anvil.call("anvil_setBalance", AUTHORITY.toString(), "0x9");

        assertThat(readHead()).isEqualTo(asMined);
    }

    /** Anvil builds its whole trie for each. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anvilIsAskedForFewerProofsThanABlockHasPayees(boolean trustTraces) throws Exception {
        start();
        stateCheck = StateCheck.of(31_337, true, trustTraces);
        anvil.mine();
        for (int i = 0; i < 5; i++) {
            anvil.send(Map.of("to", new Address(0, 3, i).toString(), "value", "0x1"));
        }
        anvil.mine();
        anvil.mine();
        AtomicInteger proofs = new AtomicInteger();
        change("eth_getProof", _ -> proofs.incrementAndGet());

        readHead();

        int asked = proofs.get();
        anvil.call("anvil_setBalance", ONE.toString(), "0x9");
        anvil.mine();
        assertThat(readHead().accounts()).contains(new Account(ONE, Amount.of(9), 0));
        if (trustTraces) {
            assertThat(asked).isLessThan(5);
        } else {
            KnownIssue.shows(() -> assertThat(asked).isLessThan(5));
        }
    }

    @Test
    void aPaymentThatBothTracersLoseIsNoticed() throws Exception {
        start();
        anvil.create(Evm.pay(PAYEE));
        anvil.mine();
        change("debug_traceBlockByHash", traces -> {
            traces.findParents("calls").forEach(call -> call.asObject().remove("calls"));
            traces.findParents(PAYEE.toString())
                    .forEach(state -> state.asObject().remove(PAYEE.toString()));
        });

        assertThatThrownBy(this::readHead).hasMessageContaining("does not explain the balances");
    }

    @ParameterizedTest
    @ValueSource(strings = {"berlin", "london", "shanghai", "cancun", "osaka"})
    void everyBlockOfAnHonestNodeIsExplained(String hardfork) throws Exception {
        start("--hardfork", hardfork);
        anvil.payByGasPrice = hardfork.equals("berlin");
        Random random = new Random(3);
        for (int i = 0; i < 15; i++) {
            anvil.mine(1, random);
            assertNodeAgrees(readHead());
            // Anvil's genesis has no true root.
            stateCheck = StateCheck.PROOFS;
        }
        stateCheck = StateCheck.NONE;
        // Ether is burnt when a contract leaves it to itself, but since Cancun only if the contract is new.
        anvil.create(Evm.DESTROY_SELF);
        anvil.call("anvil_setCode", PAYEE.toString(), "0x" + Evm.DESTROY_SELF);
        anvil.send(Map.of("to", PAYEE.toString(), "value", "0x5"));
        anvil.call("anvil_setBalance", AUTHORITY.toString(), "0xffffffffffffffff");
        anvil.call("anvil_impersonateAccount", AUTHORITY.toString());
        anvil.send(Map.of("from", AUTHORITY.toString(), "to", AUTHORITY.toString(), "accessList", List.of()));
        anvil.mine();

        assertNodeAgrees(readHead());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSelfDestructThatRepeatsAPaymentCountsOnlyIfItHappened(boolean happened) throws Exception {
        start();
        Address contract = new Address(0, 0, 0xc0de);
        String code = Evm.pay(PAYEE) + (happened ? Evm.selfDestruct(PAYEE) : Evm.DESTROY_SELF);
        anvil.call("anvil_setCode", contract.toString(), "0x" + code);
        anvil.call("anvil_setBalance", contract.toString(), "0x5");
        anvil.mine();
        anvil.send(Map.of("to", contract.toString(), "value", "0x5"));
        anvil.mine();

        Block block = readHead();

        assertThat(block.transactions().getFirst().transfers()).hasSize(happened ? 2 : 1);
        assertNodeAgrees(block);
    }

    @Test
    void trueSelfDestructsThatCancelOutInABlockAndAnEchoBesideThemAreToldApart() throws Exception {
        startWithDestructors();
        install(ONE, Evm.RETURN_IF_PAID + Evm.payOneWei(OTHER) + Evm.selfDestruct(OTHER), 2);
        install(OTHER, Evm.RETURN_IF_PAID + Evm.payOneWei(ONE) + Evm.selfDestruct(ONE), 0);
        anvil.mine();

        for (List<Address> called : List.of(List.of(ONE, OTHER), List.of(ONE, SELFISH, OTHER))) {
            called.forEach(contract -> anvil.send(Map.of("to", contract.toString())));
            anvil.mine();

            assertThat(readHead().transactions())
                    .allSatisfy(transaction ->
                            assertThat(transaction.transfers()).hasSize(SELFISH.equals(transaction.to()) ? 1 : 2));
        }
    }

    @Test
    void echoesThatCancelOutInOneTransactionAreNoTransfers() throws Exception {
        mineEchoesThatCancelOut();

        assertThat(readHead().transactions().getFirst().transfers()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutScriptsTheStepsTellWhetherSelfDestructsThatCancelOutHappened(boolean happened) throws Exception {
        start("--steps-tracing");
        Address failing = new Address(0, 0, 0xfa);
        Address undone = new Address(0, 0, 0xfb);
        install(
                ONE,
                Evm.RETURN_IF_PAID + Evm.payOneWei(OTHER) + (happened ? Evm.selfDestruct(OTHER) : Evm.DESTROY_SELF),
                2);
        install(
                OTHER,
                Evm.RETURN_IF_PAID + Evm.payOneWei(ONE) + (happened ? Evm.selfDestruct(ONE) : Evm.DESTROY_SELF),
                0);
        install(SELFISH, Evm.DESTROY_SELF, 1);
        install(GENEROUS, Evm.selfDestruct(PAYEE), 1);
        install(undone, Evm.call(GENEROUS) + Evm.REVERT, 0);
        // With an empty stack.
        install(failing, "ff", 1);
        anvil.mine();
        String others = Evm.call(undone) + Evm.call(SELFISH) + Evm.createChild(Evm.DESTROY_SELF);
        String code = others + Evm.call(ONE) + Evm.call(OTHER) + others + Evm.call(failing);
        anvil.send(Map.of("data", "0x" + code, "value", "0x5", "gas", "0x1000000"));
        anvil.mine();
        Block byScript = readHead();
        refuse(tracer -> tracer.startsWith("{"));

        assertThat(readHead()).isEqualTo(byScript);
        assertThat(byScript.transactions().getFirst().transfers())
                .filteredOn(transfer -> List.of(ONE, OTHER).contains(transfer.from()))
                .hasSize(happened ? 4 : 2);
    }

    /** Anvil logs no steps unless it is told to. */
    @Test
    void echoesThatMayCancelOutArePassedIfTheNodeRunsNoScriptsAndLogsNoSteps() throws Exception {
        mineEchoesThatCancelOut();
        refuse(tracer -> tracer.startsWith("{"));

        Throwable stop = catchThrowable(this::readHead);

        assertThat(stop).hasMessageContainingAll("neither by a JavaScript tracer", "nor by its steps");
        KnownIssue.shows(() -> assertThat(stop).isNull());
    }

    @Test
    void anEchoAndATrueSelfDestructOfOtherPayersInOneTransactionNeedNoScript() throws Exception {
        startWithDestructors();
        anvil.mine();
        anvil.create(Evm.call(SELFISH) + Evm.call(GENEROUS));
        anvil.mine();
        refuse(tracer -> tracer.startsWith("{"));

        assertThat(readHead().transactions().getFirst().transfers())
                .map(Transfer::from)
                .containsExactly(SELFISH, GENEROUS, GENEROUS);
    }

    @Test
    void aTransactionThatTheNodeCanTraceInNoWayIsPassed() throws Exception {
        start();
        anvil.create(Evm.pay(PAYEE));
        anvil.mine();
        refuse(tracer -> tracer.startsWith("{") || tracer.equals("callTracer"));

        Throwable stop = catchThrowable(this::readHead);

        assertThat(stop).hasMessageContainingAll(anvil.transactions.getLast(), "nor by a JavaScript tracer");
        KnownIssue.shows(() -> assertThat(stop).isNull());
    }

    @Test
    void aTransactionWithMoreLogsThanTheFleetStoresIsPassed() throws Exception {
        start("--gas-limit", "100000000");
        anvil.send(Map.of("data", "0x" + Evm.LOG_A_MEBIBYTE.repeat(8), "gas", Quantity.format(80_000_000)));
        anvil.mine();

        Throwable stop = catchThrowable(() -> untilAnswered(this::readHead));

        assertThat(stop).hasMessageContainingAll("cannot store block 1:", "logs", "16777216 bytes");
        KnownIssue.shows(() -> assertThat(stop).isNull());
    }

    @Test
    void theScriptForLargeTracesGivesTheSameBlocksAsTheCallTracer() throws Exception {
        startWithDestructors();
        Address reverter = new Address(0, 0, 0xbad);
        install(reverter, Evm.pay(PAYEE) + Evm.REVERT, 0);
        anvil.mine();
        anvil.send(Map.of("to", GENEROUS.toString()));
        anvil.create(Evm.pay(reverter) + Evm.pay(SELFISH));
        anvil.create(Evm.createChild("60008080803461abcd5af150" + Evm.REVERT) + Evm.pay(GENEROUS));
        anvil.create(Evm.createChild(Evm.selfDestruct(PAYEE)) + Evm.createChild(Evm.DESTROY_SELF));
        Random random = new Random(4);
        for (int i = 0; i < 5; i++) {
            anvil.mine(1, random);
            proxy.script = anvil::answer;
            Block truth = readHead();
            proxy.script = (method, params) -> {
                boolean usual = params.at("/1/tracer").stringValue("").equals("callTracer");
                JsonNode result = anvil.answer(method, params);
                if (usual && result.isArray()) {
                    result.forEach(trace -> trace.asObject().remove("result"));
                }
                return usual && result.isObject() ? json("{}") : result;
            };

            assertThat(readHead()).isEqualTo(truth);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"{", "callTracer"})
    void aTransactionWhoseCallTraceIsTooLargeToTakeIsReadWithItsPaymentsByEitherTracer(String refused)
            throws Exception {
        start();
        Address contract = new Address(0, 0, 0xb16);
        install(contract, Evm.callWithLargeInput(20) + Evm.payOneWei(PAYEE), 1);
        anvil.mine();
        anvil.send(Map.of("to", contract.toString(), "gas", "0x100000"));
        anvil.create(Evm.pay(PAYEE));
        anvil.mine();
        refuse(tracer -> tracer.startsWith(refused));

        // The first transaction's trace has 5 MiB.
        try (NodeClient small = new NodeClient(proxy.url(), 100, 1 << 20)) {
            assertThat(readUntilAnswered(new BranchReader(small, PUBLIC_CHAIN, rules, stateCheck))
                            .transactions())
                    .flatMap(Transaction::transfers)
                    .map(Transfer::value)
                    .containsExactly(Amount.of(1), Amount.of(Anvil.VALUE));
        }
    }

    @Test
    void aDepositHasItsSendersNonceAndCreatesTheContractThatTheNodeDid() throws Exception {
        start("--optimism");
        rules = ChainRules.OP_STACK;
        for (int i = 0; i < 3; i++) {
            anvil.send(Map.of(
                    "type",
                    "0x7e",
                    "data",
                    "0x" + Evm.pay(PAYEE),
                    "value",
                    Quantity.format(i),
                    "mint",
                    "0x0",
                    "isSystemTx",
                    false,
                    "sourceHash",
                    new Hash(1, 2, 3, i).toString()));
            anvil.mine();

            Transaction deposit = readHead().transactions().getFirst();

            assertThat(deposit.nonce()).isEqualTo(i);
            assertThat(JSON.readTree(deposit.ethereum().array()).findValue("contractAddress"))
                    .isEqualTo(anvil.call("eth_getBlockReceipts", "latest").at("/0/contractAddress"));
        }
        change(
                "prestateTracer",
                traces -> traces.at("/0/result/pre/" + Anvil.SENDER).asObject().put("nonce", 1));
        assertThatThrownBy(this::readHead).isInstanceOf(NodeException.class);
    }

    @Test
    void whatAnvilsCommandsEditIsPublishedWithTheNextBlock() throws Exception {
        start();
        Address emptied = new Address(0, 0, 0xe0);
        Address credited = new Address(0, 0, 0xe1);
        BranchReader reader = new BranchReader(client, PUBLIC_CHAIN, rules, StateCheck.ANVIL);
        anvil.send(Map.of("to", emptied.toString(), "value", "0x5"));
        anvil.mine();
        Hash edited = Hash.parse(anvil.headHash());
        anvil.call("anvil_setBalance", emptied.toString(), "0x0");
        anvil.call("anvil_setBalance", credited.toString(), "0x9");
        anvil.call("anvil_setNonce", credited.toString(), "0x7");
        anvil.mine();
        Block next = reader.read(Hash.parse(anvil.headHash()));
        anvil.send(Map.of("to", PAYEE.toString(), "value", "0x1"));
        anvil.mine();

        assertThat(reader.read(edited).accounts()).contains(new Account(emptied, Amount.of(5), 0));
        assertThat(next.accounts()).contains(Account.unknown(emptied), new Account(credited, Amount.of(9), 7));
        assertThat(reader.read(next.hash())).as("read again later").isEqualTo(next);
        assertThat(reader.read(Hash.parse(anvil.headHash()))).isEqualTo(readHead());
    }

    /** The edited account is one that the block does not name, a system contract, and its payee, who ends as it began. */
    @ParameterizedTest
    @CsvSource({
        "0x00000000000000000000000000000000000000c1, 9, 9",
        "0x000f3df6d732807ef1319fb7b8bb8522d0beac02, 9, 9",
        "0x000000000000000000000000000000000000abcd, 0, 5"
    })
    void anEditThatArrivesWhileABlockIsMinedIsPublishedWithTheNext(String account, long set, long left)
            throws Exception {
        start();
        Map<String, Object> payment = Map.of("to", PAYEE.toString(), "value", "0x5", "gasPrice", "0x77359400");
        anvil.mine();
        anvil.send(payment);
        anvil.mine();
        List<Account> unedited = mineDuringEdit(payment, account, set);
        BranchReader reader = new BranchReader(client, PUBLIC_CHAIN, rules, stateCheck);
        Block raced = reader.read(Hash.parse(anvil.headHash()));
        anvil.mine();

        Block next = reader.read(Hash.parse(anvil.headHash()));

        assertThat(raced.accounts()).isEqualTo(unedited);
        assertThat(next.accounts())
                .filteredOn(each -> each.address().equals(Address.parse(account)))
                .map(Account::balance)
                .containsExactly(Amount.of(left));
        assertThat(readHead()).as("after a restart").isEqualTo(next);
    }

    @Test
    void anEditThatChangesWhatAContractPaysWhileItIsMinedIsPublishedWithThePaymentAsItWasMined() throws Exception {
        mineDuringEditOfAPayer();

        Block raced = readHead();

        assertThat(raced.transactions().getFirst().transfers())
                .containsExactly(new Transfer(null, ONE, PAYEE, Amount.of(9)));
        assertThat(raced.accounts()).contains(new Account(PAYEE, Amount.of(9), 0), Account.unknown(ONE));
        anvil.mine();
        assertThat(new BranchReader(client, PUBLIC_CHAIN, rules, stateCheck).read(raced.hash()))
                .as("read again later")
                .isEqualTo(raced);
        assertNodeAgrees(readHead());
    }

    @Test
    void suchABlockIsPassedIfItsOwnStateHasBeenEditedToo() throws Exception {
        mineDuringEditOfAPayer();
        anvil.call("anvil_setBalance", OTHER.toString(), "0x1");

        Throwable stop = catchThrowable(this::readHead);

        assertThat(stop).hasMessageContaining("changed what its transactions paid");
        KnownIssue.shows(() -> assertThat(stop).isNull());
    }

    /** The contract stores its balance, which costs more once that is not zero. */
    @Test
    void aBlockIsPassedIfAnEditChangesItsGasWhileItIsMined() throws Exception {
        start();
        install(ONE, Evm.STORE_BALANCE, 0);
        anvil.mine();
        anvil.mine();
        mineDuringEdit(Map.of("to", ONE.toString(), "gas", "0x20000", "gasPrice", "0x77359400"), ONE.toString(), 9);

        Throwable stop = catchThrowable(this::readHead);

        assertThat(stop).hasMessageContaining("does not explain the balances");
        KnownIssue.shows(() -> assertThat(stop).isNull());
    }

    @Test
    void anEditAfterABlockLeavesItsPaymentsAsTheyWere() throws Exception {
        startWithDestructors();
        install(ONE, Evm.DESTROY_SELF, 0);
        install(OTHER, Evm.pay(PAYEE) + Evm.REVERT, 0);
        anvil.mine();
        List.of(SELFISH, GENEROUS, ONE, OTHER).forEach(to -> anvil.send(Map.of("to", to.toString(), "value", "0x1")));
        anvil.create(Evm.pay(OTHER) + Evm.pay(SELFISH));
        anvil.create(Evm.createChild(Evm.REVERT) + Evm.createChild(Evm.selfDestruct(PAYEE)));
        anvil.create(Evm.createChild(Evm.DESTROY_SELF));
        anvil.mine();
        List<Transaction> asMined = readHead().transactions();

        anvil.call("anvil_setBalance", Anvil.SENDER, "0x9");
        stateCheck = StateCheck.ANVIL;

        assertThat(readHead().transactions()).isEqualTo(asMined);
    }

    @Test
    void aBlockHasNoEditThatWasMadeAfterIt() throws Exception {
        start();
        BranchReader reader = new BranchReader(client, PUBLIC_CHAIN, rules, StateCheck.ANVIL);
        anvil.call("anvil_setBalance", ONE.toString(), "0x9");
        anvil.send(Map.of("to", PAYEE.toString(), "value", "0x5"));
        anvil.mine();
        Block asMined = reader.read(Hash.parse(anvil.headHash()));

        anvil.call("anvil_setBalance", OTHER.toString(), "0x7");
        assertThat(reader.read(asMined.hash())).isEqualTo(asMined);
        anvil.call("anvil_setNonce", PAYEE.toString(), "0x7");
        assertThat(reader.read(asMined.hash())).isEqualTo(asMined);
    }

    @Test
    void anEditIsPublishedThoughItsBlockIsRevertedAndMinedAgainDuringTheRead() throws Exception {
        start();
        anvil.mine();
        String parent = anvil.headHash();
        JsonNode baseFee = anvil.call("eth_getBlockByNumber", "pending", false).get("baseFeePerGas");
        Runnable editAndMine = () -> {
            anvil.call("anvil_setBalance", ONE.toString(), "0x9");
            anvil.call("anvil_setNextBlockBaseFeePerGas", baseFee);
            anvil.call("evm_mine", 2_100_000_000);
        };
        JsonNode snapshot = anvil.call("evm_snapshot");
        editAndMine.run();
        AtomicBoolean reverted = new AtomicBoolean();
        proxy.script = (method, params) -> {
            boolean now = params.at("/2/blockHash").stringValue("").equals(parent) && !reverted.getAndSet(true);
            if (!now) {
                return anvil.answer(method, params);
            }
            anvil.call("evm_revert", snapshot);
            JsonNode unedited = anvil.answer(method, params);
            editAndMine.run();
            return unedited;
        };

        Block block =
                new BranchReader(client, PUBLIC_CHAIN, rules, StateCheck.ANVIL).read(Hash.parse(anvil.headHash()));

        assertThat(block.hash()).hasToString(anvil.headHash());
        assertThat(block.accounts()).contains(new Account(ONE, Amount.of(9), 0));
    }

    @Test
    void theFirstBlockHasNoAccountsIfASnapshotOfItIsTakenEvenDuringTheRead() throws Exception {
        start();
        anvil.mine();
        EthereumNode node = new EthereumNode(client);
        proxy.script = (method, params) -> {
            if (method.equals("anvil_dumpState")) {
                anvil.call("evm_snapshot");
            }
            return anvil.answer(method, params);
        };

        assertThat(AnvilState.firstPart(node.header(1), client)).isEqualTo(new FirstPart(List.of(), 2));
        assertThat(AnvilState.firstPart(node.header(0), client).accounts()).hasSize(10);
    }

    @Test
    void theEmptyAccountThatAnvilKeepsOfAFailedCreationIsNoChangeOutsideTheRules() throws Exception {
        start();
        stateCheck = StateCheck.PROOFS;
        anvil.mine();
        anvil.create(Evm.createChild(Evm.REVERT));
        anvil.create(Evm.CREATE_CHILD + Evm.REVERT);
        anvil.mine();

        assertNodeAgrees(readHead());
    }

    @Test
    void aFailedCreationIsNoEditOfAnvilsState() throws Exception {
        start();
        stateCheck = StateCheck.ANVIL;
        anvil.mine();
        anvil.create(Evm.createChild(Evm.REVERT));
        anvil.create(Evm.CREATE_CHILD + Evm.REVERT);
        anvil.mine();
        anvil.mine();

        assertThat(readHead().accounts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "100, anvil_setBalance, 0x000000000000000000000000000000000000abcd, that nothing in it names",
        "1, anvil_setBalance, 0x000000000000000000000000000000000000abcd, that nothing in it names",
        "1337, anvil_setNonce, 0x70997970c51812dc3a010c7d01b50e0d17dc79c8, that nothing in it names",
        "100, anvil_setBalance, 0x000f3df6d732807ef1319fb7b8bb8522d0beac02, other answers do not give"
    })
    void aChangeOutsideTheChainsRulesGivesNoBlock(long id, String edit, String account, String why) throws Exception {
        start();
        stateCheck = StateCheck.of(id, false, false);
        // The proxy keeps the parent's proofs as they were, so the edit seems to be part of the next block.
        remember(new HashMap<>());
        anvil.mine();
        anvil.mine();
        readHead();

        anvil.call(edit, account, "0x9");
        anvil.mine();

        assertThatThrownBy(this::readHead).hasMessageContaining(why);
        proxy.script = anvil::answer;
        assertThatThrownBy(this::readHead).hasMessageContaining("its state was edited");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0x0000bff46984e3725691fa540a8c7589300d8282", "0x000064d678505ad48f8ccb093bc65613800e8282"})
    void theStorageOfAmsterdamsBuilderContractsMayChangeOutsideAnyTransaction(String contract) throws Exception {
        start();
        stateCheck = StateCheck.PROOFS;
        remember(new HashMap<>());
        anvil.mine();
        anvil.mine();
        readHead();

        anvil.call("anvil_setStorageAt", contract, "0x1", new Hash(0, 0, 0, 1).toString());
        anvil.mine();

        assertThat(readHead().accounts()).isEmpty();
    }

    @Test
    void amsterdamsLogOfAPaymentOfEtherIsNoTokensTransfer() throws Exception {
        start();
        Address system = Address.parse("0xfffffffffffffffffffffffffffffffffffffffe");
        install(system, Evm.logTransfer(PAYEE, 5), 0);
        install(ONE, Evm.logTransfer(PAYEE, 5), 0);
        anvil.create(Evm.call(system) + Evm.call(ONE));
        anvil.mine();

        assertThat(readHead().transactions().getFirst().transfers())
                .map(Transfer::asset)
                .containsExactly(ONE);
    }

    @Test
    void transfersAreThoseThatStood() throws Exception {
        start();
        anvil.create(Evm.logTransfer(PAYEE, 5) + Evm.pay(PAYEE));
        anvil.create(Evm.logTransfer(PAYEE, 5) + Evm.pay(PAYEE) + Evm.REVERT);
        Address reverter = new Address(0, 0, 0xbad);
        anvil.call(
                "anvil_setCode", reverter.toString(), "0x" + Evm.logTransfer(PAYEE, 5) + Evm.pay(PAYEE) + Evm.REVERT);
        anvil.create(Evm.pay(reverter));
        anvil.create(Evm.logNftTransfer(PAYEE));
        anvil.mine();

        List<Transaction> transactions = readHead().transactions();

        Address contract =
                ReplyFields.address(anvil.call("eth_getBlockReceipts", "latest").get(0), "contractAddress");
        assertThat(transactions).map(Transaction::succeeded).containsExactly(true, false, true, true);
        assertThat(transactions)
                .flatMap(Transaction::transfers)
                .containsExactly(
                        new Transfer(null, contract, PAYEE, Amount.of(Anvil.VALUE)),
                        new Transfer(contract, transactions.getFirst().from(), PAYEE, Amount.of(5)));
    }

    @Test
    void onTheOpStackTheVaultsArePaidAndTheFeeIsAllThatTheSenderLost() throws Exception {
        start("--optimism");
        // The parent chain's base fee; two scalars for it; and an operator's fee of 4,096 millionths a gas, plus 5.
        Map.of("0x1", new Hash(0, 0, 0, 1 << 28), "0x3", new Hash(0, 0, 1L << 44, 0), "0x8", new Hash(0, 0, 4_096, 5))
                .forEach((slot, value) -> anvil.call(
                        "anvil_setStorageAt", "0x4200000000000000000000000000000000000015", slot, value.toString()));
        anvil.send(Map.of("to", PAYEE.toString()));
        anvil.mine();
        BigInteger l1Fee = balance(L1_FEE_VAULT, "latest");
        // As op-geth does, and anvil does not.
        proxy.script = (method, params) -> {
            JsonNode result = anvil.answer(method, params);
            if (method.equals("eth_getBlockReceipts") && !result.get(0).has("depositNonce")) {
                result.get(0).asObject().put("l1Fee", "0x" + l1Fee.toString(16));
                result.get(0).asObject().put("operatorFeeScalar", "0x1000").put("operatorFeeConstant", "0x5");
            }
            keepOnlyTheSender(result);
            return result;
        };
        assertThatThrownBy(this::readHead).hasMessageContaining("or the chain has other rules");

        rules = ChainRules.OP_STACK;
        Block block = readHead();

        Address sender = block.transactions().getFirst().from();
        assertThat(l1Fee).isPositive();
        assertThat(block.accounts()).contains(new Account(L1_FEE_VAULT, Amount.of(l1Fee), 0));
        assertThat(block.transactions().getFirst().fee())
                .isEqualTo(Amount.of(balance(sender, "0x0").subtract(balance(sender, "0x1"))));
        assertNodeAgrees(block);

        anvil.send(Map.of(
                "type",
                "0x7e",
                "to",
                PAYEE.toString(),
                "value",
                "0x10",
                "mint",
                "0x100",
                "isSystemTx",
                false,
                "sourceHash",
                new Hash(1, 2, 3, 4).toString()));
        anvil.mine();
        assertThat(readHead().accounts()).contains(new Account(PAYEE, Amount.of(0x10), 0));
    }

    @Test
    void onTheOpStackTwoClientsGiveOneBlock() throws Exception {
        start("--optimism");
        rules = ChainRules.OP_STACK;
        anvil.sendL1Attributes();
        anvil.mine();
        Block truth = readHead();

        change("eth_getBlockReceipts", receipts -> receipts.get(0).asObject().put("l1GasPrice", "0x1"));

        assertThat(readHead()).isEqualTo(truth);
    }

    private void start(String... options) throws IOException {
        anvil = new Anvil(folder, options);
        proxy = new ScriptedServer(anvil::answer);
        client = new NodeClient(proxy.url(), 100);
    }

    /** The contract pays out all that it has, which is 5 in the parent's saved state and 9 when it is mined. */
    private void mineDuringEditOfAPayer() throws Exception {
        start();
        install(ONE, Evm.payAll(PAYEE), 5);
        anvil.mine();
        anvil.mine();
        mineDuringEdit(Map.of("to", ONE.toString(), "gasPrice", "0x77359400"), ONE.toString(), 9);
    }

    /**
     * From a first try with no edit, the proxy keeps the parent's state and the traces on it, as anvil does. Returns that
     * try's accounts.
     */
    private List<Account> mineDuringEdit(Map<String, Object> transaction, String account, long balance)
            throws InterruptedException {
        JsonNode snapshot = anvil.call("evm_snapshot");
        String parent = anvil.headHash();
        Map<List<Object>, JsonNode> kept = new ConcurrentHashMap<>();
        proxy.script = (method, params) -> params.findValuesAsString("blockHash")
                        .contains(parent)
                ? kept.computeIfAbsent(List.of(method, params), _ -> anvil.answer(method, params))
                : method.startsWith("debug_") && !params.get(0).stringValue().equals(parent)
                        ? kept.computeIfAbsent(List.of(method, params.get(1)), _ -> anvil.answer(method, params))
                        : anvil.answer(method, params);
        Runnable sendAndMine = () -> {
            anvil.call("anvil_setNextBlockBaseFeePerGas", "0x1");
            anvil.send(transaction);
            anvil.mine();
        };
        sendAndMine.run();
        stateCheck = StateCheck.PROOFS;
        readHead();
        stateCheck = StateCheck.ANVIL;
        List<Account> unedited = readHead().accounts();
        anvil.call("evm_revert", snapshot);
        anvil.call("anvil_setBalance", account, Quantity.format(balance));
        sendAndMine.run();
        return unedited;
    }

    private void startWithDestructors() throws IOException {
        start();
        install(SELFISH, Evm.payOneWei(PAYEE) + Evm.DESTROY_SELF, 9);
        install(GENEROUS, Evm.payOneWei(PAYEE) + Evm.selfDestruct(PAYEE), 2);
    }

    /** Two contracts each pay the other a wei, and run SELFDESTRUCT in their own favour. */
    private void mineEchoesThatCancelOut() throws IOException {
        start();
        install(ONE, Evm.RETURN_IF_PAID + Evm.payOneWei(OTHER) + Evm.DESTROY_SELF, 2);
        install(OTHER, Evm.RETURN_IF_PAID + Evm.payOneWei(ONE) + Evm.DESTROY_SELF, 0);
        anvil.mine();
        anvil.create(Evm.call(ONE) + Evm.call(OTHER));
        anvil.mine();
    }

    /** Has the proxy repeat what it has once said, and returns that script. */
    private BiFunction<String, JsonNode, JsonNode> remember(Map<List<Object>, JsonNode> replies) {
        proxy.script = (method, params) ->
                replies.computeIfAbsent(List.of(method, params), call -> anvil.answer(method, params));
        return proxy.script;
    }

    private void refuse(Predicate<String> tracers) {
        proxy.script = (method, params) -> {
            if (tracers.test(params.at("/1/tracer").stringValue(""))) {
                throw new ScriptedServer.RpcError(-32000, "not with that tracer");
            }
            return anvil.answer(method, params);
        };
    }

    private void install(Address contract, String code, long balance) {
        anvil.call("anvil_setCode", contract.toString(), "0x" + code);
        anvil.call("anvil_setBalance", contract.toString(), Quantity.format(balance));
    }

    /** As the follower does, round after round, with a node that is slow. */
    private Block readUntilAnswered(BranchReader reader) {
        return untilAnswered(() -> reader.read(Hash.parse(anvil.headHash())));
    }

    private static Block untilAnswered(Callable<Block> read) {
        return await().atMost(Child.PATIENCE)
                .ignoreException(NodeBusyException.class)
                .until(read, Objects::nonNull);
    }

    private void delegate() {
        anvil.send(Map.of("to", PAYEE.toString(), "authorizationList", List.of(AUTHORIZATION)));
    }

    /** Changes every result of a method or a tracer. */
    private void change(String source, Consumer<JsonNode> change) {
        proxy.script = (method, params) -> {
            JsonNode result = anvil.answer(method, params);
            if (method.equals(source) || params.at("/1/tracer").stringValue("").equals(source)) {
                change.accept(result);
            }
            return result;
        };
    }

    private static void keepOnlyTheSender(JsonNode traces) {
        for (String side : List.of("pre", "post")) {
            traces.findValues(side).forEach(accounts -> accounts.asObject().retain(Anvil.SENDER));
        }
    }

    /** Every copy of a value with one hex digit changed, or with one item of a list left out. */
    private static List<JsonNode> lies(JsonNode value) {
        List<JsonNode> lies = new ArrayList<>();
        if (value.isString()) {
            String text = value.stringValue();
            lies.add(JSON.valueToTree(text.substring(0, text.length() - 1) + (text.endsWith("0") ? "1" : "0")));
        }
        value.forEachEntry((name, member) ->
                lies(member).forEach(lie -> lies.add(value.asObject().deepCopy().set(name, lie))));
        for (int i = 0; value.isArray() && i < value.size(); i++) {
            for (JsonNode lie : lies(value.get(i))) {
                lies.add(value.asArray().deepCopy());
                lies.getLast().asArray().set(i, lie);
            }
            lies.add(value.asArray().deepCopy());
            lies.getLast().asArray().remove(i);
        }
        return lies;
    }

    /** The block's accounts are right, and it has every one that differs from the parent's state. */
    private void assertNodeAgrees(Block block) throws Exception {
        Map<Address, Account> state = new HashMap<>(anvil.state(block.parent()));
        block.accounts().forEach(account -> state.put(account.address(), account));
        assertThat(state).containsAllEntriesOf(anvil.state(block.hash()));
    }

    private BigInteger balance(Address address, String block) {
        return ReplyFields.quantityOf(anvil.call("eth_getBalance", address.toString(), block), "balance");
    }

    private Block readHead() throws InterruptedException {
        return read(Hash.parse(anvil.headHash()));
    }

    /** With no second try, which would hide whether the first noticed. */
    private Block read(Hash hash) throws InterruptedException {
        List<NodeException> failedChecks = new ArrayList<>();
        return new BranchReader(client, PUBLIC_CHAIN, rules, stateCheck)
                .readOnce(List.of(hash), failedChecks).stream().findFirst().orElseThrow(failedChecks::getFirst);
    }
}
