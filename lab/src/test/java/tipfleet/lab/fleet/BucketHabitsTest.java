package tipfleet.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tipfleet.storage.archive.FakeObjectStore;

class BucketHabitsTest {
    private static final long MILLI = 1_000_000;
    private static final int BROKEN = -1;

    @Test
    void waitsHaveTheMedianAndTheP99ThatWereAskedFor() {
        var habits = new BucketHabits(Duration.ofMillis(25), Duration.ofMillis(100), 0, 0, 0);
        var random = new SplittableRandom(1);

        long[] waits = LongStream.generate(() -> habits.waitNanos(random))
                .limit(100_000)
                .sorted()
                .toArray();

        assertThat(waits[50_000]).isBetween(24 * MILLI, 26 * MILLI);
        assertThat(waits[99_000]).isBetween(96 * MILLI, 104 * MILLI);
    }

    @Test
    void aPrefixGetsItsRateAndAQuarterSecondMoreWhateverAnotherAsks() {
        var limits = new PrefixLimits();
        long busy = 0;
        long quiet = 0;
        for (long now = 0; now < 10_000 * MILLI; now += MILLI / 10) {
            busy += limits.allows("busy/", 1000, now) ? 1 : 0;
            quiet += now % (2 * MILLI) == 0 && limits.allows("quiet/", 1000, now) ? 1 : 0;
        }

        assertThat(busy).isEqualTo(10_250);
        assertThat(quiet).isEqualTo(5000);
    }

    @Test
    void theServerThrottlesAndSpoilsRequestsOnlyWhileItHasThoseHabits() throws Exception {
        var store = new FakeObjectStore();
        store.put("folder/key", new byte[100], Duration.ofSeconds(1));
        try (var server = new S3Server(store, () -> "", new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                var client = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            URI object = server.url().resolve("/aged/folder/key");

            server.setHabits(new BucketHabits(Duration.ZERO, Duration.ZERO, 0, 0, 1));
            assertThat(statuses(client, object)).containsExactlyInAnyOrder(500, 502, 503, BROKEN);

            server.setHabits(new BucketHabits(Duration.ZERO, Duration.ZERO, 1, BucketHabits.WHOLE_FOLDER, 0));
            assertThat(statuses(client, object)).containsExactlyInAnyOrder(200, 503);

            server.setHabits(BucketHabits.PERFECT);
            assertThat(statuses(client, object)).containsExactly(200);
        }
    }

    private static Set<Integer> statuses(HttpClient client, URI object) throws InterruptedException {
        Set<Integer> seen = new HashSet<>();
        for (int i = 0; i < 80; i++) {
            try {
                seen.add(client.send(HttpRequest.newBuilder(object).build(), BodyHandlers.ofByteArray())
                        .statusCode());
            } catch (IOException e) {
                seen.add(BROKEN);
            }
        }
        return seen;
    }
}
