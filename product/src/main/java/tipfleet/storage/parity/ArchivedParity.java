package tipfleet.storage.parity;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.ReadBack;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.archive.UnreadableObjectException;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;

/** The parity objects in an archive. Any thread may use it. */
public final class ArchivedParity {
    /** For each piece of an object. */
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    static final int PIECE_BYTES = 1 << 20;

    /** A request costs about as much processor time as this many bytes. */
    private static final long REQUEST_BYTES = 250_000;

    private final ObjectStore archive;
    private final ArchivedBlocks blocks;
    private final long bytesPerSecond;

    ArchivedParity(ObjectStore archive, long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
        this.archive = archive;
        blocks = new ArchivedBlocks(archive);
    }

    /** Throws {@link DamagedFileException} unless the file is the parity object of that key. */
    public static void verify(String key, Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            ByteSource file = ByteSource.of(channel);
            byte[] start = new byte[(int) Math.min(channel.size(), ParityHeader.MOST_BYTES)];
            file.read(0, start);
            Optional<ParityHeader> header = ParityHeader.decode(key, start);
            if (header.isEmpty() || !header.get().matches(file)) {
                throw new DamagedFileException(key + " does not match its checksums");
            }
        }
    }

    /** The keys of the objects that may cover any of those blocks. */
    List<String> near(List<BlockInfo> wanted) throws IOException {
        List<String> keys = new ArrayList<>();
        for (String folder : Stripe.byFolder(wanted).keySet()) {
            archive.listAll(folder, TIMEOUT).stream()
                    .map(StoredObject::key)
                    .filter(key -> Stripe.heights(key)
                            .filter(heights -> wanted.stream().anyMatch(block -> heights.contains(block.height())))
                            .isPresent())
                    .forEach(keys::add);
        }
        return keys;
    }

    /** The stripes that have any of those blocks, going by their headers. */
    List<Stripe> covering(List<BlockInfo> wanted) throws IOException {
        List<Stripe> stripes = new ArrayList<>();
        for (String key : near(wanted)) {
            try {
                stripe(key)
                        .filter(stripe -> !Collections.disjoint(stripe.blocks(), wanted))
                        .ifPresent(stripes::add);
            } catch (UnreadableObjectException e) {
                // Nobody may rely on it.
            }
        }
        return stripes;
    }

    /** The stripe that an object's header names, unless that is missing or damaged. */
    Optional<Stripe> stripe(String key) throws IOException {
        return header(key).map(ParityHeader::stripe);
    }

    /** The block's bytes by way of each stripe that has it. A stripe whose header cannot be read may have it, and fails at the first read. */
    List<ByteSource> rebuilt(BlockInfo block) throws IOException {
        List<ByteSource> sources = new ArrayList<>();
        for (String key : near(List.of(block))) {
            try {
                stripe(key)
                        .filter(stripe -> stripe.blocks().contains(block))
                        .ifPresent(stripe -> sources.add(rebuilt(block, stripe)));
            } catch (UnreadableObjectException e) {
                sources.add((_, _) -> {
                    throw e;
                });
            }
        }
        return sources;
    }

    /** Reads a whole object, and gives its stripe unless it is proved to be missing or damaged. */
    Optional<Stripe> readBack(String key) throws IOException {
        Optional<ParityHeader> header = header(key);
        return header.isPresent() && header.get().matches(ReadBack.source(archive, key, TIMEOUT))
                ? header.map(ParityHeader::stripe)
                : Optional.empty();
    }

    /** Gives all of a block's pieces in order, and returns whether they were sound. */
    @FunctionalInterface
    interface Pieces {
        boolean read(BlockInfo block, ArchivedBlocks.PieceSink sink) throws IOException;
    }

    /** Reads the stripe's blocks back, and uploads their parity if all are sound. Returns those that are not. */
    List<BlockInfo> write(Stripe stripe, ScratchFiles scratch) throws IOException {
        return write(stripe, (block, sink) -> blocks.isSound(block, TIMEOUT, sink), scratch);
    }

    List<BlockInfo> write(Stripe stripe, Pieces pieces, ScratchFiles scratch) throws IOException {
        long bytes = ParityHeader.length(stripe) + stripe.longestBytes();
        return scratch.withScratch(bytes, path -> {
            try (ParityDraft draft = new ParityDraft(stripe, path)) {
                ArchivedBlocks.PieceSink paced = (position, piece) -> {
                    draft.add(position, piece);
                    LockSupport.parkNanos(1_000_000_000L
                            * Math.max(REQUEST_BYTES, piece.length)
                            * Math.min(stripe.readsAtOnce(), stripe.blocks().size())
                            / bytesPerSecond);
                };
                List<BlockInfo> unsound =
                        Parallel.filter(stripe.blocks(), stripe.readsAtOnce(), block -> !pieces.read(block, paced));
                if (!unsound.isEmpty()) {
                    return unsound;
                }
                draft.finish();
            }
            archive.put(stripe.key(), path, Checksum.of(path), Deadline.forTransfer(bytes, TIMEOUT));
            return List.of();
        });
    }

    /** The block's bytes, computed from the rest of its stripe. Only the block's digest or checksums can tell that they are right. */
    private ByteSource rebuilt(BlockInfo block, Stripe stripe) {
        ByteSource parity = ParityHeader.xorIn(stripe, ReadBack.source(archive, stripe.key(), TIMEOUT));
        return (position, into) -> {
            for (int done = 0; done < into.length; done += PIECE_BYTES) {
                byte[] sum = new byte[Math.min(PIECE_BYTES, into.length - done)];
                long at = position + done;
                parity.read(at, sum);
                List<BlockInfo> others = stripe.blocks().stream()
                        .filter(other -> !other.equals(block) && other.sizeBytes() > at)
                        .toList();
                Parallel.forEach(others, stripe.readsAtOnce(), other -> add(sum, other, at));
                System.arraycopy(sum, 0, into, done, sum.length);
            }
        };
    }

    private Optional<ParityHeader> header(String key) throws IOException {
        return ReadBack.start(archive, key, ParityHeader.MOST_BYTES, TIMEOUT)
                .flatMap(start -> ParityHeader.decode(key, start));
    }

    private void add(byte[] sum, BlockInfo block, long position) throws IOException {
        byte[] piece = new byte[(int) Math.min(sum.length, block.sizeBytes() - position)];
        ReadBack.source(archive, ArchiveKeys.block(block.hash(), block.digest()), TIMEOUT)
                .read(position, piece);
        synchronized (sum) {
            ParityDraft.xor(sum, piece);
        }
    }
}
