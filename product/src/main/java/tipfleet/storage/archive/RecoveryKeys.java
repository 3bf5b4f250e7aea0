package tipfleet.storage.archive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Lists the coordinator's claims or records. It passes over any other object there, such as a copying tool may leave. */
public enum RecoveryKeys {
    CLAIMS(ArchiveKeys.CLAIMS, "-[0-9a-f]{16}"),
    RECORDS(ArchiveKeys.RECORDS, "-ffffffff[89a-f][0-9a-f]{7}-[0-9a-f]{16}");

    private final String prefix;
    private final Pattern name;

    RecoveryKeys(String prefix, String afterGeneration) {
        this.prefix = prefix;
        this.name = Pattern.compile(prefix + "ffffffff[89a-f][0-9a-f]{7}" + afterGeneration);
    }

    /** At most that many keys, newest first. */
    public List<String> newest(ObjectStore store, int count, Duration timeout) throws ArchiveAwayException {
        List<String> keys = new ArrayList<>();
        String last = null;
        for (int limit = Math.min(count, ObjectStore.MAX_PAGE); keys.size() < count; limit = ObjectStore.MAX_PAGE) {
            List<StoredObject> page = store.list(prefix, last, limit, timeout);
            page.stream().map(StoredObject::key).filter(name.asMatchPredicate()).forEach(keys::add);
            if (page.size() < limit) {
                break;
            }
            last = page.getLast().key();
        }
        return keys.subList(0, Math.min(count, keys.size()));
    }

    public List<String> all(ObjectStore store, Duration timeout) throws ArchiveAwayException {
        return newest(store, Integer.MAX_VALUE, timeout);
    }
}
