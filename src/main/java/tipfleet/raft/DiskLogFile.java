package tipfleet.raft;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import tipfleet.node.DurableFiles;

/** A log file on a real disk. */
public record DiskLogFile(Path path) implements LogFile {
    @Override
    public byte[] read() throws IOException {
        return Files.notExists(path) ? new byte[0] : Files.readAllBytes(path);
    }

    @Override
    public void append(byte[] bytes) throws IOException {
        // Opening costs microseconds beside the sync, and notices a file that has been removed.
        try (FileChannel channel = FileChannel.open(path, WRITE, APPEND)) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
            channel.force(false);
        }
    }

    @Override
    public void replace(byte[] content) throws IOException {
        DurableFiles.write(path, content);
    }
}
