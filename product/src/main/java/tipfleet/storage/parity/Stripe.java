package tipfleet.storage.parity;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.blockfile.ChunkDigests;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.run.HeightRange;

/**
 * Block files that share one parity object: their XOR, each padded with zeros to the longest. Any one of them is the XOR of that and the
 * others. The object names its blocks, so a stripe needs no catalog, and holds in whatever history its blocks end up.
 */
record Stripe(List<BlockInfo> blocks) {
    /** A usual segment and its abandoned tips fit in one. A rebuild reads all of a stripe. */
    static final int MOST_BLOCKS = 64;

    static final int BYTES_PER_BLOCK = Fields.HEADER_BYTES + Long.BYTES + Hash.BYTES;

    /** A stripe stays within a folder of 4,096 heights, so one short listing finds a block's. */
    private static final int FOLDER_BITS = 12;

    private static final Pattern NAME = Pattern.compile(".*/([0-9a-f]{16})-([0-9a-f]{16})-[0-9a-f]{16}");
    private static final HexFormat HEX = HexFormat.of();

    /** Small blocks cost round trips and large ones bandwidth, so blocks are read side by side up to about this size in all. */
    private static final long BYTES_AT_ONCE = 64 << 20;

    /** On a full replica each of a segment's 800 reads queues among those of queries. */
    private static final int FEWEST_AT_ONCE = 8;

    Stripe {
        blocks = List.copyOf(blocks);
    }

    /** The fewest stripes that have all those blocks. Replicas that plan for the same list get the same. */
    static List<Stripe> plan(List<BlockInfo> blocks) {
        return byFolder(blocks).values().stream()
                .flatMap(near -> near.stream()
                        .gather(Gatherers.windowFixed(
                                Math.ceilDiv(near.size(), Math.ceilDiv(near.size(), MOST_BLOCKS)))))
                .map(Stripe::new)
                .toList();
    }

    /** The blocks, under the folder that has their stripes. */
    static Map<String, List<BlockInfo>> byFolder(List<BlockInfo> blocks) {
        return blocks.stream()
                .distinct()
                .collect(Collectors.groupingBy(Stripe::folder, TreeMap::new, Collectors.toList()));
    }

    /** The heights that a stripe's key says its blocks lie within. Nothing if it is no such key. */
    static Optional<HeightRange> heights(String key) {
        Matcher name = NAME.matcher(key);
        return name.matches()
                ? Optional.of(new HeightRange(
                        HexFormat.fromHexDigitsToLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2))))
                : Optional.empty();
    }

    static Stripe decode(byte[] bytes) {
        List<BlockInfo> blocks = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.remaining() >= BYTES_PER_BLOCK; ) {
            blocks.add(new BlockInfo(Fields.getHeader(in), in.getLong(), Hash.read(in)));
        }
        return new Stripe(blocks);
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(blocks.size() * BYTES_PER_BLOCK);
        for (BlockInfo block : blocks) {
            Fields.putHeader(out, block.header()).putLong(block.sizeBytes());
            block.digest().write(out);
        }
        return out.array();
    }

    String key() {
        LongSummaryStatistics heights =
                blocks.stream().mapToLong(BlockInfo::height).summaryStatistics();
        return folder(blocks.getFirst())
                + String.join(
                        "-",
                        HEX.toHexDigits(heights.getMin()),
                        HEX.toHexDigits(heights.getMax()),
                        HEX.toHexDigits(
                                ChunkDigests.ofChunk(ByteBuffer.wrap(encode())).w0()));
    }

    long longestBytes() {
        return blocks.stream().mapToLong(BlockInfo::sizeBytes).max().orElseThrow();
    }

    int readsAtOnce() {
        return Math.clamp(BYTES_AT_ONCE / longestBytes(), FEWEST_AT_ONCE, MOST_BLOCKS);
    }

    private static String folder(BlockInfo block) {
        return ArchiveKeys.PARITY + "1/" + HEX.toHexDigits(block.height() >>> FOLDER_BITS) + "/";
    }
}
