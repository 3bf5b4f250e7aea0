package tipfleet.testing;

import java.util.List;
import tipfleet.testing.Mutant.Edit;

/** Bugs at the seam between the window, the owners and the archive. */
@SuppressWarnings("ImmutableEnumChecker") // An edit is three strings.
public enum HistoryBug {
    AN_OWNER_THAT_IS_BEHIND_ANSWERS_AS_IF_IT_HAD_EVERYTHING(new Edit(
            "storage.history.SharedHistory",
            "local.search(search, catalog.shards(), found)",
            "Math.min(-1, local.search(search, catalog.shards(), found))")),
    BLOCKS_ARE_DELETED_BEFORE_THE_ARCHIVE_HAS_THEM(
            new Edit("storage.store.BlockUploader", "archive.replace(block,", "if (false) archive.replace(block,"),
            new Edit(
                    "storage.build.SegmentSource",
                    "blocks.replace(block); return true;",
                    "blocks.replace(block); return false;")),
    RUNS_ARE_SEALED_BEFORE_THE_ARCHIVE_HAS_THEM(
            new Edit("storage.build.SealingJob", "if (missing.isEmpty())", "if (true)")),
    A_TIME_OUT_IS_READ_AS_NOT_FOUND(new Edit(
            "storage.search.HistorySearch",
            "throw new HistoryUnavailableException(\"neither",
            "if (rest != null) return new Findings(List.of(), -1); throw new HistoryUnavailableException(\"neither")),
    A_RUN_IS_COLLECTED_WITH_NO_SUCCESSOR(
            new Edit("storage.repair.ArchiveCollector", "candidate.isWiderThan(run)", "candidate.covers(run)"));

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    public final List<Edit> edits;

    HistoryBug(Edit... edits) {
        this.edits = List.of(edits);
    }
}
