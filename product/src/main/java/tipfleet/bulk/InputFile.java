package tipfleet.bulk;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;
import tipfleet.storage.blockjson.StateMarks;

/** A file or pipe of JSON lines, or of binary blocks that each follow their length. Either may be in gzip. Its content tells which. */
public final class InputFile implements BlockInput {
    private static final int MAX_BLOCK_BYTES = 256_000_000;
    private static final int BUFFER_BYTES = 256 << 10;
    private static final String GZIP = "1f8b";
    private static final String ZSTD_XZ_BZIP2_OR_ZIP = "28b52ffd|fd377a58|425a68..|504b0304";
    private static final String BINARY_BLOCK = "54465042";

    private enum Form {
        LINES,
        FRAMES,
        ONE_BINARY_BLOCK
    }

    private final Path path;
    private final LongAdder position = new LongAdder();
    private InputStream in = InputStream.nullInputStream();
    private @Nullable Form form;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private long number;

    public InputFile(Path path) {
        if (!Files.isReadable(path) || Files.isDirectory(path)) {
            throw new SetupException(path + " is not a file that can be read");
        }
        this.path = path;
    }

    @Override
    public String label() {
        return path + (form == Form.LINES ? ", line" : ", block");
    }

    @Override
    public Source source() {
        return Source.FILE;
    }

    @Override
    public String toString() {
        return path.toString();
    }

    @Override
    public @Nullable Raw next() {
        try {
            form = form == null ? open() : form;
            number++;
            byte[] bytes = switch (form) {
                case LINES -> nextLine();
                case FRAMES -> nextFrame();
                case ONE_BINARY_BLOCK -> number == 1 ? in.readNBytes(MAX_BLOCK_BYTES) : null;
            };
            StateMarks marks = StateMarks.NONE;
            if (form == Form.FRAMES && bytes != null && MarksFrame.isOne(bytes)) {
                marks = MarksFrame.parse(bytes);
                bytes = Optional.ofNullable(nextFrame()).orElseThrow(EOFException::new);
            }
            return bytes == null ? null : new Raw(number, Bytes.wrap(bytes), form != Form.LINES, marks);
        } catch (IOException e) {
            String problem = e instanceof EOFException ? "the file ends early" : e.getMessage();
            throw new SetupException((number == 0 ? path : label() + " " + number) + ": " + problem, e);
        }
    }

    @Override
    public long size() {
        return path.toFile().length();
    }

    @Override
    public long position() {
        return position.sum();
    }

    @Override
    public void close() throws IOException {
        in.close();
        in = InputStream.nullInputStream();
        buffer = ByteBuffer.allocate(0);
    }

    private Form open() throws IOException {
        in = new FileInputStream(path.toFile()) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = super.read(into, offset, length);
                position.add(Math.max(0, count));
                return count;
            }
        };
        if (peek().startsWith(GZIP)) {
            // The JDK's reader takes a later member with a damaged header for the end of the file.
            in = GzipCompressorInputStream.builder()
                    .setInputStream(new BufferedInputStream(in, BUFFER_BYTES))
                    .setDecompressConcatenated(true)
                    .get();
        }
        String start = peek();
        if (start.matches("(" + ZSTD_XZ_BZIP2_OR_ZIP + ").*")) {
            throw new IOException("only gzip is unpacked; give other files through a pipe, as in <(zstd -dc FILE)");
        } else if (start.startsWith(BINARY_BLOCK)) {
            return Form.ONE_BINARY_BLOCK;
        }
        return start.endsWith(BINARY_BLOCK) || start.endsWith(Integer.toHexString(MarksFrame.MAGIC))
                ? Form.FRAMES
                : Form.LINES;
    }

    /** The next eight bytes, in hex. */
    private String peek() throws IOException {
        PushbackInputStream pushback = new PushbackInputStream(in, Long.BYTES);
        in = pushback;
        byte[] start = pushback.readNBytes(Long.BYTES);
        pushback.unread(start);
        return HexFormat.of().formatHex(start);
    }

    private byte @Nullable [] nextFrame() throws IOException {
        byte[] prefix = in.readNBytes(Integer.BYTES);
        if (prefix.length == 0) {
            return null;
        }
        byte[] block = new byte
                [withinLimit(
                        prefix.length < Integer.BYTES
                                ? 1
                                : ByteBuffer.wrap(prefix).getInt())];
        if (in.readNBytes(block, 0, block.length) < block.length) {
            throw new EOFException();
        }
        return block;
    }

    /** Passes over blank lines. */
    private byte @Nullable [] nextLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        boolean blank = true;
        while (buffer.hasRemaining() || refill()) {
            byte[] bytes = buffer.array();
            int start = buffer.position();
            int end = start;
            for (int limit = buffer.limit(); end < limit && bytes[end] != '\n'; ) {
                end++;
            }
            blank = blank && IntStream.range(start, end).allMatch(at -> isBlank(bytes[at]));
            line.write(bytes, start, end - start);
            withinLimit(line.size());
            buffer.position(Math.min(end + 1, buffer.limit()));
            if (end < buffer.limit() && !blank) {
                break;
            } else if (end < buffer.limit()) {
                line.reset();
                number++;
            }
        }
        return blank ? null : whole(line.toByteArray());
    }

    /** A post may wrap its block, so a file that was made for one often does. */
    private static byte[] whole(byte[] line) throws IOException {
        int last = line.length - 1;
        while (isBlank(line[last])) {
            last--;
        }
        if (line[last] != '}') {
            throw new IOException("expected one whole JSON block on each line, as `jq -c` writes them");
        }
        return line;
    }

    private static boolean isBlank(byte character) {
        return " \t\r".indexOf(character) >= 0;
    }

    private boolean refill() throws IOException {
        byte[] bytes = buffer.capacity() == 0 ? new byte[BUFFER_BYTES] : buffer.array();
        buffer = ByteBuffer.wrap(bytes, 0, Math.max(0, in.read(bytes, 0, bytes.length)));
        return buffer.hasRemaining();
    }

    private static int withinLimit(int bytes) throws IOException {
        if (bytes < 0 || bytes > MAX_BLOCK_BYTES) {
            throw new IOException("a block may have at most " + Units.formatBytes(MAX_BLOCK_BYTES));
        }
        return bytes;
    }
}
