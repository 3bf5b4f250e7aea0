package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.ledger.Hash;

class BurstsTest {
    private static final Hash BLOCK = new Hash(1, 2, 3, 4);

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Integer> sent = new ArrayList<>();
    private final Bursts bursts = new Bursts(new RelayLoop(channel.eventLoop()), push -> sent.add(push.chunk()));

    @BeforeEach
    void stopTheClock() {
        channel.freezeTime();
    }

    @Test
    void stripesTakeEvenTurnsAtSendingThreeChunksTogether() {
        IntStream.range(0, 19).forEach(this::add);

        assertThat(sent).containsExactly(0, 3, 2, 6, 1, 5, 9, 4, 8, 12, 7, 11, 15, 10, 14, 18);
    }

    @Test
    void noChunkIsOvertakenByMoreThanReplicasAllowFor() {
        IntStream.range(0, 200).forEach(this::add);
        bursts.flush();

        assertThat(sent).hasSize(200).doesNotHaveDuplicates();
        int highest = 0;
        for (int chunk : sent) {
            highest = Math.max(highest, chunk);
            assertThat(highest - chunk).isLessThanOrEqualTo(Bursts.MOST_OVERTAKEN);
        }
    }

    @Test
    void aChunkWhoseBurstDoesNotFillLeavesBeforeReplicasWouldAskTheMesh() {
        add(1);
        assertThat(sent).isEmpty();

        pass(PushProgress.GRACE_NANOS - 1);

        assertThat(sent).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 60000, false", "false, 60000, true", "true, " + GatheredReads.READ_BYTES + ", true"})
    void readsPauseOnlyWhenTheSocketIsEmptyWithinABurstAndThenResume(boolean underWay, int bytes, boolean goesOn) {
        channel.pipeline().addLast(new GatheredReads(() -> underWay));

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[bytes]));

        assertThat(channel.config().isAutoRead()).isEqualTo(goesOn);
        pass(TimeUnit.MILLISECONDS.toNanos(5));
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    private void add(int chunk) {
        bursts.add(new Message.Push(BLOCK, chunk, BLOCK, false, Unpooled.EMPTY_BUFFER));
    }

    private void pass(long nanos) {
        channel.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
        channel.runPendingTasks();
    }
}
