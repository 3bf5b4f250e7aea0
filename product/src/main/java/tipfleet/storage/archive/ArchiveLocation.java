package tipfleet.storage.archive;

import java.nio.file.Path;
import java.util.List;

/** Where an archive is, as the operator gives it. */
public record ArchiveLocation(String place) {
    public static ArchiveLocation folder(Path folder) {
        return new ArchiveLocation(folder.toAbsolutePath().normalize().toString());
    }

    /** Contacts nothing. */
    public ObjectStore open() {
        return new FolderStore(Path.of(place));
    }

    /** The options that give a node this location. */
    public List<String> options() {
        return List.of("--archive", place);
    }
}
