package tipfleet.runtime.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A small file that is replaced whole: a frame that names its format, and a frame of content. */
public record VersionedFile(Path path, String format) {
    private static final Logger LOG = LoggerFactory.getLogger(VersionedFile.class);

    /** Empty if the file is missing, damaged or of another format. */
    public Optional<byte[]> read() throws IOException {
        return read(Map.of(format, bytes -> bytes));
    }

    /** Decodes the file by whichever of these formats it names. Empty if it is missing, damaged or of none of them. */
    public <T> Optional<T> read(Map<String, Function<byte[], T>> decoders) throws IOException {
        if (Files.notExists(path)) {
            return Optional.empty();
        }
        List<byte[]> frames = ChecksummedFrames.scan(readableBytes()).payloads();
        Function<byte[], T> decoder = frames.size() == 2 ? decoders.get(new String(frames.getFirst(), UTF_8)) : null;
        if (decoder == null) {
            LOG.warn("{} is damaged or of another format; it will be replaced", path);
            return Optional.empty();
        }
        return Optional.of(decoder.apply(frames.getLast()));
    }

    /** A bad sector counts as damage. */
    private byte[] readableBytes() throws IOException {
        try {
            return Files.readAllBytes(path);
        } catch (IOException e) {
            if (!ReadFailures.isDisksError(e)) {
                throw e;
            }
            LOG.warn("cannot read {}: {}", path, e.getMessage());
            return new byte[0];
        }
    }

    /** Durable once it returns. */
    public void write(byte[] content) throws IOException {
        DurableFiles.write(path, ChecksummedFrames.frame(format.getBytes(UTF_8), content));
    }
}
