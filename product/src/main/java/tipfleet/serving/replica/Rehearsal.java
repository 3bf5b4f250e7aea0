package tipfleet.serving.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.net.Transport;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate;
import tipfleet.serving.answer.SnapshotSource;
import tipfleet.serving.http.QueryLimits;
import tipfleet.serving.http.QueryServer;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.DamagedDataException;
import tipfleet.storage.store.Snapshot;
import tipfleet.storage.store.StoredTransaction;

/**
 * Queries a restarted replica's own store while it waits for a leader, and throws the answers away.
 *
 * <p>After a restart of the whole fleet, every client's backlog meets code that has never run, and an interpreted answer costs
 * twenty compiled ones. Until a leader speaks the replica has nothing else to do, so this delays no catching up.
 */
final class Rehearsal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** The quick compiler takes a method after 200 calls, or some more while it is busy. */
    private static final int ROUNDS = 500;

    /** One round in so many reads old blocks, which may be in the archive. */
    private static final int ROUNDS_PER_OLD_BLOCK = 2;

    /** These have not settled, so they are on this disk. */
    private static final int RECENT_BLOCKS = 8;

    /** Its answers are from no proved tip, so it listens where no client is sent, and on no port of the replica's. */
    private static final Endpoint PRIVATE = new Endpoint("127.119.97.114", 0);

    private static final int CLOSE_PATIENCE_MILLIS = 3000;
    private static final int LOOK_MILLIS = 20;

    private final BlockStore store;
    private final RandomGenerator random = new SplittableRandom();
    private final Thread thread = Thread.ofPlatform().daemon().name("rehearsal").unstarted(this::run);
    private volatile boolean over;

    Rehearsal(BlockStore store) {
        this.store = store;
    }

    void start() {
        thread.start();
    }

    /** Never blocks. */
    void stop() {
        over = true;
    }

    /** It waits only for a moment, since the disk may hang. */
    @Override
    public void close() {
        stop();
        try {
            thread.join(CLOSE_PATIENCE_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try {
            while (!over && store.inventory().recovering()) {
                Thread.sleep(LOOK_MILLIS);
            }
            int rounds = play(ROUNDS, new PrometheusRegistry());
            if (rounds > 0) {
                LOG.info("rehearsed {} rounds of queries while waiting for a leader", rounds);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOG.info("the rehearsal of queries ended early: {}", e.toString());
        }
    }

    /** Queries the newest block that the store holds, and returns how many rounds it made. */
    int play(int mostRounds, PrometheusRegistry metrics) throws IOException {
        for (BlockInfo block :
                over ? List.<BlockInfo>of() : store.inventory().unsettled().reversed()) {
            try (Snapshot snapshot = store.pin(block.hash())) {
                if (snapshot != null) {
                    TipGate gate = new OpenGate(new TipGate.Admitted(new Tip(0, block, -1), snapshot));
                    return playOn(snapshot, QueryPort.source(gate, metrics, QueryLimits.DEFAULT), mostRounds);
                }
            }
        }
        return 0;
    }

    private int playOn(Snapshot snapshot, SnapshotSource source, int mostRounds) throws IOException {
        EventLoopGroup loop = Transport.eventLoops("rehearsal", 1);
        int rounds = 0;
        try (QueryServer server = new QueryServer(
                PRIVATE, QueryLimits.DEFAULT, source.rpc, source.metrics, source::backendOf, List.of(), loop)) {
            for (; rounds < mostRounds && !over; rounds++) {
                ask(server.port(), paths(snapshot, rounds));
            }
        } finally {
            Transport.stop(loop);
        }
        return rounds;
    }

    /** Each route once, with keys of a recent block. */
    private List<String> paths(Snapshot snapshot, int round) {
        long top = snapshot.header().height();
        BlockHeader recent = snapshot.block(top - random.nextInt(RECENT_BLOCKS));
        BlockHeader block = recent == null ? snapshot.header() : recent;
        long height = round % ROUNDS_PER_OLD_BLOCK == 0 ? random.nextLong(top + 1) : block.height();
        List<String> paths = new ArrayList<>(List.of(
                "/v1/tip",
                "/v1/blocks/" + height,
                "/v1/blocks/" + block.hash(),
                "/v1/blocks/" + height + "/transactions?limit=3",
                "/v1/transactions/" + new Hash(random.nextLong(), random.nextLong(), random.nextLong(), 0)));
        for (StoredTransaction stored :
                snapshot.transactions(block, random.nextInt(Math.max(1, block.transactionCount())), 1)) {
            Transaction transaction = stored.transaction();
            paths.add("/v1/transactions/" + transaction.hash());
            paths.add("/v1/accounts/" + transaction.from());
            paths.add("/v1/accounts?address=" + transaction.from() + "&address=" + transaction.from());
            paths.add("/v1/accounts/" + transaction.from() + "/transactions");
        }
        return paths;
    }

    /** On a new connection, as in a wave of clients. A real HTTP client would have to be compiled too. */
    private static void ask(int port, List<String> paths) throws IOException {
        StringBuilder requests = new StringBuilder();
        paths.forEach(path -> requests.append("GET ").append(path).append(" HTTP/1.1\r\nHost: localhost\r\n\r\n"));
        requests.append("GET /health/ready HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
        try (Socket socket = new Socket(PRIVATE.host(), port)) {
            socket.getOutputStream().write(requests.toString().getBytes(ISO_8859_1));
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    private record OpenGate(Admitted admitted) implements TipGate {
        @Override
        public void admit(Consumer<Admission> callback) {
            callback.accept(admitted.snapshot().tryRetain() ? admitted : Refusals.STOPPING);
        }

        @Override
        public boolean ready() {
            return true;
        }

        @Override
        public void damaged(DamagedDataException cause) {
            // The store has already noted what to repair.
        }
    }
}
