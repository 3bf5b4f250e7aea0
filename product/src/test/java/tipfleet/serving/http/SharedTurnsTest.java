package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;

class SharedTurnsTest implements Backend, Recipient {
    private final EmbeddedChannel loop = new EmbeddedChannel();
    private final SharedTurns turns = new SharedTurns(this, loop.eventLoop());
    private final List<Recipient> calls = new ArrayList<>();
    private final List<String> heard = new ArrayList<>();
    private final List<String> payers = new ArrayList<>();
    private InetAddress client = InetAddress.getLoopbackAddress();

    @Test
    void streamsAtOnePositionMakeOneCallAndEachGetsTheWholeAnswer() {
        for (int i = 0; i < 450; i++) {
            ask(false, "9");
        }
        runLoop();
        assertThat(calls).hasSize(1);

        calls.getFirst().answered(null, new Answer(Status.OK, US_ASCII.encode("event")));
        runLoop();

        assertThat(heard).isEqualTo(Collections.nCopies(450, "event"));
    }

    @Test
    void noStreamSharesTheCallOfAnotherKindOrPositionOrOneThatWasMadeBeforeItAsked() {
        ask(false, "9");
        ask(true, "9");
        ask(false, "8");
        runLoop();
        ask(false, "9");
        runLoop();

        assertThat(calls).hasSize(4);
    }

    @Test
    void allHearARefusalUnlessItMayBeTheFirstClientsOwn() {
        for (Refused refused : List.of(Refusals.NO_REPLICA, Refusals.FLEET_FULL)) {
            ask(false, "9");
            ask(false, "9");
            runLoop();
            calls.removeFirst().refused(refused);
        }

        assertThat(heard).containsExactly("no_replica", "no_replica");
        runLoop();
        assertThat(calls).hasSize(1);
        calls.getFirst().answered(null, new Answer(Status.OK, US_ASCII.encode("event")));
        assertThat(heard).endsWith("event", "event");
    }

    @Test
    void aTurnThatIsRefusedAsOverloadedIsAskedForOnceInEachClientsName() {
        for (int i = 0; i < 450; i++) {
            client = InetAddress.ofLiteral("192.0.2." + i / 150);
            ask(false, "9");
        }

        for (runLoop(); !calls.isEmpty(); runLoop()) {
            calls.removeFirst().refused(Refusals.FLEET_FULL);
        }

        assertThat(payers).containsExactly("192.0.2.0", "192.0.2.1", "192.0.2.2", "192.0.2.0");
        assertThat(heard).isEqualTo(Collections.nCopies(450, "overloaded"));
    }

    @Test
    void aTurnThatWaitedBehindItsFirstClientsOtherCallsIsAskedForInAnothersName() {
        for (Refused refused : List.of(Refusals.TOO_SLOW, Refusals.NO_HISTORY, Refusals.NO_REPLICA)) {
            for (String address : List.of("192.0.2.1", "192.0.2.2")) {
                client = InetAddress.ofLiteral(address);
                ask(false, "9");
            }
            runLoop();

            calls.removeFirst().refused(refused);
            runLoop();

            assertThat(heard).isEmpty();
            assertThat(payers).endsWith("192.0.2.1", "192.0.2.2");
            calls.clear();
        }
    }

    @Test
    void aCrowdOfClientsMakesFewCallsInAnOverload() {
        for (int i = 0; i < 250; i++) {
            client = InetAddress.ofLiteral("192.0.2." + i);
            ask(false, "9");
        }

        for (runLoop(); !calls.isEmpty(); runLoop()) {
            calls.removeFirst().refused(Refusals.FLEET_FULL);
        }

        assertThat(payers).hasSizeLessThan(10);
        assertThat(heard).hasSize(250);
    }

    private void ask(boolean everyBlock, String position) {
        var route = new Route.Stream(everyBlock, null, null);

        turns.answer(
                route,
                new Call(
                        route,
                        "",
                        position,
                        Bytes.EMPTY,
                        client,
                        CallDeadline.since(System.nanoTime() + TimeUnit.HOURS.toNanos(1))),
                this);
    }

    private void runLoop() {
        do {
            loop.runPendingTasks();
            loop.advanceTimeBy(1, TimeUnit.MILLISECONDS);
        } while (loop.runScheduledPendingTasks() >= 0);
    }

    @Override
    public void answer(Call call, Recipient recipient) {
        calls.add(recipient);
        payers.add(call.client().getHostAddress());
    }

    @Override
    public boolean ready() {
        return true;
    }

    @Override
    public boolean isWaiting() {
        return true;
    }

    @Override
    public void answered(TipName tip, Answer answer) {
        heard.add(US_ASCII.decode(answer.body()).toString());
    }

    @Override
    public void refused(Refused refused) {
        heard.add(refused.code());
    }
}
