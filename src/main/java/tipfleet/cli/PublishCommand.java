package tipfleet.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tipfleet.net.ApiClient;
import tipfleet.publish.FeedClient;
import tipfleet.publish.Receipt;

@Command(name = "publish", description = "Post one block, written as JSON, to the feed.")
final class PublishCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private FeedOptions feed;

    @Parameters(paramLabel = "FILE", description = "The block, or - for standard input.")
    private Path file;

    @Option(names = "--wait", description = "Return only when the block is the tip; fail if a fork abandons it first.")
    private boolean awaitTip;

    @Option(
            names = "--patience",
            defaultValue = "15s",
            description = "How long to retry while the feed is away or busy. Default: ${DEFAULT-VALUE}.")
    private Duration patience;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient api = new ApiClient(feed.credentials())) {
            FeedClient client = new FeedClient(api, feed.url(), patience);
            byte[] json = file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
            Receipt receipt = client.publishJson(json, awaitTip);
            spec.commandLine().getOut().println(receipt.status() + " " + receipt.height() + ":" + receipt.hash());
            return receipt.status() == Receipt.Status.ABANDONED ? 1 : 0;
        }
    }
}
