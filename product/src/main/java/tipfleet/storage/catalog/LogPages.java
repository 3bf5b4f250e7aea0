package tipfleet.storage.catalog;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.LogStamp;
import tipfleet.protocol.chain.Rewound;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.run.SettledRecord;

/**
 * The pages of the settled log in the archive, each under the number of its first entry. A writer that lacks the start of a
 * page, as after an upgrade, writes the rest of it under a key of its own. Any thread may use it.
 *
 * <p>A page is not proof that the fleet has settled its entries: a restored archive may have pages that are later than its record.
 * A leader replaces each page before its chain forgets the entries, so {@link ArchivedLog} reads only those that a chain has forgotten.
 * A backup that is put back may bring a lost history's pages again, so each has a {@link LogStamp}, and another history's count as absent.
 */
public final class LogPages {
    public static final String PREFIX = "log/1/";

    private static final Logger LOG = LoggerFactory.getLogger(LogPages.class);
    private static final byte[] FORMAT = "tipfleet log page, version 1".getBytes(StandardCharsets.UTF_8);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int WRITES_AT_ONCE = 8;

    private final ObjectStore archive;
    private final Chain chain;

    /** The pages of that chain's log. */
    public LogPages(ObjectStore archive, Chain chain) {
        this.archive = archive;
        this.chain = chain;
    }

    /** Writes every page that these consecutive entries complete, over whatever is there. */
    public void write(List<Settled> entries) throws IOException {
        Parallel.map(pages(entries), WRITES_AT_ONCE, page -> page.size() < LogPage.ENTRIES ? mend(page) : put(page));
    }

    /** Like {@link #write}, but leaves alone the pages that already say the same. Returns how many it wrote. */
    public int supply(List<Settled> entries) throws IOException {
        return Collections.frequency(Parallel.map(pages(entries), WRITES_AT_ONCE, this::mend), true);
    }

    /**
     * Gives a backup's copy these pages, or their spares. The copy may still restore to a history that has others, so those and any unreadable ones stay, and these
     * get their generation in their keys.
     *
     * @return the keys of those others
     */
    public List<String> addToCopy(List<Settled> entries, String suffix) throws IOException {
        return Parallel.map(pages(entries), WRITES_AT_ONCE, page -> addPage(page, suffix)).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> addPage(List<Settled> page, String suffix) throws IOException {
        String usual = key(page.getFirst().sequence()) + suffix;
        Optional<byte[]> content = ReadBack.attempt(archive, usual, TIMEOUT);
        Page found = content.map(LogPages::decode).orElse(null);
        if (found == null ? content.isPresent() : !found.stamp().isOf(chain)) {
            put(page, generationSuffix(page) + suffix);
            return Optional.of(usual);
        } else if (found == null || !found.entries().equals(page)) {
            put(page, suffix);
        }
        return Optional.empty();
    }

    private LogStamp stamp(List<Settled> page) {
        return LogStamp.of(chain, page.getLast().sequence() + 1);
    }

    /** The entries from that one to the end of its page; none if no sound page has it. */
    List<Settled> read(long sequence) throws IOException {
        for (StoredObject object : archive.listAll(prefix(sequence), TIMEOUT)) {
            Page page = decode(ReadBack.attempt(archive, object.key(), TIMEOUT).orElse(new byte[0]));
            if (page == null || !object.key().startsWith(key(page.first()))) {
                LOG.warn("{} in the archive is damaged", object.key());
            } else if (!page.stamp().isOf(chain)) {
                LOG.warn("passing over {} in the archive, which is of another history", object.key());
            } else if (page.first() <= sequence) {
                return page.entries()
                        .subList((int) (sequence - page.first()), page.entries().size());
            }
        }
        return List.of();
    }

    private static List<List<Settled>> pages(List<Settled> entries) {
        List<List<Settled>> pages = new ArrayList<>();
        int from = 0;
        for (int i = 0; i < entries.size(); i++) {
            if ((entries.get(i).sequence() + 1) % LogPage.ENTRIES == 0) {
                pages.add(entries.subList(from, i + 1));
                from = i + 1;
            }
        }
        return pages;
    }

    private boolean mend(List<Settled> page) throws IOException {
        return !read(page.getFirst().sequence()).equals(page) && put(page);
    }

    private boolean put(List<Settled> page) throws IOException {
        if (chain.level() >= FeatureLevel.TWO && chain.rewinds().stream().anyMatch(cut -> replaces(page, cut))) {
            put(page, generationSuffix(page));
        }
        return put(page, "");
    }

    /** Whether the branch that was given up may have had a page with that key. A late write of that one must not take the only copy. */
    private static boolean replaces(List<Settled> page, Rewound cut) {
        return page.getLast().sequence() > cut.base().sequence()
                && page.getFirst().sequence() < cut.abandonedEnd();
    }

    private String generationSuffix(List<Settled> page) {
        return "-g%08x".formatted(stamp(page).generation());
    }

    private boolean put(List<Settled> page, String suffix) throws IOException {
        byte[] generation = ByteBuffer.allocate(Integer.BYTES)
                .putInt(stamp(page).generation())
                .array();
        byte[][] frames = Stream.concat(
                        Stream.of(FORMAT, generation), page.stream().map(SettledRecord::encode))
                .toArray(byte[][]::new);
        archive.put(key(page.getFirst().sequence()) + suffix, ChecksummedFrames.frame(frames), TIMEOUT);
        return true;
    }

    private record Page(List<Settled> entries, LogStamp stamp) {
        long first() {
            return entries.getFirst().sequence();
        }
    }

    /** Null unless the page is whole. */
    private static @Nullable Page decode(byte[] content) {
        List<byte[]> frames = ChecksummedFrames.scan(content).payloads();
        if (frames.size() < 3 || !Arrays.equals(frames.getFirst(), FORMAT) || frames.get(1).length != Integer.BYTES) {
            return null;
        }
        List<Settled> page = frames.stream()
                .skip(2)
                .map(SettledRecord::decode)
                .filter(Objects::nonNull)
                .toList();
        int generation = ByteBuffer.wrap(frames.get(1)).getInt();
        return pages(page).equals(List.of(page))
                ? new Page(page, new LogStamp(generation, page.getLast().sequence() + 1))
                : null;
    }

    private static String key(long first) {
        return prefix(first) + HexFormat.of().toHexDigits((byte) (first % LogPage.ENTRIES));
    }

    /** A folder has at most 256 pages, since listing part of one reads all of it. */
    private static String prefix(long sequence) {
        long page = sequence / LogPage.ENTRIES;
        return PREFIX + HexFormat.of().toHexDigits(page >>> Byte.SIZE) + "/"
                + HexFormat.of().toHexDigits((byte) page) + "-";
    }
}
