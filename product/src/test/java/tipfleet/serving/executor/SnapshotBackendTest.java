package tipfleet.serving.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.QueryShare.Lacks;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.CallDeadline;
import tipfleet.serving.answer.QueryMetrics;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.rpc.JsonRpc;
import tipfleet.storage.store.DamagedDataException;

class SnapshotBackendTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long LONGEST_ROUND_NANOS = Duration.ofSeconds(20).toNanos();

    @Test
    void aLoopGivesWayToALateImportInTheMiddleOfALongRound() throws Exception {
        EventLoopGroup loops = Transport.eventLoops("saturated", 1);
        var metrics = new QueryMetrics(new PrometheusRegistry());
        var source = new SnapshotSource(new Closed(), new JsonRpc(), metrics, Duration.ZERO, false, 1, 2);
        SnapshotBackend backend = source.backendOf(loops.next());
        try {
            boolean slept =
                    loops.submit(() -> sleepsInOneRound(source, backend)).get();

            assertThat(slept).isTrue();
        } finally {
            source.importsFirst.close();
            Transport.stop(loops);
        }
    }

    @Test
    void aCallThatHasWaitedAlreadyIsRefusedAtItsDeadlineThoughTheGateHasNotDecided() {
        EventLoopGroup loops = Transport.eventLoops("undecided", 1);
        var metrics = new QueryMetrics(new PrometheusRegistry());
        SnapshotBackend backend = new SnapshotSource(new Closed(), new JsonRpc(), metrics, Duration.ZERO, false, 1, 2)
                .backendOf(loops.next());
        var deadline = CallDeadline.since(System.nanoTime() - CallDeadline.CHEAP_NANOS);
        Call call = Call.hasPassed(new BlockName(1, new Hash(1, 1, 1, 1)), InetAddress.getLoopbackAddress(), deadline);
        var client = new Client();
        try {
            loops.execute(() -> backend.answer(call, client));

            assertThat(client.refusal).succeedsWithin(Duration.ofSeconds(10)).isEqualTo(Refusals.TOO_SLOW);
        } finally {
            Transport.stop(loops);
        }
    }

    private static boolean sleepsInOneRound(SnapshotSource source, SnapshotBackend backend) {
        long sleeps = sleeps();
        long startNanos = System.nanoTime();
        while (sleeps() == sleeps && System.nanoTime() - startNanos < LONGEST_ROUND_NANOS) {
            // Only a chosen block limits queries on a machine with idle cores, and it does so for half a second.
            boolean lacking =
                    (System.nanoTime() - startNanos) / Duration.ofMillis(500).toNanos() % 2 == 0;
            source.importsFirst.setLacking(new Lacks(lacking, List.of(), List.of()));
            backend.answerAt(
                    1, new Hash(1, 1, 1, 1), Call.rpc(new byte[0], InetAddress.getLoopbackAddress()), new Client());
        }
        return sleeps() > sleeps;
    }

    private static long sleeps() {
        return THREADS.getThreadInfo(Thread.currentThread().threadId()).getWaitedCount();
    }

    /** It never decides, so that no call leaves a task on the loop. */
    private static final class Closed implements TipGate {
        @Override
        public void admit(Consumer<Admission> callback) {}

        @Override
        public void admit(long epoch, Hash block, Consumer<Admission> callback) {}

        @Override
        public boolean ready() {
            return false;
        }

        @Override
        public void damaged(DamagedDataException cause) {}
    }

    private static final class Client implements Recipient {
        final CompletableFuture<Refused> refusal = new CompletableFuture<>();

        @Override
        public boolean isWaiting() {
            return true;
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {}

        @Override
        public void refused(Refused refused) {
            refusal.complete(refused);
        }
    }
}
