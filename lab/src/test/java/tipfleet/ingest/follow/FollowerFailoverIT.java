package tipfleet.ingest.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tipfleet.ingest.nodeclient.ScriptedServer.JSON;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ScriptedServer.RpcError;
import tipfleet.lab.fleet.Child;
import tools.jackson.databind.JsonNode;

/** Several nodes and several followers, on one fleet. */
@Tag("tools")
class FollowerFailoverIT extends FollowerFixture {
    @BeforeEach
    void start() throws Exception {
        startWithFinalizedBlocks();
    }

    @Test
    void anyNodeThatWorksIsFollowedAndTheHealthCheckSaysWhenNoneDoes() throws Exception {
        Child follower = followAt(proxy.url() + "," + second.url(), monitored());
        answers().assertCatchesUp();
        awaitHealth(200);
        await().atMost(Child.PATIENCE)
                .until(() ->
                        follower.output().contains("Following " + proxy.url().getAuthority()));

        CompletableFuture<JsonNode> never = new CompletableFuture<>();
        proxy.script = (method, params) -> never.join();
        anvil.mine(2, random);
        answers().assertCatchesUp();

        second.script = (method, params) -> {
            throw new RpcError(-32601, "the method does not exist");
        };
        awaitHealth(503);
        assertThat(follower.output()).contains("has not answered", "does not offer");
        assertThat(get(monitor.resolve("/metrics")).body())
                .contains("tipfleet_follower_node_usable{node=\"" + second.url().getAuthority() + "\"} 0");

        // A node that still answers, but has stopped at an old block.
        JsonNode stuck = anvil.call("eth_getBlockByNumber", "latest", false);
        second.script = (method, params) ->
                params.path(0).stringValue("").equals("latest") ? stuck : anvil.answer(method, params);
        proxy.script = anvil::answer;
        never.cancel(true);
        anvil.fork(2, 3, random);
        answers().assertCatchesUp();
        awaitHealth(200);
    }

    @Test
    void twoFollowersShareAFleetThroughForksAndEitherMayDie() throws Exception {
        Child one = follow();
        Child other = followAt(second.url());
        for (int depth = 1; depth <= 4; depth++) {
            anvil.mine(4, random);
            answers().awaitTip();
            anvil.fork(depth, depth, random);
            answers().assertCatchesUp();
        }
        assertThat(one.output() + other.output()).doesNotContain("refused");

        one.close();
        anvil.mine(2, random);
        answers().assertCatchesUp();
    }

    @Test
    void aFollowerWhoseNodeLagsOnTheOldBranchDoesNotUndoAFork() throws Exception {
        anvil.mine(1, random);
        JsonNode abandoned = anvil.call("eth_getBlockByNumber", "latest", false);
        anvil.fork(1, 1, random);
        follow();
        answers().awaitTip();

        AtomicInteger polls = new AtomicInteger();
        AtomicInteger reads = new AtomicInteger();
        second.script = (method, params) -> {
            if (params.path(0).stringValue("").equals("latest")) {
                polls.incrementAndGet();
                return abandoned;
            }
            reads.addAndGet(method.equals("eth_getBlockByHash") ? 1 : 0);
            return anvil.answer(method, params);
        };
        followAt(second.url());
        await().atMost(Child.PATIENCE).until(() -> polls.get() >= 5);

        assertThat(reads)
                .as("blocks that it began to read, in order to publish them")
                .hasValue(0);
        answers().assertCatchesUp();
    }

    @Test
    void aNodeThatLearnsOfFinalityLaterLowersNoMark() throws Exception {
        Child early = follow();
        anvil.mine(1, random);
        answers().awaitTip();
        List<JsonNode> before = marks();
        early.close();
        second.script = (method, params) ->
                Set.of("safe", "finalized").contains(params.path(0).stringValue(""))
                        ? anvil.call(method, "0x1", false)
                        : anvil.answer(method, params);

        followAt(second.url());
        anvil.mine(1, random);
        answers().awaitTip();

        assertThat(marks()).isEqualTo(before);
    }

    private List<JsonNode> marks() throws Exception {
        List<JsonNode> marks = new ArrayList<>();
        for (String tag : List.of("safe", "finalized")) {
            marks.add(JSON.readTree(
                            get(answers().url().resolve("/v1/blocks/" + tag)).body())
                    .at("/data/height"));
        }
        return marks;
    }
}
