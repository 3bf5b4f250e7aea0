package tipfleet.query;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.chain.BlockInfo;
import tipfleet.chain.Endpoint;
import tipfleet.chain.Tip;
import tipfleet.ledger.Address;
import tipfleet.ledger.BlockHeader;
import tipfleet.ledger.Hash;
import tipfleet.net.Transport;
import tipfleet.node.LowPriority;
import tipfleet.store.DamagedDataException;
import tipfleet.store.Snapshot;
import tipfleet.store.StoredTransaction;

/**
 * Sends queries of every kind through a private server, so that a replica's first clients meet compiled code. That
 * server answers from a block that may not be the tip, so it stops listening as soon as it has its one client.
 */
final class WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int NICE = 5;

    /** Code that runs once a round has reached the optimising compiler by then, at the replica's thresholds. */
    private static final int FEWEST_ROUNDS = 3000;

    private static final int ROUNDS_PER_CHECK = 1000;
    private static final int QUIET_MILLIS = 100;
    private static final int BLOCKS_BACK = 64;
    private static final int READ_TIMEOUT_MILLIS = 10_000;

    /** Ends each round, and its response is known by its last bytes. */
    private static final String LAST_TARGET = "/health/live";

    private static final String LAST_BYTES =
            US_ASCII.decode(new Bodies().health("live")).toString();

    private final Snapshot snapshot;
    private final SplittableRandom random = new SplittableRandom(0);
    private final byte[] received = new byte[64 << 10];

    private WarmUp(Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    /** Waits for at most the budget, however little of the processor the warm-up gets. Its failure is only logged. */
    static void run(Snapshot snapshot, Duration budget) {
        if (!snapshot.tryRetain()) {
            return;
        }
        long deadlineNanos = System.nanoTime() + budget.toNanos();
        // Both ends yield to the compiler, which on one core is what the warm-up is waiting for.
        Thread thread = LowPriority.threads("warm-up", NICE).newThread(() -> {
            try (snapshot) {
                serveAndAsk(snapshot, deadlineNanos);
            } catch (IOException | RuntimeException e) {
                LOG.warn("the warm-up was cut short: {}", e.toString());
            }
        });
        thread.start();
        try {
            thread.join(budget);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The server's loop is started from this thread, and so inherits its priority. */
    private static void serveAndAsk(Snapshot snapshot, long deadlineNanos) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Endpoint anyPort = new Endpoint(loopback.getHostAddress(), 0);
        EventLoopGroup loops = Transport.eventLoops("warm-up", 1);
        Stand stand = new Stand(snapshot);
        try (QueryServer server =
                        QueryServer.start(anyPort, QueryLimits.DEFAULT, stand, stand, new PrometheusRegistry(), loops);
                Socket socket = new Socket(loopback, server.port())) {
            socket.setSoTimeout(READ_TIMEOUT_MILLIS);
            socket.setTcpNoDelay(true);
            WarmUp warmUp = new WarmUp(snapshot);
            warmUp.exchange(socket, List.of("/metrics"));
            server.stopListening();
            warmUp.askUntilCompiled(socket, deadlineNanos);
        } finally {
            Transport.stop(loops);
        }
    }

    private void askUntilCompiled(Socket socket, long deadlineNanos) throws IOException {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        long compilingMillis = 0;
        for (int round = 1; System.nanoTime() - deadlineNanos < 0; round++) {
            exchange(socket, targets());
            if (round % ROUNDS_PER_CHECK == 0) {
                long before = compilingMillis;
                compilingMillis = compiler.getTotalCompilationTime();
                if (round >= FEWEST_ROUNDS && compilingMillis - before < QUIET_MILLIS) {
                    return;
                }
            }
        }
    }

    /** Hits and misses of each route, around a transaction drawn from the recent blocks. */
    private List<String> targets() {
        BlockHeader tip = snapshot.header();
        BlockHeader drawn = snapshot.block(Math.max(0, tip.height() - random.nextInt(BLOCKS_BACK)));
        BlockHeader block = drawn == null ? tip : drawn;
        List<StoredTransaction> found =
                snapshot.transactions(block, random.nextInt(Math.max(1, block.transactionCount())), 1);
        Hash absent = new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
        Address unknown = new Address(random.nextLong(), random.nextLong(), random.nextInt());
        Address known =
                found.isEmpty() ? unknown : found.getFirst().transaction().from();
        String cursor = found.isEmpty() ? "" : Cursor.at(found.getFirst()).toString();
        return List.of(
                "/v1/tip",
                "/v1/blocks/" + block.height(),
                "/v1/blocks/" + (random.nextBoolean() ? block.hash() : absent),
                "/v1/blocks/" + block.height() + "/transactions?limit=2",
                "/v1/transactions/"
                        + (found.isEmpty()
                                ? absent
                                : found.getFirst().transaction().hash()),
                "/v1/transactions/" + absent,
                "/v1/accounts/" + known,
                "/v1/accounts/" + unknown,
                IntStream.range(0, 3)
                        .mapToObj(i -> "address=" + (i == 0 ? unknown : known))
                        .collect(Collectors.joining("&", "/v1/accounts?", "")),
                "/v1/accounts/" + (random.nextInt(8) == 0 ? unknown : known) + "/transactions"
                        + (random.nextBoolean() ? "" : "?limit=5&cursor=" + cursor));
    }

    private void exchange(Socket socket, List<String> targets) throws IOException {
        for (String target : targets) {
            send(socket, target);
        }
        send(socket, LAST_TARGET);
        InputStream in = socket.getInputStream();
        String tail = "";
        while (!tail.endsWith(LAST_BYTES)) {
            int count = in.read(received);
            if (count < 0) {
                throw new IOException("closed by the server");
            }
            int kept = Math.min(count, LAST_BYTES.length());
            tail = tail.substring(Math.max(0, tail.length() - LAST_BYTES.length()))
                    + new String(received, count - kept, kept, US_ASCII);
        }
    }

    private static void send(Socket socket, String target) throws IOException {
        String request = "GET " + target + " HTTP/1.1\r\nHost: localhost\r\nAccept: */*\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
    }

    /** Stands in for the rest of the replica. Damage is left for real queries to meet and report. */
    private static final class Stand implements TipGate, RpcHandler {
        private static final int REQUESTS_PER_TIP = 500;

        private final Snapshot snapshot;
        private final BlockInfo block;
        private Admitted admitted;
        private long requests;

        Stand(Snapshot snapshot) {
            this.snapshot = snapshot;
            block = new BlockInfo(snapshot.header(), 0, snapshot.header().hash());
            admitted = nextTip();
        }

        /** Fails now and then, or the first real handover would be a surprise that throws compiled code away. */
        @Override
        public @Nullable Admitted tryAdmit() {
            return ++requests % REQUESTS_PER_TIP != 0 && snapshot.tryRetain() ? admitted : null;
        }

        @Override
        public void admit(Consumer<Admission> callback) {
            admitted = nextTip();
            callback.accept(snapshot.tryRetain() ? admitted : Refusals.NOT_READY);
        }

        private Admitted nextTip() {
            return new Admitted(new Tip(requests, block, block.height()), snapshot);
        }

        @Override
        public boolean ready() {
            return false;
        }

        @Override
        public void damaged(DamagedDataException cause) {}

        @Override
        public Reply answer(byte[] body, Admitted tip) {
            return new Reply(Status.NO_CONTENT.code, false, new byte[0]);
        }

        @Override
        public byte[] refuse(byte[] body, String message) {
            return new byte[0];
        }
    }
}
