package tipfleet.storage.relay;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.Headroom;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * The blocks that are coming down the trees. Their chunks are forwarded from memory, so a replica whose disk is slow or
 * full delays nobody else.
 *
 * <p>The feed pushes a block while it is still being posted. So most chunks come before the importer knows the block, and
 * wait as {@link EarlyChunks} until it asks.
 */
final class Pushes {
    /** A block that nobody has asked for this long after its last chunk was refused, or is not wanted yet. */
    private static final long LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

    private static final int MAX_PUSHES = 4_096;

    /** An announcement leaves the feed before the registration does, but has up to six hops to go. */
    private static final long ANNOUNCEMENT_GRACE_NANOS = Duration.ofMillis(50).toNanos();

    /** On a machine with no time to spare, a stripe that lags is mostly just late, and a second copy would make it later. */
    private static final long SATURATED_PATIENCE_NANOS = Duration.ofMillis(450).toNanos();

    private static final double SATURATED_IDLE_SHARE = 0.1;

    /** A post that was refused may be followed by another with the same block hash, so the digest counts too. */
    private record Seen(int chunk, Hash digest) {}

    private record Announced(Hash root, ChunkDigests manifest, PushProgress progress) {}

    private static final class Incoming {
        final Set<Seen> forwarded = new HashSet<>();
        final Set<Hash> announcements = new HashSet<>();
        int highestChunk;
        long heardNanos = System.nanoTime();

        @Nullable
        Announced announced;
    }

    private final RelayLoop loop;
    private final Children children;
    private final EarlyChunks early;
    private final Map<Hash, Incoming> blocks = new HashMap<>();
    private final SequencedSet<Incoming> inOrderOfAnnouncement = new LinkedHashSet<>();

    Pushes(RelayLoop loop, Children children, EarlyChunks early) {
        this.early = early;
        this.loop = loop;
        this.children = children;
    }

    /** Each parent announces a block. Only the first announcement of a file goes on to the children. */
    void announced(Message.Announce announcement) {
        Incoming block = begin(announcement.block());
        ChunkDigests manifest = announcement.chunks();
        Hash root = manifest.root();
        if (block != null && block.announcements.add(root)) {
            block.heardNanos = System.nanoTime();
            block.announced = new Announced(root, manifest, new PushProgress(manifest.count()));
            block.announced.progress().passed(block.highestChunk - Bursts.MOST_OVERTAKEN, block.heardNanos);
            inOrderOfAnnouncement.addLast(block);
            children.announce(announcement);
        }
    }

    /** The digests that were last announced for the block. */
    @Nullable
    ChunkDigests manifest(Hash hash) {
        Incoming block = blocks.get(hash);
        return block == null || block.announced == null ? null : block.announced.manifest();
    }

    /** Whether the chunk has been through here. */
    boolean hasSeen(Message.Push chunk) {
        Incoming block = blocks.get(chunk.block());
        return block != null && block.forwarded.contains(new Seen(chunk.chunk(), chunk.digest()));
    }

    /** Passes on a verified chunk, or a delta, that has come down a tree. */
    void forward(Message.Push chunk) {
        Incoming block = begin(chunk.block());
        if (block == null) {
            return;
        }
        mend(chunk);
        block.heardNanos = System.nanoTime();
        block.highestChunk = Math.max(block.highestChunk, chunk.chunk());
        if (block.announced != null) {
            block.announced.progress().passed(chunk.chunk() - Bursts.MOST_OVERTAKEN, block.heardNanos);
            // The feed sends blocks in the order of their announcements, so later ones are waiting their turn.
            inOrderOfAnnouncement.reversed().stream()
                    .takeWhile(later -> later != block)
                    .forEach(later -> later.heardNanos = block.heardNanos);
        }
    }

    /** Passes on a verified chunk that the mesh supplied, which mends the whole tree below. */
    void mend(Message.Push chunk) {
        Incoming block = blocks.get(chunk.block());
        if (block != null && block.forwarded.add(new Seen(chunk.chunk(), chunk.digest()))) {
            children.push(chunk);
        }
    }

    /** Keeps a verified chunk for a download that has not begun, for as long as its push is remembered. */
    void hold(Message.Push chunk) {
        if (blocks.containsKey(chunk.block())) {
            early.hold(chunk);
        }
    }

    /** See {@link EarlyChunks#drain}. */
    void drain(Hash hash, Consumer<Message.Push> taker) {
        early.drain(hash, taker);
    }

    /** The chunks below this number are not to be expected from the trees any more. */
    int overdueBelow(BlockInfo wanted, long wantedSinceNanos, long nowNanos) {
        Incoming block = blocks.get(wanted.hash());
        if (block == null || block.announced == null || !block.announced.root().equals(wanted.digest())) {
            return nowNanos - wantedSinceNanos > ANNOUNCEMENT_GRACE_NANOS ? Integer.MAX_VALUE : 0;
        }
        boolean silent = nowNanos - block.heardNanos > PushProgress.GRACE_NANOS;
        long patienceNanos = Headroom.idleShare() < SATURATED_IDLE_SHARE ? SATURATED_PATIENCE_NANOS : 0;
        return silent ? Integer.MAX_VALUE : block.announced.progress().overdueBelow(nowNanos - patienceNanos);
    }

    void close() {
        List.copyOf(blocks.keySet()).forEach(this::forget);
    }

    /** Null if too many are under way. */
    private @Nullable Incoming begin(Hash hash) {
        if (blocks.size() < MAX_PUSHES && !blocks.containsKey(hash)) {
            blocks.put(hash, new Incoming());
            loop.after(LIFETIME_NANOS, () -> expire(hash));
        }
        return blocks.get(hash);
    }

    private void expire(Hash hash) {
        Incoming block = blocks.get(hash);
        long leftNanos = block == null ? 0 : block.heardNanos + LIFETIME_NANOS - System.nanoTime();
        if (leftNanos > 0) {
            loop.after(leftNanos, () -> expire(hash));
        } else {
            forget(hash);
        }
    }

    private void forget(Hash hash) {
        drain(hash, _ -> {});
        inOrderOfAnnouncement.remove(blocks.remove(hash));
    }
}
