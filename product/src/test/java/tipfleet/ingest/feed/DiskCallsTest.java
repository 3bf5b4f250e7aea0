package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.protocol.Timing.SECOND;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tipfleet.runtime.os.Parallel;

class DiskCallsTest {
    private final AtomicLong now = new AtomicLong();
    private final DiskCalls disk = new DiskCalls(now::get);

    @Test
    void aHungWriteKeepsNoCarrierAndLaterOnesAreRefusedUntilItEnds() throws Exception {
        CompletableFuture<Thread> writer = new CompletableFuture<>();
        CompletableFuture<Boolean> thaw = new CompletableFuture<>();
        CompletableFuture<Boolean> hung =
                Parallel.start(disk, calls -> calls.call(() -> writer.complete(Thread.currentThread()) && thaw.get()));
        assertThat(writer.get().isVirtual()).isFalse();
        assertThat(disk.call(() -> "written")).isEqualTo("written");

        now.set(10 * SECOND);
        assertThatThrownBy(() -> disk.call(() -> "written")).hasMessageContaining("has not ended in 10 s");

        thaw.complete(true);
        assertThat(hung.get()).isTrue();
        assertThat(disk.call(() -> "written")).isEqualTo("written");
    }
}
