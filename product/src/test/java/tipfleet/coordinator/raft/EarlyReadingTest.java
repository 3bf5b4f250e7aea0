package tipfleet.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.coordinator.raft.SimulatedCluster.millis;

import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tipfleet.coordinator.raft.LogStateMachine.Head;
import tipfleet.protocol.ledger.Hash;

class EarlyReadingTest implements TaskThread {
    private static final LogPosition RECORDED = new LogPosition(1, 1, 1);
    private static final Hash BLOCK = new Hash(0, 0, 0, 1);

    private final SimulatedTime time = new SimulatedTime();
    private final SimulatedArchive archive = new SimulatedArchive(this::schedule, new Random(1));
    private Head head;
    private long index = RECORDED.index();
    private final EarlyReading ahead = new EarlyReading(() -> head, archive, this, () -> Optional.of(RECORDED));

    @BeforeEach
    void registerABlock() {
        archive.land(new Checkpoint(RECORDED, CheckingListener.bytes(0)));
        apply(BLOCK, false);
    }

    @Test
    void aReadingCountsOnceIfTheNextEntryChoosesTheHead() {
        apply(BLOCK, true);

        assertThat(counts()).isTrue();
        assertThat(counts()).isFalse();
    }

    @Test
    void aReadingDoesNotCountAcrossAnotherEntry() {
        apply(BLOCK, false);
        apply(BLOCK, true);

        assertThat(counts()).isFalse();
    }

    @Test
    void aReadingThatAnEntryHasOvertakenIsRepeated() {
        apply(BLOCK, false);
        time.run(millis(50));
        apply(BLOCK, true);

        assertThat(counts()).isTrue();
    }

    @Test
    void aReadingDoesNotCountForATipBelowTheHead() {
        apply(BLOCK, false);

        assertThat(counts()).isFalse();
    }

    @Test
    void aReadingDoesNotCountForAnotherHead() {
        apply(new Hash(0, 0, 0, 2), true);

        assertThat(counts()).isFalse();
    }

    @Test
    void anOldReadingDoesNotCount() {
        time.run(EarlyReading.LIFE_NANOS);
        apply(BLOCK, true);

        assertThat(counts()).isFalse();
    }

    private void apply(Hash block, boolean isChosen) {
        head = new Head(block, isChosen);
        ahead.applied(++index);
    }

    private boolean counts() {
        var result = ahead.take();
        time.run(millis(50));
        return result.resultNow();
    }

    @Override
    public long nanos() {
        return time.now();
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        time.at(time.now() + delayNanos, task);
    }
}
