package tipfleet.storage.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.blockfile.EncodedBlock;

/**
 * The block files in the archive. An upload is checked against the block's digest, and the store checks what arrived. A file
 * may still be damaged at rest, so whoever lets the last other copy go must first {@linkplain #isSound read it back}.
 */
public final class ArchivedBlocks {
    private static final Codec<StagedMark> MARKS = new Codec<>(StagedMark.class);

    private final ObjectStore archive;
    private final String suffix;
    private final boolean pending;

    /** One of a block's files. There are several if it was published in several formats. */
    public record Version(Hash digest, long sizeBytes) {}

    /** Takes the pieces of a file as they are read, before its digest is known. The next piece may come in the same array. */
    @FunctionalInterface
    public interface PieceSink {
        void accept(long position, byte[] piece) throws IOException;
    }

    public ArchivedBlocks(ObjectStore archive) {
        this(archive, "", false);
    }

    private ArchivedBlocks(ObjectStore archive, String suffix, boolean pending) {
        this.archive = archive;
        this.suffix = suffix;
        this.pending = pending;
    }

    /** The second copies, which only blocks without parity have. */
    public ArchivedBlocks spares() {
        return new ArchivedBlocks(archive, ArchiveKeys.SPARE, false);
    }

    /** The copies of blocks that are not served yet. */
    public ArchivedBlocks pending() {
        return new ArchivedBlocks(archive, "", true);
    }

    /**
     * Makes sure that the archive has the block. Any number of nodes may do so at once.
     *
     * @throws DamagedFileException if the local file is not that block
     */
    public void upload(BlockInfo block, Path file, Duration timeout) throws IOException {
        Deadline deadline = Deadline.after(timeout);
        if (!has(block, timeout)) {
            send(block, file, deadline.left());
        }
    }

    /** Uploads a block from memory, whatever the archive holds. */
    public BlockInfo put(EncodedBlock block, Duration timeout) throws ArchiveAwayException {
        byte[] content = new byte[block.bytes().remaining()];
        block.bytes().get(content);
        archive.put(key(block.info()), content, Deadline.forTransfer(content.length, timeout));
        return block.info();
    }

    /**
     * Like {@link #put}, for a block that may never be served. Its mark goes first, so that a crash cannot leave it looking like a tip
     * that the log has lost. A file that is there already may be such a tip, and gets no mark.
     */
    public BlockInfo stage(EncodedBlock block, StagedMark given, Duration timeout) throws ArchiveAwayException {
        BlockInfo info = block.info();
        if (archive.stat(key(info), timeout).isEmpty()
                || stagedMark(info.hash(), info.digest(), timeout)
                        .filter(StagedMark::unconfirmed)
                        .isPresent()) {
            byte[] content =
                    given.equals(StagedMark.PLAIN) ? new byte[0] : ChecksummedFrames.frame(MARKS.encode(given));
            archive.put(ArchiveKeys.stagedMark(info.hash(), info.digest()), content, timeout);
        }
        return put(block, timeout);
    }

    /** What that block was first {@linkplain #stage staged} with. */
    public Optional<StagedMark> stagedMark(Hash hash, Hash digest, Duration timeout) throws ArchiveAwayException {
        String key = ArchiveKeys.stagedMark(hash, digest);
        Optional<byte[]> content = archive.get(key, timeout);
        if (content.isEmpty() || content.get().length == 0) {
            return content.map(_ -> StagedMark.PLAIN);
        }
        return Optional.of(ChecksummedFrames.scan(content.get()).payloads().stream()
                .findFirst()
                .map(MARKS::decode)
                .orElseThrow(() -> new ArchiveAwayException(key + " is damaged; delete it")));
    }

    /**
     * For a block that the settled log lacks: whether it came by {@link #stage}, and no replica has handed it over as a former tip, which
     * adds a spare.
     */
    public boolean isOnlyStaged(BlockInfo block, Duration timeout) throws ArchiveAwayException {
        return archive.stat(ArchiveKeys.stagedMark(block.hash(), block.digest()), timeout)
                        .isPresent()
                && archive.stat(spares().key(block), timeout).isEmpty();
    }

    /** Like {@link #upload}, but a copy that is there counts only once it has been read back. Returns whether it uploaded. */
    public boolean mend(BlockInfo block, Path file, Duration timeout) throws IOException {
        if (isSound(block, timeout)) {
            return false;
        }
        replace(block, file, timeout);
        return true;
    }

    /** Reads the whole copy, with that timeout for each piece, and needs no room on the disk. Throws if the archive is away. */
    public boolean isSound(BlockInfo block, Duration timeout) throws IOException {
        return isSound(block, timeout, (_, _) -> {});
    }

    /** The same, for a caller that also needs the bytes. It gets each piece once. */
    public boolean isSound(BlockInfo block, Duration timeout, PieceSink sink) throws IOException {
        ByteSource file = ReadBack.source(archive, key(block), timeout);
        ByteSource passedOn = (position, into) -> {
            file.read(position, into);
            sink.accept(position, into);
        };
        return ReadBack.isSound(archive, timeout, () -> has(block, timeout))
                && ReadBack.isKnown(() -> ReadBack.hasDigest(passedOn, block.sizeBytes(), block.digest()));
    }

    /** Whether the copy is proved to be missing or damaged: see {@link ReadBack#isDamaged}. */
    public boolean isDamaged(BlockInfo block, Duration timeout) throws IOException {
        return ReadBack.isDamaged(
                archive,
                timeout,
                () -> has(block, timeout)
                        && ReadBack.hasDigest(source(block, timeout), block.sizeBytes(), block.digest()));
    }

    /** Uploads the block whatever the archive holds, to mend a damaged copy, and reads it back. */
    public void replace(BlockInfo block, Path file, Duration timeout) throws IOException {
        send(block, file, timeout);
        if (!isSound(block, timeout)) {
            throw new ArchiveAwayException(
                    "the archive does not give back block " + block + ", which it has just taken");
        }
    }

    private void send(BlockInfo block, Path file, Duration timeout) throws IOException {
        Deadline deadline = Deadline.after(Deadline.forTransfer(block.sizeBytes(), timeout));
        // In this order, damage at any moment fails either the digest here or the checksum at the store.
        Checksum checksum = Checksum.of(file);
        BlockFile.verify(file, block);
        try {
            archive.put(key(block), file, checksum, deadline.left());
        } catch (ArchiveAwayException e) {
            // Another thread may have evicted the file since, which a store reports as its own failure.
            throw Files.notExists(file) ? new NoSuchFileException(file.toString()) : e;
        }
    }

    public boolean has(BlockInfo block, Duration timeout) throws ArchiveAwayException {
        return archive.stat(key(block), timeout)
                .filter(found -> found.sizeBytes() == block.sizeBytes())
                .isPresent();
    }

    /** Writes a verified copy to {@code target}, unsynced. Returns false if the archive lacks the block. */
    public boolean download(BlockInfo block, Path target, Duration timeout) throws IOException {
        if (!archive.download(key(block), target, Deadline.forTransfer(block.sizeBytes(), timeout))) {
            return false;
        }
        try {
            BlockFile.verify(target, block);
            return true;
        } catch (DamagedFileException e) {
            Files.delete(target);
            throw new ArchiveAwayException(
                    "the archive's copy of block " + block + " is damaged: " + e.getMessage(), e);
        }
    }

    /** Ranged reads, each with that timeout, of a block that the archive is known to have. */
    public ByteSource source(BlockInfo block, Duration timeout) {
        return (position, into) -> {
            byte[] read = archive.get(key(block), position, into.length, timeout)
                    .orElseThrow(() -> new ArchiveAwayException("the archive lacks block " + block));
            if (read.length != into.length) {
                throw new DamagedFileException("the archive's copy of block " + block + " ends early");
            }
            System.arraycopy(read, 0, into, 0, read.length);
        };
    }

    /** The files of the block with that hash, for a caller that knows nothing else about it. */
    public List<Version> versions(Hash hash, Duration timeout) throws ArchiveAwayException {
        String prefix = ArchiveKeys.blockPrefix(hash);
        return archive.listAll(prefix, timeout).stream()
                .filter(object ->
                        object.key().substring(prefix.length()).matches("[0-9a-f]{64}" + Pattern.quote(suffix)))
                .map(object -> new Version(
                        Hash.parse("0x" + object.key().substring(prefix.length(), prefix.length() + 2 * Hash.BYTES)),
                        object.sizeBytes()))
                .toList();
    }

    /** Downloads one of those files to {@code scratch}, to learn its header. */
    public BlockInfo describe(Hash hash, Version version, Path scratch, Duration timeout) throws IOException {
        String key = ArchiveKeys.block(hash, version.digest()) + suffix;
        if (!archive.download(key, scratch, Deadline.forTransfer(version.sizeBytes(), timeout))) {
            throw new ArchiveAwayException("the archive lacks " + key);
        }
        return BlockFile.describe(scratch, hash, version.digest());
    }

    public String key(BlockInfo block) {
        return pending
                ? ArchiveKeys.PENDING + block.hash() + "." + block.digest()
                : ArchiveKeys.block(block.hash(), block.digest()) + suffix;
    }
}
