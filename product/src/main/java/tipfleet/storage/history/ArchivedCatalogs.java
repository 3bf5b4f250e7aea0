package tipfleet.storage.history;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.run.Catalog;

/**
 * The catalogs in the archive, named so that the one that knows most lists first. Publishing one is what seals its runs
 * and blocks. If two replicas publish at once and one hides the other's merge, that merge is soon published again.
 */
public final class ArchivedCatalogs {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivedCatalogs.class);
    private static final String PREFIX = "catalogs/1/";
    private static final Codec<Catalog> CODEC = new Codec<>(Catalog.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** So many stay, in case the newest are damaged. */
    private static final int KEPT = 8;

    private final ObjectStore archive;
    private volatile Catalog newest = Catalog.EMPTY;
    private volatile @Nullable StoredObject lastRead;
    private volatile @Nullable Long askedNanos;

    public ArchivedCatalogs(ObjectStore archive) {
        this.archive = archive;
    }

    /** The best catalog that the archive has now. */
    public Catalog read() throws IOException {
        return read(archive.list(PREFIX, null, KEPT, TIMEOUT));
    }

    /** One catalog in the archive, and how many entries of the settled log it accounts for. */
    public record Listed(String key, long settledCount) {}

    /** All of them, best first. */
    public List<Listed> list() throws IOException {
        return archive.listAll(PREFIX, TIMEOUT).stream()
                .map(StoredObject::key)
                .map(key -> new Listed(
                        key, ~HexFormat.fromHexDigitsToLong(key, PREFIX.length(), PREFIX.length() + 2 * Long.BYTES)))
                .toList();
    }

    /** All that has been read or published so far. */
    Catalog newest() {
        return newest;
    }

    synchronized void learn(Catalog catalog) {
        newest = newest.join(catalog);
    }

    /** Looks for a newer catalog, unless that was tried within the last {@code maxAgeNanos}. */
    void refresh(long nowNanos, long maxAgeNanos) throws IOException {
        Long asked = askedNanos;
        if (asked == null || nowNanos - asked >= maxAgeNanos) {
            askedNanos = nowNanos;
            List<StoredObject> listed = archive.list(PREFIX, null, KEPT, TIMEOUT);
            if (!listed.isEmpty() && !listed.getFirst().equals(lastRead)) {
                learn(read(listed));
                lastRead = listed.getFirst();
            }
        }
    }

    /** The archive must have every run and block that it names. */
    void publish(Catalog catalog) throws IOException {
        Catalog joined = newest().join(catalog);
        HexFormat hex = HexFormat.of();
        String key = PREFIX + hex.toHexDigits(~joined.settledCount()) + "-"
                + hex.toHexDigits(joined.runs().size());
        archive.put(key, ChecksummedFrames.frame(CODEC.encode(joined)), TIMEOUT);
        learn(joined);
    }

    /** Deletes all but the newest few. */
    void collect() throws IOException {
        List<StoredObject> all = archive.listAll(PREFIX, TIMEOUT);
        for (StoredObject old : all.subList(Math.min(KEPT, all.size()), all.size())) {
            archive.delete(old.key(), TIMEOUT);
        }
    }

    private Catalog read(List<StoredObject> listed) throws IOException {
        for (StoredObject object : listed) {
            List<byte[]> frames = ChecksummedFrames.scan(
                            archive.get(object.key(), TIMEOUT).orElse(new byte[0]))
                    .payloads();
            if (frames.size() == 1) {
                return CODEC.decode(frames.getFirst());
            }
            LOG.warn("{} in the archive is damaged or gone; trying the one before it", object.key());
        }
        if (!listed.isEmpty()) {
            throw new ArchiveAwayException("none of the archive's newest catalogs can be read");
        }
        return Catalog.EMPTY;
    }
}
