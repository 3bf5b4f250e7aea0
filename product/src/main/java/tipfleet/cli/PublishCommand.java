package tipfleet.cli;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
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
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.ApiClient;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.MalformedBlockException;

@Command(name = "publish", description = "Post blocks, written as JSON, to the feed.")
final class PublishCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private FeedOptions feed;

    @Parameters(paramLabel = "FILE", description = "One block or several, parents first; or - for standard input.")
    private Path file;

    @Option(
            names = "--wait",
            description = "Return only when the last block is the tip; fail if a fork abandons it first.")
    private boolean awaitTip;

    @Option(
            names = "--patience",
            defaultValue = "30s",
            description = "How long to retry while the feed is away or busy.")
    private Duration patience;

    private int published;
    private byte[] lastJson = new byte[0];

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient api = new ApiClient(feed.credentials());
                InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
            FeedClient client = new FeedClient(api, feed.url(), patience);
            BlockJson.readEach(in, block -> publish(client, block));
            if (published == 0) {
                throw new IOException("the input has no block");
            }
            return awaitTip && print(client.publishJson(lastJson, true)) != Receipt.Status.TIP ? 1 : 0;
        } catch (MalformedBlockException e) {
            throw new IOException("block " + (published + 1) + " of the input is malformed: " + e.getMessage(), e);
        }
    }

    /** Posts JSON, since the binary form has a lower size limit. */
    private void publish(FeedClient client, Block block) throws IOException, InterruptedException {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(block, json);
        lastJson = json.toByteArray();
        print(client.publishJson(lastJson, false));
        published++;
    }

    private Receipt.Status print(Receipt receipt) {
        spec.commandLine().getOut().println(receipt.status() + " " + receipt.height() + ":" + receipt.hash());
        return receipt.status();
    }
}
