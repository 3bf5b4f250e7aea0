package tipfleet.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;

class ArchiveMarkerTest {
    private final FakeObjectStore store = new FakeObjectStore();

    @TempDir
    Path folder;

    @Test
    void emptiedStoreIsAwayAndNeverSaysAbsent() {
        Archive archive = Archives.over(store);
        store.wipe();

        assertAway(archive, "has no marker");
        assertThat(store.keys()).isEmpty();
    }

    @Test
    void anotherFleetsStoreIsAwayAndIsLeftAlone() throws IOException {
        Archives.over(store).put("kept", new byte[1], TIMEOUT);

        assertAway(new Archive(store, FleetId::random), "belongs to fleet");
        assertThat(store.keys()).containsExactly("kept", ArchiveKeys.MARKER);
    }

    @Test
    void nodeThatKnowsNoFleetHasNoArchive() {
        Archives.over(store);

        assertAway(new Archive(store, () -> null), "fleet's id");
    }

    @Test
    void firstMarkerStays() throws IOException {
        Archive archive = new Archive(store, () -> null);

        assertThat(archive.mark(new FleetId(1), TIMEOUT)).isEqualTo(new FleetId(1));
        assertThat(archive.mark(new FleetId(2), TIMEOUT)).isEqualTo(new FleetId(1));
    }

    @Test
    void storeWithOtherThingsIsNotMarked() throws IOException {
        store.put("holiday.jpg", new byte[1], TIMEOUT);

        assertThatThrownBy(() -> Archives.over(store)).isInstanceOf(SetupException.class);
    }

    @Test
    void newestRecordAndClaimListFirst() {
        assertThat(List.of(
                        ArchiveKeys.record(2, 0, 1),
                        ArchiveKeys.record(1, 300, 1),
                        ArchiveKeys.record(1, 9, 16),
                        ArchiveKeys.record(1, 9, 15)))
                .isSorted();
        assertThat(ArchiveKeys.claim(10, "z")).isLessThan(ArchiveKeys.claim(9, "a"));
        assertThat(ArchiveKeys.claimGeneration(ArchiveKeys.claim(10, "z"))).isEqualTo(10);
        assertThat(ArchiveKeys.recordPosition(ArchiveKeys.record(1, 2, 3)))
                .isEqualTo(new ArchiveKeys.RecordPosition(1, 2, 3));
    }

    private void assertAway(Archive archive, String reason) {
        List<ThrowingCallable> calls = List.of(
                () -> archive.get("missing", TIMEOUT),
                () -> archive.get("missing", 0, 1, TIMEOUT),
                () -> archive.download("missing", folder.resolve("copy"), TIMEOUT),
                () -> archive.stat("kept", TIMEOUT),
                () -> archive.listAll(ArchiveKeys.RECORDS, TIMEOUT),
                () -> archive.put("new", new byte[1], TIMEOUT),
                () -> archive.delete("kept", TIMEOUT));
        calls.forEach(call -> assertThatThrownBy(call)
                .isInstanceOf(ArchiveAwayException.class)
                .hasMessageContaining(reason));
    }
}
