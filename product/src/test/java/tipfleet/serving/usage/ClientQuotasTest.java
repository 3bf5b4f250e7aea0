package tipfleet.serving.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.github.bucket4j.TimeMeter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.runtime.os.Reloading;
import tipfleet.runtime.os.SetupException;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.api.Status;

class ClientQuotasTest {
    private static final String BALANCE =
            "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBalance\",\"params\":[\"0x" + "a1".repeat(20) + "\"]}";
    private static final long SECOND = 1_000_000_000;

    private long nowNanos;

    private final ClientQuotas quotas = new ClientQuotas(new TimeMeter() {
        @Override
        public long currentTimeNanos() {
            return nowNanos;
        }

        @Override
        public boolean isWallClockBased() {
            return false;
        }
    });

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final RequestMeter meter = new RequestMeter(quotas, null, new QueryMetrics(registry));

    @TempDir
    private Path folder;

    @Test
    void steadyClientAtTenTimesItsQuotaGetsItsQuota() {
        quotas.set(Map.of("alice", 5L));
        assertThat(admitted("alice", 100)).isEqualTo(50);

        long answered = 0;
        for (int i = 0; i < 60 * 50; i++) {
            nowNanos += SECOND / 50;
            answered += admitted("alice", 1);
        }

        assertThat(answered).isEqualTo(60 * 5);
    }

    @Test
    void batchLargerThanTheQuotaIsAnsweredAndThenPaidOff() {
        quotas.set(Map.of("alice", 10L));
        Bill batch = bill(
                "alice",
                Sender.UNSAID,
                "[" + String.join(",", Collections.nCopies(1000, BALANCE)) + "]",
                Bill.Kind.REQUEST);

        assertThat(batch.admit()).isTrue();

        assertThat(batch.cost()).isEqualTo(1000);
        assertThat(batch.secondsToWait()).isEqualTo(91);
        nowNanos += 90 * SECOND;
        assertThat(admitted("alice", 1)).isZero();
        nowNanos += SECOND;
        assertThat(admitted("alice", 20)).isEqualTo(10);
    }

    @Test
    void callsToTheNodeAreChargedEvenIfTheClientHangsUp() {
        quotas.set(Map.of("alice", 2L));
        Bill call = bill("alice", Sender.UNSAID, BALANCE, Bill.Kind.REQUEST);
        call.admit();

        call.plansNodeCalls(100);
        call.callsNode();
        call.unanswered("cancelled");
        call.leavesNode();

        assertThat(admitted("alice", 20)).isEqualTo(4);
    }

    @Test
    void streamOutlastsItsClientsRequestsAndEndsAfterAPeriodsDebt() {
        quotas.set(Map.of("alice", 1L));
        admitted("alice", 10);

        assertThat(turns(": confirmed\n\n", 100)).isEqualTo(100);
        assertThat(turns("event: tip\n\n", 100)).isEqualTo(10);
        assertThat(bill("alice", Sender.UNSAID, BALANCE, Bill.Kind.PART).admit())
                .isTrue();
    }

    @Test
    void eachUnlistedClientHasTheStarsQuotaInBoundedMemoryUnderOneLabel() {
        quotas.set(Map.of("*", 1L, "alice", 2L));
        meter.describeIn(registry);

        assertThat(admitted("bob", 30)).isEqualTo(10);
        assertThat(admitted("carol", 30)).isEqualTo(10);
        IntStream.range(0, ClientQuotas.MAX_UNLISTED + 1000).forEach(i -> admitted("stranger-" + i, 1));

        assertThat(quotas.unlistedClients()).isLessThanOrEqualTo(ClientQuotas.MAX_UNLISTED);
        assertThat(new String(meter.metrics.scrape(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("tipfleet_gateway_client_refusals")))
                .containsExactly(
                        "tipfleet_gateway_client_refusals_total{client=\"*\"} 40.0",
                        "tipfleet_gateway_client_refusals_total{client=\"alice\"} 0.0");
    }

    @Test
    void statedQuotaOnlyLimitsAClientThatTheFileDoesNot() {
        assertThat(admitted("proxy", new Sender("alice", 3, null, false), 30)).isEqualTo(3);
        assertThat(admitted("proxy", new Sender("bob", 3, null, false), 30)).isEqualTo(3);
        assertThat(admitted("mallory", new Sender("carol", 3, null, false), 30)).isEqualTo(3);
        assertThat(admitted("proxy", new Sender("carol", 3, null, false), 30)).isEqualTo(3);

        quotas.set(Map.of("*", 1L, "alice", 2L));

        assertThat(admitted("alice", new Sender(null, 1000, null, false), 30)).isEqualTo(20);
        assertThat(admitted("mallory", new Sender("dave", 1000, null, false), 30))
                .isEqualTo(10);
        assertThat(admitted("mallory", new Sender("erin", 1000, null, false), 30))
                .isZero();
    }

    @Test
    void changedFileKeepsOtherNamesDebtsAndABadOneChangesNothing() throws IOException {
        Path file = Files.writeString(folder.resolve("quotas"), "# paid\nalice 1\nbob 1 # trial\n");
        var setting = new Reloading<>("quotas", () -> QuotaFile.read(file));
        quotas.set(setting.current());
        admitted("alice", 10);
        admitted("bob", 10);

        Files.writeString(file, "alice 1\nbob lots\n");
        assertThat(setting.poll()).isEmpty();
        Files.writeString(file, "alice 1\r\nbob 3\r\n");
        quotas.set(setting.poll().orElseThrow());

        assertThat(admitted("alice", 100)).isZero();
        assertThat(admitted("bob", 100)).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bob",
                "bob 0",
                "bob -1",
                "bob 1.5",
                "bob 1 2",
                "bob 100000000",
                "a,b 1",
                "10.0.0.0/8 1",
                "2001:db8::/32 1",
                "trial-* 1",
                "b\u00e9 1",
                "b\0 1",
                "alice 2"
            })
    void badLineIsNamedByItsNumber(String line) throws IOException {
        Path file = Files.writeString(folder.resolve("quotas"), "alice 1\n\n" + line);

        assertThatThrownBy(() -> QuotaFile.read(file))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("quotas, line 3: ");
    }

    @Test
    void missingEmptyAndOversizedFilesAreRefused() throws IOException {
        Path file = folder.resolve("quotas");
        assertThatThrownBy(() -> QuotaFile.read(file)).hasMessageContaining("cannot read the quotas");
        Files.writeString(file, "");
        assertThatThrownBy(() -> QuotaFile.read(file)).hasMessageContaining("not 0");
        Files.writeString(
                file,
                IntStream.rangeClosed(0, QuotaFile.MAX_NAMES)
                        .mapToObj(i -> "c" + i + " 1\n")
                        .collect(Collectors.joining()));
        assertThatThrownBy(() -> QuotaFile.read(file)).hasMessageContaining("not 10001");
        Files.writeString(file, "#".repeat(3 << 20));
        assertThatThrownBy(() -> QuotaFile.read(file)).hasMessageContaining("over the limit");
    }

    private int turns(String text, int count) {
        int taken = 0;
        for (; taken < count; taken++) {
            Bill turn = bill("alice", Sender.UNSAID, BALANCE, Bill.Kind.TURN);
            if (!turn.admit()) {
                break;
            }
            turn.answered(Status.OK, ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)));
        }
        return taken;
    }

    private long admitted(String name, int requests) {
        return admitted(name, Sender.UNSAID, requests);
    }

    private long admitted(String name, Sender sender, int requests) {
        return IntStream.range(0, requests)
                .filter(_ -> bill(name, sender, BALANCE, Bill.Kind.REQUEST).admit())
                .count();
    }

    private Bill bill(String name, Sender sender, String body, Bill.Kind kind) {
        Client client = Client.named(name);
        return meter.open(client, sender, Call.rpc(body.getBytes(StandardCharsets.UTF_8), client.share()), kind, 0);
    }
}
