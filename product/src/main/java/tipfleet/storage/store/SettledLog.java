package tipfleet.storage.store;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Settled;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.storage.blockfile.DamagedFileException;
import tipfleet.storage.run.SettledRecord;

/**
 * The settled entries that are not sealed yet, as records of one size in one file. It is read once, at the start. Sealed
 * entries stay in it until it is next rewritten. One thread at a time may use it.
 */
final class SettledLog {
    private static final Logger LOG = LoggerFactory.getLogger(SettledLog.class);

    private final Path path;
    private long records;

    /** False while the file may have a bad record or a gap, after which an appended entry would be lost. */
    private boolean sound;

    SettledLog(Path path) {
        this.path = path;
    }

    /** Every undamaged entry in a log's file, which another process may be writing. */
    static List<Settled> read(Path path) throws IOException {
        List<Settled> entries = new ArrayList<>();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
            byte[] record = new byte[SettledRecord.BYTES];
            while (in.readNBytes(record, 0, record.length) == record.length) {
                Optional.ofNullable(SettledRecord.decode(record)).ifPresent(entries::add);
            }
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            if (!(DamagedFileException.classify(e) instanceof DamagedFileException)) {
                throw e;
            }
            LOG.warn("dropping what follows {} entries of {}: {}", entries.size(), path, e.getMessage());
        }
        return entries;
    }

    /** Picks from what was read the entries that follow on from that sequence. The rest must come from a peer. */
    List<Settled> resume(List<Settled> read, long from) throws IOException {
        List<Settled> kept = new ArrayList<>();
        read.stream().filter(entry -> entry.sequence() == from + kept.size()).forEachOrdered(kept::add);
        if (!read.isEmpty() && read.getLast().sequence() >= from + kept.size()) {
            LOG.warn("dropping the settled log from entry {} on, which is damaged", from + kept.size());
        }
        records = read.size();
        if (!read.isEmpty()) {
            // A process that was killed may have left its last record unsynced.
            DurableFiles.sync(path);
            sound = Files.size(path) == records * SettledRecord.BYTES
                    && read.getLast().sequence() + 1 == from + kept.size();
        }
        return List.copyOf(kept);
    }

    /** Durably adds entries after those that are not sealed. */
    void append(List<Settled> unsealed, List<Settled> entries) throws IOException {
        if (!sound) {
            rewrite(unsealed);
        }
        sound = false;
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.APPEND)) {
            ByteBuffer bytes = ByteBuffer.allocate(entries.size() * SettledRecord.BYTES);
            entries.forEach(entry -> bytes.put(SettledRecord.encode(entry)));
            for (bytes.flip(); bytes.hasRemaining(); ) {
                file.write(bytes);
            }
            file.force(false);
        }
        records += entries.size();
        sound = true;
    }

    /** Drops the sealed entries once they are half of the file, so that a long log is not copied for each segment. */
    void trim(List<Settled> unsealed) throws IOException {
        if (records >= 2L * unsealed.size()) {
            rewrite(unsealed);
        }
    }

    /** Durably replaces the whole log. */
    void rewrite(List<Settled> entries) throws IOException {
        sound = false;
        ByteBuffer bytes = ByteBuffer.allocate(entries.size() * SettledRecord.BYTES);
        entries.forEach(entry -> bytes.put(SettledRecord.encode(entry)));
        DurableFiles.write(path, bytes.array());
        records = entries.size();
        sound = true;
    }
}
