package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.blockcheck.CheckedBlock.FeeMembers;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.reader.AnvilEdits;
import tipfleet.ingest.reader.BranchReader;
import tipfleet.ingest.reader.StartState;
import tipfleet.ingest.reader.StateCheck;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.control.Role;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.Resources;
import tipfleet.testing.KnownIssue;
import tools.jackson.databind.JsonNode;

/** A follower takes over blocks that an earlier release posted. The node gives a deposit fee members, as op-reth does. */
@Tag("tools")
class FollowerUpgradeIT {
    @AutoClose
    private final Resources resources = new Resources();

    @TempDir
    private Path folder;

    private Anvil anvil;
    private ScriptedServer proxy;
    private LocalFleet fleet;
    private FeedClient feed;
    private FleetAnswers answers;
    private NodeClient client;
    private BranchReader earlierRelease;

    @BeforeEach
    void start() throws Exception {
        anvil = resources.add(new Anvil(folder, "--optimism"));
        proxy = resources.add(new ScriptedServer((method, params) -> {
            JsonNode result = anvil.answer(method, params);
            if (method.equals("eth_getBlockReceipts")) {
                result.forEach(receipt -> receipt.asObject().put("l1GasPrice", "0x0"));
            }
            return result;
        }));
        fleet = resources.add(LocalFleet.start(
                FleetSettings.onFreePorts(folder.resolve("fleet"), 1, 1).with(Role.REPLICA, "--drain-time", "0s")));
        feed = new FeedClient(
                resources.add(new ApiClient(fleet.credentials())), fleet.feed().url());
        answers = new FleetAnswers(fleet.node("replica-0").url(), anvil, new Random(1));
        client = resources.add(new NodeClient(proxy.url(), 100));
        earlierRelease = new BranchReader(client, 31_337, ChainRules.OP_STACK, StateCheck.ANVIL, FeeMembers.FROM_NODE);
        anvil.mine();
        feed.publish(earlierRelease.readFirst(Hash.parse(anvil.headHash()), List.of()));
        answers.awaitTip();
    }

    @Test
    void blocksThatWereLostOrLeftStagedArePostedAgainWithTheFeeMembersThatTheyHad() throws Exception {
        fleet.nodes(Role.REPLICA).forEach(LocalNode::kill);
        feed.publish(mine());
        fleet.feed().kill();
        Files.move(fleet.feed().data(), folder.resolve("lost-disk"));
        fleet.feed().start();
        fleet.nodes(Role.REPLICA).forEach(LocalNode::start);
        feed.publish(mine(), PostTerms.STAGED);
        feed.publish(mine(), PostTerms.STAGED);
        Block neverPosted = mine();

        follow();

        answers.awaitTip();
        try (NodeClient replica = new NodeClient(answers.url().resolve("/rpc"), 1)) {
            assertThat(replica.call("eth_getBlockReceipts", neverPosted.parent().toString())
                            .get(0)
                            .has("l1GasPrice"))
                    .isTrue();
            assertThat(replica.call("eth_getBlockReceipts", "latest").get(0).has("l1GasPrice"))
                    .isFalse();
        }
    }

    /** Release 0.6.0 did so after a contract's creation had failed. */
    @Test
    void aBlockThatWasStagedWithAllOfAnvilsAccountsIsPostedAgainWithThem() throws Exception {
        feed.publish(mine());
        anvil.mine();
        Block empty = earlierRelease.read(Hash.parse(anvil.headHash()));
        feed.publish(new AnvilEdits(client).whole(empty), PostTerms.STAGED);

        follow();

        answers.awaitTip();
    }

    @Test
    void aStagedBlockThatLacksAnAccountIsPassed() throws Exception {
        Block wrong = StartState.withAccounts(mine(), List.of());
        feed.publish(wrong, PostTerms.STAGED);

        Child follower = follow();

        await().atMost(Child.PATIENCE)
                .until(() -> follower.output().contains("conflicting_block")
                        || follower.output().contains("Published"));
        String said = follower.output();
        KnownIssue.shows(() -> assertThat(said).doesNotContain("conflicting_block"));
    }

    private Block mine() throws InterruptedException {
        anvil.sendL1Attributes();
        anvil.mine();
        return earlierRelease.read(Hash.parse(anvil.headHash()));
    }

    private Child follow() throws IOException {
        return resources.add(EthereumPrograms.follower(fleet, proxy.url(), "--rules", "op-stack"));
    }
}
