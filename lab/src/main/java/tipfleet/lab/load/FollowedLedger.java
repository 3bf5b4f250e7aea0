package tipfleet.lab.load;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.model.LedgerModel;
import tipfleet.lab.model.ModelBlock;
import tipfleet.lab.record.ReportedBlock;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.runtime.os.LowPriority;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;

/**
 * The model of the ledger that a fleet serves, and the newest block that this process has had an answer from. A
 * low-priority thread keeps the model ahead of that block, so that no client thread has to stop and generate one.
 */
public final class FollowedLedger implements AutoCloseable {
    static final String BLOCK_HEADER = "Ledger-Block";

    private static final int BLOCKS_AHEAD = 16;
    private static final int NICE = 10;
    private static final Duration FIRST_TIP_PATIENCE = Duration.ofSeconds(60);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ASK_PAUSE = Duration.ofMillis(100);

    private final LedgerModel model;
    private final AtomicReference<ModelBlock> newest;
    private final Thread generator = LowPriority.threads("model", NICE).newThread(this::stayAhead);

    /** In place of an interrupt, which would close the model's file under the generator. */
    private volatile boolean closed;

    private FollowedLedger(SyntheticName tip, @Nullable Path kept) throws IOException {
        model = new LedgerModel(tip.settings(), kept);
        newest = new AtomicReference<>(model.block(tip.sequence()));
        model.block(tip.sequence() + BLOCKS_AHEAD);
        generator.start();
    }

    /** Waits for any replica to have a tip, and regenerates the ledger that its hash spells out. */
    public static FollowedLedger of(List<URI> replicas, Duration neededFor) throws IOException, InterruptedException {
        return of(replicas, neededFor, null);
    }

    /** The same, with the blocks that an earlier client left in the file {@code kept}. */
    public static FollowedLedger of(List<URI> replicas, Duration neededFor, @Nullable Path kept)
            throws IOException, InterruptedException {
        ReportedBlock tip = firstTip(replicas);
        SyntheticName name = SyntheticName.of(tip.hash())
                .orElseThrow(() -> new SetupException("the fleet's tip, " + tip + ", is not a block of this version's"
                        + " synthetic ledger, so answers cannot be checked; publish with `tipfleet synthetic`"));
        requireRoom(name, neededFor, kept);
        return new FollowedLedger(name, kept);
    }

    /** Waits until each of the replicas has answered from a tip. */
    public static void awaitServing(List<URI> replicas) throws InterruptedException {
        for (URI replica : replicas) {
            firstTip(List.of(replica));
        }
    }

    public LedgerSettings settings() {
        return model.settings();
    }

    LedgerModel model() {
        return model;
    }

    ModelBlock newest() {
        return newest.getAcquire();
    }

    /** Notes an answer from this block, and returns whether it is newer than any before. */
    boolean advanceTo(ModelBlock tip) {
        for (ModelBlock seen = newest(); seen.sequence() < tip.sequence(); seen = newest()) {
            if (newest.compareAndSet(seen, tip)) {
                LockSupport.unpark(generator);
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        closed = true;
        LockSupport.unpark(generator);
        try (model) {
            generator.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void stayAhead() {
        while (!closed) {
            model.block(newest().sequence() + BLOCKS_AHEAD);
            LockSupport.park();
        }
    }

    private static ReportedBlock firstTip(List<URI> replicas) throws InterruptedException {
        long deadline = System.nanoTime() + FIRST_TIP_PATIENCE.toNanos();
        String outcome = "";
        try (var http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
            for (int i = 0; System.nanoTime() < deadline; i++) {
                URI url = replicas.get(i % replicas.size()).resolve("/v1/tip");
                try {
                    var request =
                            HttpRequest.newBuilder(url).timeout(ASK_TIMEOUT).build();
                    var response = http.send(request, HttpResponse.BodyHandlers.discarding());
                    if (response.statusCode() != 503) {
                        return ReportedBlock.parse(
                                response.headers().firstValue(BLOCK_HEADER).orElse(""));
                    }
                    outcome = url + " refused";
                } catch (IOException e) {
                    outcome = url + " could not be reached: " + e;
                } catch (IllegalArgumentException e) {
                    throw new SetupException(url + " is not a replica's: its answer names no block", e);
                }
                Thread.sleep(ASK_PAUSE);
            }
        }
        throw new SetupException("no replica had a tip within " + FIRST_TIP_PATIENCE.toSeconds() + " s; " + outcome);
    }

    private static void requireRoom(SyntheticName tip, Duration neededFor, @Nullable Path kept) throws IOException {
        LedgerSettings settings = tip.settings();
        long heap = Runtime.getRuntime().maxMemory();
        if (LedgerModel.heapBytes(settings) > heap * 0.9) {
            throw new SetupException("checking %,d accounts takes about %s of memory, and the heap may take %s"
                    .formatted(
                            settings.accounts(),
                            Units.formatBytes(LedgerModel.heapBytes(settings)),
                            Units.formatBytes(heap)));
        }
        Path folder = kept == null
                ? Path.of(System.getProperty("java.io.tmpdir"))
                : kept.toAbsolutePath().resolveSibling(".");
        long blocks = tip.sequence() + settings.blocksIn(neededFor) + BLOCKS_AHEAD;
        long needed = LedgerModel.fileBytes(settings, blocks)
                - (kept == null ? 0 : kept.toFile().length());
        long free = Files.getFileStore(folder).getUsableSpace();
        if (needed > free) {
            throw new SetupException("checking %,d blocks takes about %s more in %s, which has %s free; give --model"
                    .formatted(blocks, Units.formatBytes(needed), folder, Units.formatBytes(free)));
        }
    }
}
