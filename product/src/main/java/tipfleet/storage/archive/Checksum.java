package tipfleet.storage.archive;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import tipfleet.storage.blockfile.DamagedFileException;

/** What a store checks an upload against before it keeps it. */
public record Checksum(long sizeBytes, int crc32c) {
    public static Checksum of(byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return new Checksum(content.length, (int) crc.getValue());
    }

    public static Checksum of(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return copy(in, OutputStream.nullOutputStream());
        } catch (IOException e) {
            throw DamagedFileException.classify(e);
        }
    }

    /** Copies a stream, and returns the checksum of what passed. */
    static Checksum copy(InputStream in, OutputStream out) throws IOException {
        CRC32C crc = new CRC32C();
        long size = in.transferTo(new CheckedOutputStream(out, crc));
        return new Checksum(size, (int) crc.getValue());
    }
}
