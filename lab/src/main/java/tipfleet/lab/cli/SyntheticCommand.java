package tipfleet.lab.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tipfleet.cli.FeedOptions;
import tipfleet.lab.load.LoadSettings;
import tipfleet.lab.load.PublishLog;
import tipfleet.lab.load.WorkloadFile;
import tipfleet.lab.record.RecordWriter;
import tipfleet.lab.report.Line;
import tipfleet.lab.report.ResultFile;
import tipfleet.lab.synthetic.FeedDestination;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.Publisher;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;

@Command(
        name = "synthetic",
        description = {
            "Publish a seeded, made-up ledger with forks, by default in blocks of 100KB.",
            "It carries on after the fleet's newest block, and outlasts any outage of the feed."
        })
final class SyntheticCommand implements Callable<Integer> {
    private static final long DEFAULT_BLOCK_BYTES = 100_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private FeedOptions feed;

    @Mixin
    private LedgerOptions ledgerOptions;

    @Option(names = "--workload", paramLabel = "FILE", description = "Take the ledger's settings from this file.")
    private @Nullable Path workload;

    @Option(names = "--blocks", paramLabel = "N", description = "Stop once this many new blocks have reached the tip.")
    private @Nullable Long blocks;

    @Mixin
    private RecordOptions recordOptions;

    @Override
    public Integer call() throws Exception {
        if (blocks != null && blocks < 0) {
            throw new SetupException("--blocks must not be negative");
        }
        WorkloadFile file = workload == null
                ? WorkloadFile.of(LoadCommand.DEFAULTS)
                : WorkloadFile.read(workload, LoadCommand.DEFAULTS);
        LedgerSettings settings = ledgerOptions.resolve(file.ledger(), DEFAULT_BLOCK_BYTES);
        return Interruption.allow(() -> publish(settings));
    }

    private int publish(LedgerSettings settings) throws IOException, InterruptedException {
        List<URI> urls = feed.urls();
        LoadSettings.Recording recording = recordOptions.recording(0);
        spec.commandLine().getOut().println("Ledger: " + settings);
        try (var api = new ApiClient(feed.credentials());
                ResultFile file = recordOptions.createResults();
                RecordWriter record = recording == null ? null : recording.newWriter()) {
            Consumer<Line> print = this::print;
            var log = new PublishLog(file == null ? print : print.andThen(file::append), record);
            long limit = blocks == null ? Publisher.ENDLESS : blocks;
            try (var publisher = Publisher.start(settings, new FeedDestination(api, urls), limit, log)) {
                publisher.await();
            }
        }
        return 0;
    }

    private void print(Line line) {
        if (line instanceof Line.Accepted block) {
            PrintWriter out = spec.commandLine().getOut();
            out.println("Published " + block.height() + ":" + block.hash() + (block.fork() ? " (fork)" : ""));
        }
    }
}
