package tipfleet.storage.archive;

/** A backup has taken the archive's place. It counts as away until a restore has claimed it. */
public final class UnclaimedArchiveException extends ArchiveAwayException {
    private static final long serialVersionUID = 1;

    private final transient Archive backup;

    public UnclaimedArchiveException(Archive archive) {
        super("the archive " + archive + " is a backup, or is from before the upgrade to 0.9.0. Put the fleet's own"
                + " back, or claim this one with `tipfleet restore`");
        backup = archive.claimedOrNot();
    }

    /** What is there, for a reader that believes none of it. */
    public ObjectStore backup() {
        return backup;
    }
}
