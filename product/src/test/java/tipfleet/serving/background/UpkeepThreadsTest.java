package tipfleet.serving.background;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.runtime.os.LowPriority;
import tipfleet.storage.duty.TaskStep;
import tipfleet.storage.store.Upkeep;

class UpkeepThreadsTest {
    @ParameterizedTest
    @CsvSource({"seal,0", "merge,9"})
    void onlySealingHasThePriorityOfQueries(String name, int expected) {
        var nice = new CompletableFuture<Integer>();
        var task = new Upkeep.Task(name, () -> {
            nice.complete(LowPriority.ofCallingThread());
            return TaskStep.IDLE;
        });
        try (UpkeepThreads threads = new UpkeepThreads("replica", List.of(task))) {
            threads.start();

            assertThat(nice).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(expected);
        }
    }
}
