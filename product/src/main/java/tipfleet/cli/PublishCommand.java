package tipfleet.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tipfleet.ingest.publish.BlockPipe;
import tipfleet.ingest.publish.BlockTimes;
import tipfleet.ingest.publish.BranchEnd;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.ReadAheadPipe;
import tipfleet.ingest.publish.ReadAheadPipe.Input;
import tipfleet.ingest.publish.Receipt;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.ingest.publish.StreamPublisher;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.MalformedBlockException;

@Command(name = "publish", description = "Post blocks, written as JSON, to the feed.")
final class PublishCommand implements Callable<Integer> {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    @Spec
    private CommandSpec spec;

    @Mixin
    private FeedOptions feed;

    @Parameters(paramLabel = "FILE", description = "One block or several, parents first; or - for standard input.")
    private Path file;

    @Option(
            names = "--wait",
            negatable = true,
            description =
                    "By default, wait a minute for the last block to be the tip. With --wait, fail unless it gets there. With --no-wait, return once every block has two copies.")
    private @Nullable Boolean awaitTip;

    @Option(names = "--stage", description = "Store and spread the blocks, but leave the head where it is.")
    private boolean stageOnly;

    @Option(
            names = "--patience",
            defaultValue = "30s",
            description = "How long to retry while the feed is away or busy.")
    private Duration patience;

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean needsTip = Boolean.TRUE.equals(awaitTip);
        if (needsTip && stageOnly) {
            throw new SetupException("--wait cannot go with --stage, since a staged block does not become the tip");
        }
        try (ApiClient api = new ApiClient(feed.credentials());
                InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file);
                StreamPublisher publisher =
                        new StreamPublisher(new FeedClient(api, feed.urls(), patience), stageOnly, this::print);
                ReadAheadPipe pipe = new ReadAheadPipe(new BlockPipe(in, System::nanoTime))) {
            try {
                publishAll(pipe, publisher);
            } catch (IOException | SetupException e) {
                // The fleet warns by itself of a fork that is too deep.
                if (!(e instanceof RefusedException refusal && refusal.code().equals("fork_too_deep"))) {
                    publisher.giveUp(pipe.rest());
                }
                throw e;
            }
            if (publisher.endsStaged() && needsTip) {
                throw new IOException("the last block has \"head\": false, so it does not become the tip");
            } else if (needsTip) {
                return print(publisher.awaitTip()) == Receipt.Status.TIP ? 0 : 1;
            } else if (awaitTip == null && !publisher.endsStaged()) {
                publisher.awaitTipUnlessHeld().ifPresent(this::print);
            }
            return 0;
        }
    }

    private void publishAll(ReadAheadPipe in, StreamPublisher publisher) throws IOException, InterruptedException {
        boolean mayBeLive = !Files.isRegularFile(file);
        long pauseNanos = mayBeLive ? BlockPipe.DRY.toNanos() : Long.MAX_VALUE;
        if (mayBeLive) {
            publisher.expectPauses();
        }
        BlockTimes times = new BlockTimes();
        BranchEnd end = new BranchEnd();
        long startNanos = System.nanoTime();
        long shownNanos = startNanos;
        for (int blocks = 0, postedAlready = 0; ; ) {
            switch (in.poll(pauseNanos)) {
                case null -> {
                    OptionalLong dryAtNanos = in.takenUpTo();
                    if (dryAtNanos.stream().anyMatch(end::isReached)) {
                        publisher.finishOutgrownBranch();
                    }
                    if (dryAtNanos.isPresent()) {
                        publisher.reportRest();
                    }
                }
                case Input.Next(BlockJson.Exported next, long _, Instant came, long pipeNanos) -> {
                    if (postedAlready == 0) {
                        postedAlready = publisher.publishSome(Stream.concat(Stream.of(next), in.waiting().stream())
                                .toList());
                    }
                    postedAlready--;
                    boolean madeLater = times.endsFork(next.block().header(), publisher.holdsBlockBack(), came);
                    if (mayBeLive
                            && end.blockCame(publisher.hasOutgrownHead(), madeLater, pipeNanos, System.nanoTime())) {
                        publisher.finishOutgrownBranch();
                    }
                    blocks++;
                    if (!mayBeLive && System.nanoTime() - shownNanos >= PROGRESS_INTERVAL.toNanos()) {
                        shownNanos = System.nanoTime();
                        showProgress(
                                blocks,
                                in.readBytes()
                                        / (double) Math.max(
                                                in.readBytes(), file.toFile().length()),
                                shownNanos - startNanos);
                    }
                }
                case Input.Broken(Exception cause) ->
                    throw new IOException(
                            "block %d of the input %s: %s"
                                    .formatted(
                                            blocks + 1,
                                            cause instanceof MalformedBlockException
                                                    ? "is malformed"
                                                    : "cannot be read",
                                            cause.getMessage()),
                            cause);
                case Input.End _ -> {
                    if (blocks == 0) {
                        throw new IOException("the input has no block");
                    }
                    publisher.endInput();
                    return;
                }
            }
        }
    }

    private void showProgress(int blocks, double share, long nanos) {
        double seconds = nanos / 1e9;
        spec.commandLine()
                .getErr()
                .println(String.format(
                        Locale.ROOT,
                        "%d blocks, %.0f%% of the file; %.1f a second, about %.0f s left",
                        blocks,
                        100 * share,
                        blocks / seconds,
                        seconds / share - seconds));
    }

    private Receipt.Status print(Receipt receipt) {
        spec.commandLine().getOut().println(receipt.status() + " " + receipt.height() + ":" + receipt.hash());
        return receipt.status();
    }
}
