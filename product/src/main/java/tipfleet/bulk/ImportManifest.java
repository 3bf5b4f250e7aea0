package tipfleet.bulk;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;

/**
 * What one {@link ImportAttempt} says of itself. Only its own process writes it.
 *
 * @param inputs covers the content of this machine's inputs, once they are loaded
 * @param allInputs covers those of all machines, once it has seen them
 * @param beat rises while the process runs
 * @param ended the process has stopped, with or without success
 */
record ImportManifest(
        Stage stage, @Nullable Hash inputs, @Nullable Hash allInputs, long beat, boolean ended) {
    static final ImportManifest NEW = new ImportManifest(Stage.LOADING, null, null, 0, false);

    enum Stage {
        LOADING,
        LOADED,
        INDEXED,
        PAGED,
        FINISHED
    }

    boolean hasReached(Stage wanted) {
        return stage.compareTo(wanted) >= 0;
    }

    ImportManifest at(Stage next) {
        return new ImportManifest(next, inputs, allInputs, beat, ended);
    }

    ImportManifest loaded(Hash own, @Nullable Hash all) {
        return new ImportManifest(Stage.LOADED, own, all, beat, ended);
    }

    ImportManifest nextBeat() {
        return new ImportManifest(stage, inputs, allInputs, beat + 1, ended);
    }

    ImportManifest end() {
        return new ImportManifest(stage, inputs, allInputs, beat, true);
    }
}
