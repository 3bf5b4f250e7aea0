package tipfleet.storage.history;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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
 * and blocks. A replica that has been paused may publish one that lacks a merge whose inputs are gone, so readers join the
 * newest few.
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
    private volatile Set<String> lastRead = Set.of();
    private volatile @Nullable Long askedNanos;

    public ArchivedCatalogs(ObjectStore archive) {
        this.archive = archive;
    }

    /** All that the archive's newest catalogs say now. */
    public Catalog read() throws IOException {
        return read(archive.list(PREFIX, null, KEPT, TIMEOUT), Set.of());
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
            learn(read(listed, lastRead));
            lastRead = listed.stream().map(StoredObject::key).collect(Collectors.toSet());
        }
    }

    /** The archive must have every run and block that it names. */
    void publish(Catalog catalog) throws IOException {
        Catalog joined = newest().join(catalog);
        byte[] content = ChecksummedFrames.frame(CODEC.encode(joined));
        HexFormat hex = HexFormat.of();
        String key = PREFIX + hex.toHexDigits(~joined.settledCount()) + "-"
                + hex.toHexDigits(joined.runs().size()) + "-" + hex.toHexDigits(Arrays.hashCode(content));
        archive.put(key, content, TIMEOUT);
        learn(joined);
    }

    /** Deletes all but the newest few, once one of those says all that the others do. */
    void collect() throws IOException {
        List<StoredObject> all = archive.listAll(PREFIX, TIMEOUT);
        if (all.size() > KEPT) {
            publish(read(all, Set.of()));
            for (StoredObject old : all.subList(KEPT - 1, all.size())) {
                archive.delete(old.key(), TIMEOUT);
            }
        }
    }

    /** All that these catalogs know, leaving out those that have been read already. */
    private Catalog read(List<StoredObject> listed, Set<String> alreadyRead) throws IOException {
        Catalog joined = Catalog.EMPTY;
        int sound = 0;
        for (StoredObject object : listed) {
            Catalog one = alreadyRead.contains(object.key()) ? Catalog.EMPTY : read(object.key());
            if (one == null) {
                LOG.warn("{} in the archive is damaged or gone; going on with the others", object.key());
            } else {
                joined = joined.join(one);
                sound++;
            }
        }
        if (sound == 0 && !listed.isEmpty()) {
            throw new ArchiveAwayException("none of the archive's newest catalogs can be read");
        }
        return joined;
    }

    private @Nullable Catalog read(String key) throws IOException {
        List<byte[]> frames = ChecksummedFrames.scan(archive.get(key, TIMEOUT).orElse(new byte[0]))
                .payloads();
        return frames.size() == 1 ? CODEC.decode(frames.getFirst()) : null;
    }
}
