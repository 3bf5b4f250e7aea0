package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.ledger.Hash;

/** A disk gives errors, and not wrong bytes, for some files of a replica that is the whole fleet. */
class BadSectorTest {
    private static final String ID = "replica-0";

    private StoreFleet fleet;

    /** Six blocks are sealed, two more are settled, and two are not. */
    @BeforeEach
    void fill(@TempDir Path folder) throws IOException {
        fleet = new StoreFleet(folder, 3, 1, 1L << 32);
        fleet.grow(10);
        fleet.rest();
    }

    @AfterEach
    void close() {
        fleet.close();
    }

    @Test
    void partsThatAQueryCannotReadAreFetchedAgain() throws IOException {
        spoilParts();

        assertThat(fleet.refusals(ID)).isZero();
        fleet.rest();

        assertThat(store().usage().damagedParts()).isPositive();
    }

    @Test
    void partsThatTheScrubCannotReadAreFetchedAgain() throws IOException {
        for (int parts = spoilParts(); parts > 0; parts--) {
            store().scrub();
        }
        fleet.rest();

        assertThat(fleet.uncovered(ID)).isZero();
    }

    @Test
    void partsThatAMergeCannotReadStopNoMerge() throws IOException {
        spoilParts();

        fleet.grow(4);
        fleet.rest();

        assertThat(fleet.uncovered(ID)).isZero();
    }

    @Test
    void partsThatCannotBeReadForAnUploadAreCutAgain() throws IOException {
        long sealed = store().usage().sealedHeight();
        fleet.bucket.setFull(true);
        fleet.grow(1);
        fleet.rest();
        spoilParts();

        fleet.bucket.setFull(false);
        fleet.rest();

        assertThat(store().usage().sealedHeight()).isGreaterThan(sealed);
    }

    @Test
    void aBlockThatACutCannotReadIsFetchedAgain() throws IOException {
        long sealed = store().usage().sealedHeight();
        spoilBlock(7);

        fleet.grow(1);
        fleet.rest();

        assertThat(store().usage().sealedHeight()).isGreaterThan(sealed);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 9})
    void aBlockOfTheWindowThatCannotBeReadStopsNoStart(int index) throws IOException {
        spoilBlock(index);

        fleet.stop(ID);
        fleet.start(ID);
        fleet.round();
        Stores.recover(store());

        assertThat(fleet.refusals(ID)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCatalogOrALogThatCannotBeReadStopsNoStart(boolean log) throws IOException {
        StoreFolder folder = StoreFolder.in(fleet.data(ID));
        fleet.disk(ID).makeUnreadable(log ? folder.log() : folder.sealed());

        fleet.stop(ID);
        fleet.start(ID);
        fleet.rest();
        Stores.recover(store());

        assertThat(fleet.refusals(ID)).isZero();
    }

    @Test
    void aRetiredBlockThatCannotBeReadHoldsUpNoOther() throws IOException {
        for (int index : List.of(8, 9)) {
            store().keepForExport(hash(index));
        }
        spoilBlock(8);

        fleet.round();

        assertThat(StoreFolder.in(fleet.data(ID)).kept()).isEmptyDirectory();
        assertThat(BlockExport.from(null, fleet.archive).block(hash(9))).isEqualTo(fleet.chain.get(9));
    }

    private int spoilParts() throws IOException {
        List<Path> parts = StoreFolder.list(StoreFolder.in(fleet.data(ID)).runs());
        for (Path part : parts) {
            fleet.disk(ID).makeUnreadable(part);
        }
        return parts.size();
    }

    private void spoilBlock(int index) throws IOException {
        fleet.disk(ID).makeUnreadable(store().path(hash(index)));
    }

    private Hash hash(int index) {
        return fleet.chain.get(index).hash();
    }

    private BlockStore store() {
        return fleet.stores.get(ID);
    }
}
