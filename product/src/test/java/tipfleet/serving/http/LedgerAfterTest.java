package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Passed;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.upstream.Upstream;
import tipfleet.serving.upstream.UpstreamMethods;
import tools.jackson.databind.node.IntNode;

/** The backend's chain has every block up to its tip, and time passes only when the test says so. */
class LedgerAfterTest implements Backend {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private LedgerAfter order = new LedgerAfter(this, channel.eventLoop());
    private final List<String> outcomes = new CopyOnWriteArrayList<>();
    private long tip = 5;
    private long issuer = 7;
    private int calls;
    private Passed onChain = Passed.FOR_GOOD;
    private Consumer<Recipient> answerer = _ -> outcomes.add("passed");

    LedgerAfterTest() {
        channel.freezeTime();
    }

    @Test
    void aRequestWaitsForItsBlockAndLaterOnesCostNoCall() {
        await(9);
        await(6);
        pass(400);
        assertThat(outcomes).isEmpty();

        tip = 6;
        pass(30);
        int before = calls;
        await(6);

        assertThat(outcomes).containsExactly("passed", "passed");
        assertThat(calls).isEqualTo(before);
    }

    @Test
    void blocksThatNeverComeAreRefusedAfterHalfASecondAndCostAboutOneCallEach() {
        for (int height = 100; height < 1100; height++) {
            await(height);
        }

        pass(510);

        assertThat(outcomes).hasSize(1000).containsOnly("ahead_of_tip");
        assertThat(calls).isLessThan(1100);
    }

    @Test
    void aBlockThatWasOnTheChainAMomentAgoIsCheckedAgainAtTheNextTip() {
        onChain = Passed.AT_THIS_TIP;
        answerFromTheTip();
        await(5);
        await(5);
        assertThat(calls).isOne();

        tip = 6;
        await(5);
        tip = 4;
        await(5);
        pass(510);

        assertThat(outcomes).containsExactly("answered", "answered", "answered", "ahead_of_tip");
    }

    @Test
    void ownTokensOfAbandonedBlocksPassAtOnceAndCostNoCallAfterTheFirst() {
        answerFromTheTip();
        for (int height = 6; height < 106; height++) {
            await(new LedgerToken(name(height), issuer));
        }

        assertThat(outcomes).hasSize(100).containsOnly("answered");
        assertThat(calls).isOne();
    }

    @Test
    void anOwnTokenDoesNotLetAnotherFleetsTokenOfThatBlockPass() {
        answerFromTheTip();
        await(new LedgerToken(name(9), issuer));
        await(new LedgerToken(name(9), issuer + 1));
        await(9);
        pass(510);

        assertThat(outcomes).containsExactly("answered", "ahead_of_tip", "ahead_of_tip");
    }

    /** The restored fleet has the generation's number again, as one that starts from an old backup may. */
    @Test
    void nothingThatPassedBeforeARestorePassesAfterIt() {
        answerFromTheTip();
        LedgerToken own = new LedgerToken(name(5), issuer);
        await(own);
        await(4);

        tip = 3;
        issuer++;
        await(own);
        await(4);
        pass(510);

        assertThat(outcomes).containsExactly("answered", "answered", "ahead_of_tip", "ahead_of_tip");
    }

    private void answerFromTheTip() {
        answerer = to -> to.answered(tipName(), new Answer(Status.OK, ByteBuffer.allocate(0)));
    }

    /** A fork takes the block off the chain just after it was checked. */
    @Test
    void aBatchThatWillNameNoBlockIsCheckedAgainBeforeItReachesTheNode() throws IOException {
        onChain = Passed.AT_THIS_TIP;
        AtomicInteger atTheNode = new AtomicInteger();
        byte[] batch = """
                [{"jsonrpc":"2.0","id":1,"method":"eth_blockNumber"},{"jsonrpc":"2.0","id":2,"method":"eth_gasPrice"}]""".getBytes(UTF_8);
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (ScriptedServer node = new ScriptedServer((_, _) -> IntNode.valueOf(atTheNode.incrementAndGet()));
                Upstream upstream = new Upstream(node.url(), new UpstreamMethods(List.of()))) {
            EventLoop loop = loops.next();
            Backend front = upstream.inFrontOf(this, loop);
            order = new LedgerAfter(front, loop);
            answerer = to -> {
                tip = 4;
                front.answer(Call.rpc(batch, InetAddress.getLoopbackAddress()), to);
            };

            loop.execute(() -> await(5));

            Awaitility.await().until(() -> !outcomes.isEmpty());
            assertThat(outcomes).containsExactly("ahead_of_tip");
            assertThat(atTheNode).hasValue(0);
        } finally {
            loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        calls++;
        if (call.isRpc()) {
            byte[] replies = "[{\"result\":\"0x4\"}]".getBytes(UTF_8);
            recipient.answered(tipName(), new Answer(Status.OK, ByteBuffer.wrap(replies)));
            return;
        }
        boolean passed = ((Route.HasPassed) call.route()).block().height() <= tip;
        recipient.answered(tipName(), (passed ? onChain : Passed.NOT_YET).answer());
    }

    @Override
    public boolean ready() {
        return true;
    }

    private TipName tipName() {
        return new TipName(tip, name(tip), issuer);
    }

    private void await(long height) {
        await(new LedgerToken(name(height), TipId.NO_ISSUER));
    }

    private void await(LedgerToken token) {
        order.answer(token, InetAddress.getLoopbackAddress(), CallDeadline.fromNow(), answerer, new Recipient() {
            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public void answered(TipName named, Answer answer) {
                outcomes.add("answered");
            }

            @Override
            public void refused(Refused why) {
                outcomes.add(why.code());
            }
        });
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }

    private static BlockName name(long height) {
        return new BlockName(height, new Hash(0, 0, 0, height));
    }
}
