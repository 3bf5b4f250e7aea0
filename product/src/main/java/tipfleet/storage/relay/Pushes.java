package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * The blocks that are coming down the trees. Their chunks are forwarded from memory, so a replica whose disk is slow or
 * full delays nobody else.
 *
 * <p>The feed pushes a block while it syncs and registers it. So chunks come before the importer knows the block, and
 * wait in memory until it asks.
 */
final class Pushes {
    /** A block that nobody has asked for by then was refused, or is not wanted yet. */
    private static final Duration LIFETIME = Duration.ofSeconds(3);

    private static final long MAX_HELD_BYTES = 64_000_000;
    private static final int MAX_PUSHES = 4_096;

    /** An announcement leaves the feed before the registration does, but has up to six hops to go. */
    private static final long ANNOUNCEMENT_GRACE_NANOS = Duration.ofMillis(50).toNanos();

    private static final class Push {
        final ChunkDigests manifest;
        final PushProgress progress;
        final BitSet forwarded = new BitSet();
        final Map<Integer, ByteBuf> held = new TreeMap<>();

        Push(ChunkDigests manifest) {
            this.manifest = manifest;
            progress = new PushProgress(manifest.count());
        }
    }

    private final Loop loop;
    private final Children children;
    private final Map<Hash, Push> pushes = new HashMap<>();
    private final SequencedSet<Push> unfinished = new LinkedHashSet<>();
    private long heldBytes;
    private long heardNanos = System.nanoTime();

    Pushes(Loop loop, Children children) {
        this.loop = loop;
        this.children = children;
    }

    /** Each parent announces a block before its first chunk. This passes on the first announcement, and so does too. */
    void announced(Hash digest, ChunkDigests manifest) {
        if (pushes.size() < MAX_PUSHES && !pushes.containsKey(digest)) {
            Push push = new Push(manifest);
            pushes.put(digest, push);
            unfinished.add(push);
            heardNanos = System.nanoTime();
            children.announce(manifest);
            loop.after(LIFETIME.toNanos(), () -> expire(digest));
        }
    }

    @Nullable
    ChunkDigests manifest(Hash digest) {
        Push push = pushes.get(digest);
        return push == null ? null : push.manifest;
    }

    /** Whether the chunk belongs to an announced block, and has not been through here yet. */
    boolean awaits(Hash digest, int chunk) {
        Push push = pushes.get(digest);
        return push != null && !push.forwarded.get(chunk);
    }

    /** Passes on a verified chunk, or a delta, that it {@link #awaits}. One that the mesh supplied mends the whole tree below. */
    void forward(Message.ChunkIn chunk) {
        Push push = pushes.get(chunk.digest());
        if (push == null) {
            return;
        }
        push.forwarded.set(chunk.chunk());
        Delivery onward = chunk.delivery() == Delivery.DELTA ? Delivery.DELTA : Delivery.PUSHED;
        children.push(
                chunk.digest(), chunk.chunk(), onward, chunk.bytes().readableBytes(), chunk.bytes()::retainedDuplicate);
        if (chunk.delivery() != Delivery.REQUESTED) {
            heardNanos = System.nanoTime();
            push.progress.passed(chunk.chunk(), heardNanos);
            // The feed sends blocks in the order of their announcements, so all of each earlier one is due too.
            while (unfinished.contains(push) && unfinished.getFirst() != push) {
                unfinished.removeFirst().progress.passed(Integer.MAX_VALUE, heardNanos);
            }
        }
    }

    /** Keeps a chunk for a download that has not begun, if there is room. */
    void hold(Message.ChunkIn chunk) {
        Push push = pushes.get(chunk.digest());
        if (push != null && heldBytes < MAX_HELD_BYTES) {
            heldBytes += chunk.bytes().readableBytes();
            push.held.put(chunk.chunk(), chunk.bytes().retain());
        }
    }

    /** Hands over the chunks that were held, in order, and frees each afterwards. */
    void drain(Hash digest, ObjIntConsumer<ByteBuf> taker) {
        Push push = pushes.get(digest);
        if (push != null) {
            push.held.forEach((chunk, bytes) -> {
                heldBytes -= bytes.readableBytes();
                taker.accept(bytes, chunk);
                bytes.release();
            });
            push.held.clear();
        }
    }

    /** The chunks below this number are not to be expected from the trees any more. */
    int overdueBelow(Hash digest, long wantedSinceNanos, long nowNanos) {
        Push push = pushes.get(digest);
        if (push == null) {
            return nowNanos - wantedSinceNanos > ANNOUNCEMENT_GRACE_NANOS ? Integer.MAX_VALUE : 0;
        }
        return isSilent(nowNanos) ? Integer.MAX_VALUE : push.progress.overdueBelow(nowNanos);
    }

    void close() {
        List.copyOf(pushes.keySet()).forEach(this::forget);
    }

    /** Over slow links a block may still be on its way. */
    private void expire(Hash digest) {
        Push push = pushes.get(digest);
        if (push != null
                && push.progress.overdueBelow(System.nanoTime()) < push.manifest.count() - 1
                && !isSilent(System.nanoTime())) {
            loop.after(LIFETIME.toNanos(), () -> expire(digest));
        } else {
            forget(digest);
        }
    }

    private boolean isSilent(long nowNanos) {
        return nowNanos - heardNanos > PushProgress.GRACE_NANOS;
    }

    private void forget(Hash digest) {
        drain(digest, (_, _) -> {});
        unfinished.remove(pushes.remove(digest));
    }
}
