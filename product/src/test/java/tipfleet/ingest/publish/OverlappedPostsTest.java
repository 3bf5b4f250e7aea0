package tipfleet.ingest.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class OverlappedPostsTest {
    private final List<Integer> started = new ArrayList<>();

    @Test
    void theMiddleGoesTwoAtATimeAndTheEndsAreLeftToTheCaller() throws Exception {
        CountDownLatch firstTwo = new CountDownLatch(2);
        try (var posts = new OverlappedPosts(5, started::add, _ -> {
            firstTwo.countDown();
            firstTwo.await();
        })) {
            assertThat(posts.stage(0)).isFalse();
            assertThat(started).isEmpty();
            assertThat(posts.stage(1)).isTrue();
            assertThat(started).containsExactly(1, 2);
            assertThat(List.of(posts.stage(2), posts.stage(3), posts.stage(4))).containsExactly(true, true, false);
            assertThat(started).containsExactly(1, 2, 3);
        }
    }

    @Test
    void allFromAFailureOnAreLeftToTheCaller() throws Exception {
        try (var posts = new OverlappedPosts(9, started::add, index -> {
            if (index == 2) {
                throw new IOException("refused");
            }
        })) {
            assertThat(List.of(posts.stage(1), posts.stage(2), posts.stage(3), posts.stage(4)))
                    .containsExactly(true, false, false, false);
            assertThat(started).containsExactly(1, 2, 3);
        }
    }
}
