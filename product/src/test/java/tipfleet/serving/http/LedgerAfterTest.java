package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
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

/** The backend's chain has every block up to its tip, and time passes only when the test says so. */
class LedgerAfterTest implements Backend {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final LedgerAfter order = new LedgerAfter(this, channel.eventLoop());
    private final List<String> outcomes = new ArrayList<>();
    private long tip = 5;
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
        answerer = to -> to.answered(new TipName(tip, name(tip)), new Answer(Status.OK, ByteBuffer.allocate(0)));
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

    @Override
    public void answer(Call call, Recipient recipient) {
        calls++;
        boolean passed = ((Route.HasPassed) call.route()).block().height() <= tip;
        recipient.answered(new TipName(tip, name(tip)), (passed ? onChain : Passed.NOT_YET).answer());
    }

    @Override
    public boolean ready() {
        return true;
    }

    private void await(long height) {
        order.answer(name(height), InetAddress.getLoopbackAddress(), CallDeadline.fromNow(), answerer, new Recipient() {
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
