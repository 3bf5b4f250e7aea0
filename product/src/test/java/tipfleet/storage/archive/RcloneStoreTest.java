package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Tag;

@Tag("tools")
class RcloneStoreTest extends ObjectStoreContract {
    @Override
    ObjectStore emptyStore() throws IOException {
        return new RcloneStore(":local:" + folder.resolve("store"), Files.createDirectory(folder.resolve("scratch")));
    }
}
