package tipfleet.serving.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.serving.gateway.ScriptedReplica.Mood;
import tipfleet.serving.http.TestServer;
import tipfleet.serving.http.Wire;

class ServerTimingTest {
    /** A replica that is {@code WORKING} says that the call waits for old history. */
    @ParameterizedTest
    @CsvSource({"STUCK, replica", "WORKING, archive"})
    void keptCallShowsAsTheWaitOfWhatKeptIt(Mood mood, String part) throws Exception {
        try (ScriptedReplica replica = new ScriptedReplica("only");
                TestGateway front =
                        new TestGateway(2, () -> new TipId(1, 1, 1, new Hash(0, 0, 0, 1)), replica.endpoint());
                Wire client = new Wire(front.port())) {
            front.awaitReady(1);
            replica.mood = mood;
            client.send(Wire.request("GET", "/v1/blocks/8", "Ledger-Timing: true"));
            TestServer.eventually().until(replica::isKeepingACall);
            Thread.sleep(400);
            replica.answerKept();

            String timing = client.read().headers().get("Server-Timing");

            assertThat(millis(timing, part)).isBetween(100.0, millis(timing, "total"));
            assertThat(millis(timing, "replica") + millis(timing, "archive")).isLessThan(millis(timing, "total") + 0.2);
            assertThat(millis(timing, "archive") > 0).isEqualTo(mood == Mood.WORKING);
            assertThat(front.slowLines).singleElement().asString().contains("\"replicas\":[\"only\"]");
        }
    }

    private static double millis(String timing, String part) {
        Matcher found = Pattern.compile(part + ";dur=([0-9.]+)").matcher(timing);
        assertThat(found.find()).as(timing).isTrue();
        return Double.parseDouble(found.group(1));
    }
}
