package tipfleet.lab.load;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.record.RecordWriter;
import tipfleet.lab.report.IntervalStats;
import tipfleet.lab.report.Line;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.DescriptorTable;
import tipfleet.runtime.os.Resources;
import tipfleet.runtime.os.SetupException;

/** A running load client. */
public final class LoadRun implements AutoCloseable {
    private final Resources resources = new Resources();
    private final int threads;
    private final RunTimes times;
    private final Consumer<Line> results;

    /** Compresses and writes seconds, which the client threads must not wait for. It alone uses {@link #partial}. */
    private final ExecutorService collector = resources.add(Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("load-results").daemon().factory()));

    private final Map<Long, List<IntervalStats>> partial = new HashMap<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    private LoadRun(LoadSettings settings, Consumer<Line> results) {
        this.results = results;
        threads = settings.threads();
        times = new RunTimes(settings);
    }

    /** Starts a run, whose results go out line by line as they become known. The caller closes the ledger. */
    public static LoadRun start(LoadSettings settings, FollowedLedger ledger, Consumer<Line> results)
            throws IOException {
        var run = new LoadRun(settings, results);
        try {
            run.launch(settings, ledger);
            return run;
        } catch (IOException | RuntimeException e) {
            run.resources.close();
            throw e;
        }
    }

    /** When the warm-up ends. */
    public Instant measuredFrom() {
        return Instant.ofEpochMilli(times.startMicros() / 1000);
    }

    /** Returns when every request has ended, and every line has gone out. */
    public void await() throws IOException, InterruptedException {
        try {
            finished.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw new IOException(failure.getMessage() + ": " + failure.getCause(), failure);
            }
            throw new IllegalStateException("the load client failed", e.getCause());
        }
    }

    /** Sends nothing after the present second, and waits for the requests already begun. */
    @Override
    public void close() {
        times.endSoon();
        finished.exceptionally(failure -> null).join();
        resources.close();
    }

    private void launch(LoadSettings settings, FollowedLedger ledger) throws IOException {
        if (times.endMicros() <= times.firstMicros()) {
            throw new SetupException("a run from " + measuredFrom() + " is already over; it is now " + Instant.now());
        }
        var records = new ArrayList<@Nullable RecordWriter>();
        LoadSettings.Recording recording = settings.recording();
        while (records.size() < threads) {
            records.add(recording == null ? null : resources.add(recording.newWriter()));
        }
        DescriptorTable.grow();
        EventLoopGroup loops = Transport.eventLoops("load", threads);
        resources.add(() -> Transport.stop(loops));
        var random = new SplittableRandom(settings.seed());
        var clients = new ArrayList<ClientThread>();
        for (RecordWriter record : records) {
            clients.add(new ClientThread(loops.next(), settings, ledger, times, random.split(), record, this::collect));
        }
        for (int chain = 1; recording != null && chain <= recording.chains(); chain++) {
            clients.get(chain % threads).addChain(chain);
        }
        results.accept(new Line.Start(measuredFrom().getEpochSecond()));
        CompletableFuture.allOf(
                        clients.stream().map(client -> watched(client.start())).toArray(CompletableFuture[]::new))
                .thenRunAsync(() -> finished.complete(null), collector);
    }

    private CompletableFuture<Void> watched(CompletableFuture<Void> work) {
        return work.whenComplete((done, failure) -> {
            if (failure != null) {
                finished.completeExceptionally(failure);
            }
        });
    }

    private void collect(IntervalStats share) {
        watched(CompletableFuture.runAsync(() -> merge(share), collector));
    }

    private void merge(IntervalStats share) {
        List<IntervalStats> shares = partial.computeIfAbsent(share.second(), second -> new ArrayList<>());
        shares.add(share);
        if (shares.size() == threads) {
            var whole = new IntervalStats(share.second());
            shares.forEach(whole::add);
            partial.remove(share.second());
            results.accept(whole.toLine());
        }
    }
}
