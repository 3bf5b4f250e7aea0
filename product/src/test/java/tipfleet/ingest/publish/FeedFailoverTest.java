package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tipfleet.runtime.net.ApiException;

@Timeout(20)
class FeedFailoverTest {
    private static final URI FIRST = URI.create("feed:first");
    private static final URI SECOND = URI.create("feed:second");
    private static final Duration LONG = Duration.ofMinutes(1);

    private final AtomicInteger tries = new AtomicInteger();
    private final List<URI> asked = new CopyOnWriteArrayList<>();

    @Test
    void aFeedThatFailedIsAskedAgainWhileAnotherIsSilent() throws Exception {
        Failover.Call<URI> call = feed -> {
            if (feed.equals(FIRST)) {
                Thread.sleep(LONG);
            } else if (tries.incrementAndGet() < 3) {
                throw new IOException("restarting");
            }
            return feed;
        };

        assertThat(new Failover(List.of(FIRST, SECOND), LONG).call(call, Duration.ofMillis(10)))
                .isEqualTo(SECOND);
    }

    @Test
    void aFleetThatIsBehindIsWaitedForAtOneFeed() throws Exception {
        Failover.Call<URI> call = feed -> {
            asked.add(feed);
            if (asked.size() < 3) {
                throw new ApiException(429, "too_far_ahead", "behind");
            }
            return feed;
        };

        new Failover(List.of(FIRST, SECOND), LONG).call(call, LONG);

        assertThat(asked).containsExactly(FIRST, FIRST, FIRST);
    }

    @Test
    void withoutPatienceEachFeedIsAskedOnce() {
        Failover.Call<URI> call = feed -> {
            asked.add(feed);
            throw new IOException("down");
        };

        assertThatThrownBy(() -> new Failover(List.of(FIRST, SECOND), Duration.ZERO).call(call, LONG))
                .hasMessage("down");
        assertThat(asked).containsExactly(FIRST, SECOND);
    }

    @Test
    void theTimeThatAFeedSpendsCheckingABranchUsesNoPatience() throws Exception {
        Failover.Call<URI> call = feed -> {
            if (tries.incrementAndGet() == 1) {
                Thread.sleep(3_000);
                throw new ApiException(503, "checking_branch", "reading");
            } else if (tries.get() == 2) {
                throw new IOException("restarting");
            }
            return feed;
        };

        assertThat(new Failover(List.of(FIRST), Duration.ofSeconds(3)).call(call, LONG))
                .isEqualTo(FIRST);
    }

    @Test
    void aPostThatIsNoLongerWantedIsNotRepeated() {
        Failover.Call<URI> call = feed -> {
            asked.add(feed);
            throw new ApiException(503, "checking_branch", "reading");
        };

        assertThatThrownBy(() -> new Failover(List.of(FIRST), LONG).call(call, LONG, () -> {
                    throw new IllegalStateException("the node has left");
                }))
                .hasMessageContaining("the node has left");
        assertThat(asked).hasSize(1);
    }
}
