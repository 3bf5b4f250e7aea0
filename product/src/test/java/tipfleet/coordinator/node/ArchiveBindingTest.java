package tipfleet.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.backup.ArchiveBackup;
import tipfleet.coordinator.raft.Checkpoint;
import tipfleet.coordinator.raft.LogPosition;
import tipfleet.coordinator.raft.RecoveryArchive.Founder;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;
import tipfleet.runtime.os.Parallel;
import tipfleet.serving.api.Sample;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.UnclaimedArchiveException;

class ArchiveBindingTest {
    private static final Chain YOUNG = atLevelThree(Chain.EMPTY.inGeneration(1));

    /** That release settled ten entries in generation 1, and kept no lineage. */
    private static final Chain OF_RELEASE_050 =
            new Chain(YOUNG.version(), null, List.of(), List.of(), null, 0, 10, List.of());

    private static final Chain UPGRADED = OF_RELEASE_050.inGeneration(2);

    private final FakeObjectStore store = new FakeObjectStore();
    private final Archive archive = Archives.over(store);
    private final ArchiveBinding binding = new ArchiveBinding(archive);

    @Test
    void noRecordOfLevelThreeGoesIntoAnUnboundArchiveOrACopy() throws IOException {
        assertThatThrownBy(() -> record(YOUNG, 1)).isInstanceOf(UnclaimedArchiveException.class);
        archive.markAsCopy(FeatureLevel.THREE, TIMEOUT);
        assertThatThrownBy(() -> record(YOUNG, 1)).isInstanceOf(UnclaimedArchiveException.class);
        assertThatThrownBy(() -> binding.bind(YOUNG)).isInstanceOf(UnclaimedArchiveException.class);

        assertThat(store.keys()).containsExactly(ArchiveKeys.MARKER);
    }

    @Test
    void onlyARestoreFoundsAGenerationOnACopyAndItClaimsIt() throws IOException {
        archive.markAsCopy(FeatureLevel.THREE, TIMEOUT);

        assertThat(admit(YOUNG, false)).get().asString().contains("tipfleet restore");
        assertThat(archive.ownMarker(TIMEOUT).isCopy()).isTrue();

        assertThat(admit(YOUNG, true)).isEmpty();
        record(YOUNG, 1);
        assertThat(admit(YOUNG, false)).isEmpty();
    }

    @Test
    void aBackupOfALowerLevelKeepsAMarkerThatRelease080Reads() throws IOException {
        archive.markAsCopy(FeatureLevel.TWO, TIMEOUT);

        assertThat(store.get(ArchiveKeys.MARKER, TIMEOUT).orElseThrow())
                .asString()
                .matches("tipfleet archive 2\nfleet \\w{16}\n");
    }

    @Test
    void aFleetWithRunsOfRelease050ClaimsOnlyAStoreWhoseEveryRecordIsFromAfterThatRelease() throws IOException {
        Chain fleet = atLevelThree(UPGRADED.inGeneration(3));
        assertThat(binding.objection(fleet)).as("with no record").isPresent();
        record(UPGRADED, 2);
        assertThat(binding.objection(fleet)).isEmpty();
        assertThat(binding.objection(atLevelThree(OF_RELEASE_050.restoredBy(7).inGeneration(2))))
                .as("for a fleet that was restored from another backup of that release")
                .isPresent();

        record(OF_RELEASE_050, 1);

        assertThat(admit(fleet, true)).get().asString().contains("release 0.5.0", "restore from it alone");
        assertThat(archive.ownMarker(TIMEOUT).isClaimed()).isFalse();
        assertThat(binding.objection(UPGRADED)).as("below level 3").isEmpty();
    }

    @Test
    void aFleetThatNeverLeftItsGenerationOfRelease050IsRestoredFromItsOwnRecord() throws IOException {
        Chain recorded = OF_RELEASE_050
                .apply(new ChainEvent.LevelRaised(FeatureLevel.TWO))
                .apply(new ChainEvent.LogHashed(new LogHash(10, Sample.hash(1))));
        record(recorded, 1);

        assertThat(binding.objection(atLevelThree(recorded.restoredBy(7).inGeneration(2))))
                .isEmpty();
    }

    @Test
    void aBackupNeitherCopiesNorRenewsAStoreThatMayHaveALostHistory(@TempDir Path folder) throws IOException {
        record(OF_RELEASE_050, 1);
        FakeObjectStore old = new FakeObjectStore();
        copy(store, old);
        archive.claim(TIMEOUT);
        record(atLevelThree(UPGRADED), 2);

        assertThatThrownBy(() -> new ArchiveBackup(store, old).run(folder, Duration.ZERO, Duration.ZERO))
                .hasMessageContainingAll("release 0.5.0", "copy to an empty place");

        copy(old, store);
        assertThatThrownBy(
                        () -> new ArchiveBackup(store, new FakeObjectStore()).run(folder, Duration.ZERO, Duration.ZERO))
                .hasMessageContainingAll("release 0.5.0", "is not copied");
    }

    @Test
    void levelThreeIsProposedOnlyOnceTheMarkerIsWrittenAndNoOlderNodeIsLinked() throws Exception {
        BlockingQueue<Command> log = new LinkedBlockingQueue<>();
        BlockingQueue<Integer> linked = new SynchronousQueue<>();
        BoundRise.Host leader = new BoundRise.Host() {
            @Override
            public boolean leadsIn(long term) {
                return true;
            }

            @Override
            public int commonLevel() {
                try {
                    return linked.take();
                } catch (InterruptedException e) {
                    throw new AssertionError(e);
                }
            }

            @Override
            public Chain chain() {
                return Chain.EMPTY;
            }
        };

        new BoundRise(binding, leader).propose(new Command.RaiseLevel(1, FeatureLevel.THREE), log::add);

        assertThat(log.take()).isEqualTo(new Command.RaiseLevel(1, FeatureLevel.TWO));
        linked.put(FeatureLevel.TWO);
        linked.put(FeatureLevel.TWO);
        assertThat(archive.ownMarker(TIMEOUT).isClaimed()).isFalse();
        assertThat(log).isEmpty();

        linked.put(FeatureLevel.THREE);
        assertThat(log.take()).isEqualTo(new Command.RaiseLevel(1, FeatureLevel.THREE));
        assertThat(archive.ownMarker(TIMEOUT).isClaimed()).isTrue();
    }

    private static Chain atLevelThree(Chain chain) {
        return chain.apply(new ChainEvent.LevelRaised(FeatureLevel.THREE));
    }

    private Optional<String> admit(Chain seed, boolean restoring) throws IOException {
        return CopiedArchive.fit(archive, seed, new Founder(restoring, List.of()));
    }

    private void record(Chain chain, int generation) throws IOException {
        Checkpoint record = new Checkpoint(
                new LogPosition(generation, 1, 1), StateEncoding.encode(ReplicatedState.Snapshot.of(chain, List.of())));
        Parallel.await(new ArchiveRecords(archive, Runnable::run).writeRecord(record));
    }

    private static void copy(FakeObjectStore from, FakeObjectStore to) throws IOException {
        for (String key : from.keys()) {
            to.put(key, from.get(key, TIMEOUT).orElseThrow(), TIMEOUT);
        }
    }
}
