package tipfleet.lab.aged;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.node.FirstRecord;
import tipfleet.lab.fleet.S3Server;
import tipfleet.lab.synthetic.PastPoints;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.FleetId;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveAwayException;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchiveRefusedException;
import tipfleet.storage.archive.Checksum;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.repair.ParityBackfill;

/**
 * An archive of any age: a {@link ComputedHistory}, under a real store that takes whatever a fleet writes. It keeps no state but its
 * counts, so any number of processes may serve one archive. Computed objects cannot be changed or deleted.
 */
final class ComputedArchive implements ObjectStore, S3Server.Immediate {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int CHECKED_PIECE_BYTES = 1 << 20;

    /** A query's reads are shorter, and a scrub's or a merge's longer. */
    private static final int LONGEST_IMMEDIATE_BYTES = 128 << 10;

    private final ComputedHistory history;
    private final ObjectStore written;
    private final FleetId id;
    private final Archive archive;
    private final RequestCounts requests = new RequestCounts();

    ComputedArchive(ComputedHistory history, ObjectStore written) {
        this.history = history;
        this.written = written;
        id = FleetId.parse(new PastPoints(history.settings).fleetId());
        archive = new Archive(written, () -> id);
    }

    /** Gives an empty store the marker, the catalog and the record of a fleet whose tip is the first generated block. */
    FleetId found() throws IOException {
        if (!archive.mark(id, TIMEOUT).equals(id)) {
            throw new SetupException(written + " belongs to another fleet; give an empty place");
        }
        Chain chain = ArchiveRecords.newestChain(archive);
        if (chain == null) {
            publish();
        } else if (!SyntheticName.of(chain.tip().block().hash())
                .map(SyntheticName::settings)
                .equals(Optional.of(history.settings))) {
            throw new SetupException(written + " has another ledger; give its options, or an empty place");
        }
        return id;
    }

    void publish() throws IOException {
        EncodedBlock tip =
                EncodedBlock.of(new SyntheticLedger(history.settings).next().toBlock());
        archive.put(
                ArchiveKeys.block(tip.info().hash(), tip.info().digest()),
                Bytes.read(tip.bytes(), tip.bytes().remaining()).array(),
                TIMEOUT);
        for (int level = FeatureLevel.ONE; level <= FeatureLevel.SUPPORTED; level++) {
            archive.put(ParityBackfill.allDone(level), new byte[0], TIMEOUT);
        }
        long count = history.catalog.settledCount();
        List<Settled> last = LongStream.range(LogPage.start(count - 1), count)
                .mapToObj(sequence -> history.blocks.settled(SyntheticLedger.FIRST_HEIGHT + sequence))
                .toList();
        FirstRecord.publish(archive, history.catalog, FirstRecord.chain(history.catalog, last, List.of(tip.info()), 0));
    }

    RequestCounts requests() {
        return requests;
    }

    @Override
    public Optional<byte[]> get(String key, long offset, int length, Duration timeout) throws ArchiveAwayException {
        requests.add(RequestCounts.READ, key);
        Optional<byte[]> computed = compute(key, offset, length);
        return computed.isPresent() ? computed : written.get(key, offset, length, timeout);
    }

    @Override
    public Optional<byte[]> getAtOnce(String key, long offset, int length) {
        if (length > LONGEST_IMMEDIATE_BYTES
                || (key.startsWith(ArchiveKeys.BLOCKS) && offset % CHECKED_PIECE_BYTES == 0)) {
            return Optional.empty();
        }
        return history.fileAtHand(key).map(file -> {
            requests.add(RequestCounts.READ, key);
            return file.read(offset, length);
        });
    }

    @Override
    public Optional<byte[]> get(String key, Duration timeout) throws ArchiveAwayException {
        requests.add("get", key);
        Optional<byte[]> computed = compute(key, 0, Integer.MAX_VALUE);
        return computed.isPresent() ? computed : written.get(key, timeout);
    }

    @Override
    public boolean download(String key, Path target, Duration timeout) throws IOException {
        Optional<byte[]> content = get(key, timeout);
        if (content.isPresent()) {
            Files.write(target, content.get());
        } else {
            Files.deleteIfExists(target);
        }
        return content.isPresent();
    }

    @Override
    public Optional<StoredObject> stat(String key, Duration timeout) throws ArchiveAwayException {
        requests.add("stat", key);
        Optional<ComputedFile> file = history.file(key);
        return file.isPresent()
                ? Optional.of(new StoredObject(key, file.get().size(), Instant.EPOCH))
                : written.stat(key, timeout);
    }

    /** It leaves out the computed blocks, and gives each computed part the mean size of its run's. */
    @Override
    public List<StoredObject> list(String prefix, @Nullable String afterKey, int limit, Duration timeout)
            throws ArchiveAwayException {
        requests.add("list", prefix);
        String after = Objects.requireNonNullElse(afterKey, "");
        return Stream.of(
                        history.parts(prefix, after).limit(limit),
                        history.parity
                                .list(prefix)
                                .filter(object -> object.key().compareTo(after) > 0),
                        written.list(prefix, afterKey, limit, timeout).stream())
                .flatMap(Function.identity())
                .sorted(Comparator.comparing(StoredObject::key))
                .limit(limit)
                .toList();
    }

    @Override
    public void put(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        requests.add("put", key);
        written.put(key, content, timeout);
    }

    @Override
    public void put(String key, Path file, Checksum checksum, Duration timeout) throws ArchiveAwayException {
        requests.add("put", key);
        written.put(key, file, checksum, timeout);
    }

    @Override
    public void putIfAbsent(String key, byte[] content, Duration timeout) throws ArchiveAwayException {
        requests.add("put", key);
        written.putIfAbsent(key, content, timeout);
    }

    @Override
    public void delete(String key, Duration timeout) throws ArchiveAwayException {
        requests.add("delete", key);
        written.delete(key, timeout);
    }

    @Override
    public void close() {
        written.close();
    }

    /**
     * Only a check of a digest reads a block in aligned pieces of 1 MiB. It is given the zeros that a computed block's digest is of, so
     * a scrub does its usual work and finds no damage. A download would keep those zeros, so it is refused.
     */
    private Optional<byte[]> compute(String key, long offset, int length) throws ArchiveRefusedException {
        Optional<ComputedFile> file = history.file(key);
        if (offset % CHECKED_PIECE_BYTES == 0
                && history.height(key).filter(history.blocks::isComputed).isPresent()) {
            long size = file.orElseThrow().size();
            if (length == Integer.MAX_VALUE) {
                throw new ArchiveRefusedException("a computed block cannot be downloaded; see --real-blocks", null);
            } else if (length == Math.min(CHECKED_PIECE_BYTES, size - offset)) {
                return Optional.of(new byte[length]);
            }
        }
        return file.map(found -> found.read(offset, length));
    }
}
