package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.lab.fleet.Child;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The accounts that a fleet begins with. */
@Tag("tools")
class FollowerStartStateIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startAtGenesis();
    }

    @Test
    void anotherKindOfNodeIsFollowedOnlyFromAWholeState() throws Exception {
        proxy.script = Anvil.callingItselfGeth(anvil::answer);
        anvil.mine(30, random);
        ObjectNode dump = anvil.dumpState();
        Path whole = Files.writeString(folder.resolve("whole.json"), dump.toString());
        dump.withObject("/accounts").remove(anvil.call("eth_accounts").get(9).stringValue());
        Path partial = Files.writeString(folder.resolve("partial.json"), dump.toString());
        anvil.mine(20, random);

        assertThat(follow().awaitExit(2)).contains("Give --state");
        assertThat(follow("--state", partial.toString(), "--start-block", "30").awaitExit(2))
                .contains("the file is incomplete");
        assertThat(feed.ledger().head()).isNull();

        follow("--state", whole.toString(), "--start-block", "30");
        answers().awaitTip();
        answers().assertSameState("latest");
    }

    @Test
    void aLargeStateArrivesInPartsAndNoBalanceIsGivenUntilItIsWhole() throws Exception {
        proxy.script = Anvil.callingItselfGeth(anvil::answer);
        anvil.mine(30, random);
        Path file = folder.resolve("state.json");
        Child first = followFromHeadInParts(file, 8);
        anvil.mine(3, random);
        answers().awaitTip();
        first.close();
        long stateFrom = feed.ledger().stateFrom();
        assertThat(stateFrom).isBetween(35L, 37L);

        try (NodeClient replica = new NodeClient(answers().url().resolve("/rpc"), 1)) {
            assertThatThrownBy(() -> replica.call("eth_getBalance", Anvil.SENDER, "latest"))
                    .hasMessageContaining("-32002");
            anvil.fork(2, 3, random);
            assertThat(follow().awaitExit(2)).contains("give the same --state");
            Child restarted = follow("--state", file.toString());
            // Until the branch grows, it may be a stuck node's.
            await().atMost(Child.PATIENCE).until(() -> restarted.output().contains("waiting to see which"));
            assertThat(answers().ledgerLost()).isFalse();
            anvil.mine(6, random);
            answers().awaitTip();
            await().atMost(Child.PATIENCE).until(() -> !answers().ledgerLost());

            answers().assertSameState("latest");
            answers().assertSameState(Quantity.format(stateFrom));
            assertThatThrownBy(() -> replica.call("eth_getBalance", Anvil.SENDER, Quantity.format(stateFrom - 1)))
                    .hasMessageContaining("-32002");
        }
    }

    @Test
    void anEditThatIsInForceWhenTheFirstBlockIsReadEndsWithItsRevert() throws Exception {
        String edited = new Address(0, 0, 0xed17).toString();
        anvil.addresses.add(edited);
        anvil.mine();
        JsonNode snapshot = anvil.call("evm_snapshot");
        anvil.call("anvil_setBalance", edited, "0x9");
        follow("--start-block", "1");
        answers().awaitTip();

        anvil.call("evm_revert", snapshot);
        anvil.mine();

        answers().awaitTip();
        answers().assertSameState("latest");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditInTheFirstBlockEndsWhenAnvilRestartsWithoutIt(boolean followerRestarts) throws Exception {
        String edited = new Address(0, 0, 0xed17).toString();
        anvil.call("anvil_setBalance", edited, "0x9");
        Child follower = follow();
        answers().awaitTip();

        if (followerRestarts) {
            follower.close();
        }
        anvil = startAnvil(FIXED_GENESIS);
        anvil.addresses.add(edited);
        proxy.script = anvil::answer;
        anvil.mine();
        if (followerRestarts) {
            follow();
        }

        answers().awaitTip();
        answers().assertSameState("latest");
    }

    @Test
    void aForkThatReplacesAPartOfTheStateIsCrossedInOneStep() throws Exception {
        proxy.script = Anvil.callingItselfGeth(anvil::answerBetweenForks);
        anvil.mine(1, random);
        Child follower = followFromHeadInParts(folder.resolve("state.json"), 3);
        anvil.mine(5, random);
        answers().awaitTip();

        anvil.fork(5, 5, random);

        await().atMost(Child.PATIENCE).until(() -> follower.output().contains("abandoning"));
        assertThat(follower.output()).containsPattern("Published up to 6:.*abandoning 6:");
        answers().awaitTip();
        answers().assertSameState("latest");
    }

    @Test
    void withTrustedTracesACreditThatNoneShowsIsPublishedWithALaterBlock() throws Exception {
        proxy.script = Anvil.callingItselfGeth(anvil::answer);
        anvil.mine();
        Path state = Files.writeString(
                folder.resolve("state.json"), anvil.dumpState().toString());
        Child follower = follow("--state=" + state, "--start-block=1", "--trust-traces");
        answers().awaitTip();

        anvil.call("anvil_setBalance", Anvil.SENDER, "0x9");
        anvil.mine();
        await().atMost(Child.PATIENCE).until(() -> follower.output().contains("the next block corrects them"));
        anvil.mine();

        answers().awaitTip();
        answers().assertSameState("latest");
    }

    /** Writes anvil's state to that file, and starts from it. */
    private Child followFromHeadInParts(Path file, int parts) throws IOException {
        ObjectNode dump = anvil.dumpState();
        Files.writeString(file, dump.toString());
        int each = Math.ceilDiv(dump.get("accounts").size(), parts);
        return follow("--state=" + file, "--start-block=" + anvil.height(), "--accounts-per-block=" + each);
    }
}
