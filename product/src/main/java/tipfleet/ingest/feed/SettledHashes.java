package tipfleet.ingest.feed;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.FolderProof;
import tipfleet.protocol.shard.Shards;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedLog;

/**
 * An 8-byte fingerprint of every hash in the settled log, in one file, so that the feed can call a hash new while the archive is away
 * and the replicas have evicted old headers. A look-up reads the whole file, which grows by 143 MB in a year of 2 s blocks.
 *
 * <p>It says "new" only if it has read a sound fingerprint for every entry that the chain has forgotten. A restore may replace
 * entries, so each page names the version of the chain whose log the file held up to that page. One thread calls {@link #extend}, and
 * any may look up.
 */
final class SettledHashes {
    /**
     * A restart forgets up to 15 entries that fill no page, and the chain remembers 64. So the feed needs no archive unless over 49
     * blocks settle while it is down.
     */
    private static final int PAGE_ENTRIES = 16;

    private static final byte FORMAT = 1;
    private static final int FINGERPRINTS_AT = 1 + Long.BYTES;
    private static final int PAYLOAD_BYTES = FINGERPRINTS_AT + PAGE_ENTRIES * Long.BYTES;
    private static final int PAGE_BYTES = ChecksummedFrames.frame(new byte[PAYLOAD_BYTES]).length;
    private static final int PAGES_AT_ONCE = 1_024;
    private static final Shards UNSALTED = new Shards(0);

    /** The file's first pages are known to be of that chain's log. */
    private record Proof(Chain chain, long pages) {}

    private final Path file;
    private final ObjectStore archive;

    /** Keeps look-ups out while pages are taken away. Adding one needs no lock. */
    private final ReadWriteLock cutting = new ReentrantReadWriteLock();

    private final List<Hash> nextPage = new ArrayList<>();
    private volatile @Nullable Proof proof;
    private volatile boolean damaged;

    SettledHashes(Path file, ObjectStore archive) {
        this.file = file;
        this.archive = archive;
    }

    /**
     * Whether no entry that the chain has forgotten has this hash. False only means that somebody else must be asked, as
     * for an imported past, which is not in the log.
     */
    boolean rulesOut(Hash hash, Chain chain) {
        long wanted = UNSALTED.point(hash);
        cutting.readLock().lock();
        try {
            Proof known = proof;
            if (known == null || lacking(known, chain) > 0 || chain.past() != null) {
                return false;
            }
            Walk walk = walk(known.pages(), page -> has(page, wanted));
            if (!walk.stopped() && walk.pages() < known.pages()) {
                damaged = true;
            }
            return walk.pages() == known.pages();
        } catch (IOException e) {
            return false;
        } finally {
            cutting.readLock().unlock();
        }
    }

    /** How many of the entries that the chain has forgotten are not known to be here. */
    long lacking(Chain chain) {
        Proof known = proof;
        return known == null ? LogPage.firstRemembered(chain) : lacking(known, chain);
    }

    /** Adds the entries that the chain has settled. Those that it has forgotten come from the archive. */
    void extend(Chain chain) throws IOException {
        ArchivedLog log = new ArchivedLog(archive, chain);
        Proof known = proof;
        long pages = known == null || damaged || !continues(chain, known.chain()) ? prove(chain, log) : known.pages();
        proof = new Proof(chain, pages);
        while (true) {
            long next = pages * PAGE_ENTRIES + nextPage.size();
            if (nextPage.size() == PAGE_ENTRIES) {
                write(pages, chain);
                nextPage.clear();
                proof = new Proof(chain, ++pages);
            } else if (next < chain.settledCount()) {
                log.from(next).stream()
                        .limit(PAGE_ENTRIES - nextPage.size())
                        .forEach(entry -> nextPage.add(entry.block().hash()));
            } else {
                return;
            }
        }
    }

    private static long lacking(Proof known, Chain chain) {
        boolean sameLog = continues(chain, known.chain()) || continues(known.chain(), chain);
        return Math.max(0, LogPage.firstRemembered(chain) - (sameLog ? known.pages() * PAGE_ENTRIES : 0));
    }

    /** Two histories may have one generation number, so the chains must also show an entry in common. */
    private static boolean continues(Chain next, Chain last) {
        return FolderProof.continues(next, last) && LogPage.firstRemembered(next) < Math.max(1, last.settledCount());
    }

    /** Cuts the file to the pages that are sound and of this chain's log, and returns their number. */
    private long prove(Chain chain, ArchivedLog log) throws IOException {
        cutting.writeLock().lock();
        try {
            proof = null;
            damaged = false;
            nextPage.clear();
        } finally {
            cutting.writeLock().unlock();
        }
        Walk whole = walk(Long.MAX_VALUE, _ -> false);
        long shared = whole.last() == null ? 0 : sharedEntries(whole.last().getLong(1), chain);
        Walk common = walk(Math.min(whole.pages(), shared / PAGE_ENTRIES), _ -> false);
        long pages =
                common.last() == null || endsAsInLog(common.last(), common.pages(), chain, log) ? common.pages() : 0;
        try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
            out.truncate(pages * PAGE_BYTES);
            out.force(true);
        }
        return pages;
    }

    private static long sharedEntries(long version, Chain chain) {
        Chain then = new Chain(version, null, List.of(), List.of(), null, 0, 0, List.of());
        return Math.min(GenerationStart.sharedEntries(then, chain).orElse(0), chain.settledCount());
    }

    /**
     * For the same reason, the lineage alone is not enough. In an outage the chain remembers everything after some page, and its first
     * entry's parent then spares a read of the archive.
     */
    private static boolean endsAsInLog(ByteBuffer lastPage, long pages, Chain chain, ArchivedLog log)
            throws IOException {
        long last = lastPage.getLong(PAYLOAD_BYTES - Long.BYTES);
        long count = pages * PAGE_ENTRIES;
        return chain.recentSettled().stream()
                        .anyMatch(next -> next.sequence() == count
                                && UNSALTED.point(next.block().parent()) == last)
                || UNSALTED.point(log.from(count - 1).getFirst().block().hash()) == last;
    }

    private void write(long number, Chain chain) throws IOException {
        ByteBuffer page = ByteBuffer.allocate(PAYLOAD_BYTES).put(FORMAT).putLong(chain.version());
        nextPage.forEach(hash -> page.putLong(UNSALTED.point(hash)));
        try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
            if (out.size() < number * PAGE_BYTES) {
                damaged = true;
            }
            Channels.newOutputStream(out.position(number * PAGE_BYTES)).write(ChecksummedFrames.frame(page.array()));
            // Older pages can be read from the archive again. The newest may be needed just when that is away.
            if ((number + 2) * PAGE_ENTRIES > LogPage.firstRemembered(chain)) {
                out.force(false);
            }
        }
    }

    private static boolean has(ByteBuffer page, long fingerprint) {
        for (int at = FINGERPRINTS_AT; at < PAYLOAD_BYTES; at += Long.BYTES) {
            if (page.getLong(at) == fingerprint) {
                return true;
            }
        }
        return false;
    }

    /** @param pages how many were passed, of which {@code last} is the last */
    private record Walk(long pages, @Nullable ByteBuffer last, boolean stopped) {}

    /** Passes up to that many pages, and ends before the first that is damaged, absent or a reason to stop. */
    private Walk walk(long limit, Predicate<ByteBuffer> stopsAt) throws IOException {
        long passed = 0;
        ByteBuffer last = null;
        try (InputStream in = Files.newInputStream(file)) {
            for (boolean more = true; more && passed < limit; ) {
                int asked = (int) Math.min(PAGES_AT_ONCE, limit - passed);
                List<byte[]> payloads = ChecksummedFrames.scan(in.readNBytes(asked * PAGE_BYTES))
                        .payloads();
                for (byte[] payload : payloads) {
                    ByteBuffer page = ByteBuffer.wrap(payload);
                    boolean known = payload.length == PAYLOAD_BYTES && payload[0] == FORMAT;
                    if (!known || stopsAt.test(page)) {
                        return new Walk(passed, last, known);
                    }
                    last = page;
                    passed++;
                }
                more = payloads.size() == asked;
            }
        } catch (NoSuchFileException e) {
            return new Walk(0, null, false);
        }
        return new Walk(passed, last, false);
    }
}
