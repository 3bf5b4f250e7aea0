package tipfleet.lab.synthetic;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;

/** A real feed. Each call is tried once, because between tries the publisher may have lost blocks to restore. */
public final class FeedDestination implements Destination {
    private final FeedClient feed;

    public FeedDestination(ApiClient api, URI url) {
        feed = new FeedClient(api, url, Duration.ZERO);
    }

    @Override
    public Progress progress() throws IOException, InterruptedException {
        try {
            LedgerView ledger = feed.ledger();
            return new Progress(
                    Optional.ofNullable(ledger.head()), Optional.ofNullable(ledger.tip()), ledger.missing());
        } catch (RefusedException e) {
            throw new SetupException("cannot publish: " + e.getMessage(), e);
        }
    }

    @Override
    public void post(Block block) throws IOException, InterruptedException {
        try {
            feed.publish(block);
        } catch (RefusedException e) {
            throw new SetupException("cannot publish block " + block.header() + ": " + e.getMessage(), e);
        }
    }
}
