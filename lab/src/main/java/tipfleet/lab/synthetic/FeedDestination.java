package tipfleet.lab.synthetic;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import tipfleet.ingest.publish.DeepBranch;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.PostsAhead;
import tipfleet.ingest.publish.Precondition;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.lab.load.Progress;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.os.SetupException;

/** A real fleet's feeds. Each call is tried once, because between tries the publisher may have lost blocks to restore. */
public final class FeedDestination implements Destination {
    /** The publisher cures these by posting what the fleet has forgotten, or by staging less. */
    private static final Set<String> CURABLE = Set.of("unknown_parent", "head_moved", "too_many_staged");

    private final FeedClient feed;
    private final PostsAhead ahead;

    public FeedDestination(ApiClient api, URI url) {
        this(api, List.of(url));
    }

    public FeedDestination(ApiClient api, List<URI> urls) {
        feed = new FeedClient(api, urls, Duration.ZERO);
        ahead = new PostsAhead(feed);
    }

    @Override
    public void expect(Block block, PostTerms placement) {
        ahead.begin(block, placement);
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
    public void postDeep(List<Block> branch) throws IOException, InterruptedException {
        DeepBranch deep = new DeepBranch(feed, feed.ledger());
        deep.add(branch.subList(0, branch.size() - 1));
        deep.finish(branch.getLast(), Finality.NONE, Precondition.NONE);
    }

    @Override
    public Duration post(Block block, PostTerms placement) throws IOException, InterruptedException {
        try {
            return Duration.of(
                    Objects.requireNonNullElse(ahead.publish(block, placement).storedForMicros(), 0L),
                    ChronoUnit.MICROS);
        } catch (RefusedException e) {
            if (CURABLE.contains(e.code())) {
                throw e;
            }
            throw new SetupException("cannot publish block " + block.header() + ": " + e.getMessage(), e);
        }
    }
}
