package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.ChecksummedFrames;

/**
 * Copies of the final blocks' {@code ethereum} members, in <i>bundles</i> of neighbouring heights, so that a search of logs
 * need not open every block's file. A bundle is named by its last height. Each member is filed under its block's digest, and
 * whatever a bundle lacks is read from that file, so no answer rests on one.
 */
public final class ArchivedMembers {
    /** No bundle spans a multiple of this height. */
    public static final int GROUP_BLOCKS = 32;

    /** A larger member is left out, which bounds a bundle at 64 KiB a block. */
    private static final int LARGEST_MEMBER_BYTES = 64 << 10;

    /** No bundle is longer. A member's digest and frame take less than 1 KiB. */
    public static final int LONGEST_BUNDLE_BYTES = GROUP_BLOCKS * (LARGEST_MEMBER_BYTES + 1024);

    private final ObjectStore archive;

    /** The members by their blocks' digests. */
    public record Bundle(long firstHeight, Map<Hash, Bytes> members) {}

    /** Gives a block's stored member. */
    @FunctionalInterface
    public interface Source {
        Bytes member(BlockInfo block) throws IOException;
    }

    public ArchivedMembers(ObjectStore archive) {
        this.archive = archive;
    }

    /** Uploads a segment's bundles, and returns their size. */
    public long uploadBundles(List<BlockInfo> segment, Source source, Duration timeout) throws IOException {
        long bytes = 0;
        for (List<BlockInfo> bundle : segment.stream()
                .collect(Collectors.groupingBy(
                        block -> block.height() / GROUP_BLOCKS, TreeMap::new, Collectors.toList()))
                .values()) {
            bytes += upload(bundle, source, timeout);
        }
        return bytes;
    }

    /** Uploads the bundle of these consecutive blocks, and returns its size. */
    public int upload(List<BlockInfo> blocks, Source source, Duration timeout) throws IOException {
        List<byte[]> frames = new ArrayList<>();
        frames.add(ByteBuffer.allocate(Long.BYTES)
                .putLong(blocks.getFirst().height())
                .array());
        for (BlockInfo block : blocks) {
            Bytes member = source.member(block);
            if (member.length() <= LARGEST_MEMBER_BYTES) {
                frames.add(ByteBuffer.allocate(Hash.BYTES + member.length())
                        .put(block.digest().toBytes())
                        .put(member.array())
                        .array());
            }
        }
        byte[] bundle = ChecksummedFrames.frame(frames.toArray(byte[][]::new));
        archive.put(key(blocks.getLast().height()), bundle, timeout);
        return bundle.length;
    }

    /** All that is sound of the bundle that ends at that height, from the bytes under its {@link #key}. One that is missing is empty, and begins at height 0. */
    public static Bundle parse(byte[] stored, long lastHeight) {
        List<byte[]> frames = ChecksummedFrames.scan(stored).payloads();
        if (frames.isEmpty() || frames.getFirst().length != Long.BYTES) {
            return new Bundle(0, Map.of());
        }
        Map<Hash, Bytes> members = new HashMap<>();
        for (byte[] frame : frames.subList(1, frames.size())) {
            ByteBuffer in = ByteBuffer.wrap(frame);
            members.put(Hash.of(Bytes.read(in, Hash.BYTES).array()), Bytes.read(in, in.remaining()));
        }
        return new Bundle(
                Math.min(lastHeight, ByteBuffer.wrap(frames.getFirst()).getLong()), members);
    }

    public static String key(long lastHeight) {
        return ArchiveKeys.MEMBERS + "1/" + HexFormat.of().toHexDigits(lastHeight);
    }
}
