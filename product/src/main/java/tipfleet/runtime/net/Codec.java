package tipfleet.runtime.net;

import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/** Turns one type, usually a sealed interface of records, into CBOR and back. Any thread may use it. */
public final class Codec<T> {
    /** No record's CBOR begins with it. */
    private static final byte SHORT_FORM = 0;

    private final ObjectReader reader;
    private final ObjectWriter writer;
    private final @Nullable ShortForm<T> shortForm;

    /**
     * Sends a link's commonest values as a zero byte and a few numbers of 8 bytes.
     *
     * @param write returns null for a value that needs CBOR
     */
    public record ShortForm<T>(Function<T, long @Nullable []> write, Function<long[], T> read) {}

    public Codec(Class<T> type) {
        this(type, null);
    }

    /** Inspects every variant now, which takes tens of milliseconds that a failover could not spare. */
    public Codec(Class<T> type, @Nullable ShortForm<T> shortForm) {
        this.shortForm = shortForm;
        reader = Mappers.CBOR.readerFor(type);
        writer = Mappers.CBOR.writerFor(type);
        Mappers.variants(type).forEach(variant -> {
            Mappers.CBOR.readerFor(variant);
            Mappers.CBOR.writerFor(variant);
        });
    }

    public byte[] encode(T value) {
        long[] numbers = shortForm == null ? null : shortForm.write().apply(value);
        if (numbers == null) {
            return writer.writeValueAsBytes(value);
        }
        ByteBuffer bytes = ByteBuffer.allocate(1 + numbers.length * Long.BYTES).put(SHORT_FORM);
        bytes.asLongBuffer().put(numbers);
        return bytes.array();
    }

    public T decode(byte[] bytes) {
        if (shortForm == null || bytes[0] != SHORT_FORM) {
            return reader.readValue(bytes);
        }
        long[] numbers = new long[bytes.length / Long.BYTES];
        ByteBuffer.wrap(bytes).position(1).asLongBuffer().get(numbers);
        return shortForm.read().apply(numbers);
    }
}
