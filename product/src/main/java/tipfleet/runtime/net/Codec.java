package tipfleet.runtime.net;

import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/** Turns one type, usually a sealed interface of records, into CBOR and back. Any thread may use it. */
public final class Codec<T> {
    private final ObjectReader reader;
    private final ObjectWriter writer;

    /** Inspects every variant now, which takes tens of milliseconds that a failover could not spare. */
    public Codec(Class<T> type) {
        reader = Mappers.CBOR.readerFor(type);
        writer = Mappers.CBOR.writerFor(type);
        Mappers.variants(type).forEach(variant -> {
            Mappers.CBOR.readerFor(variant);
            Mappers.CBOR.writerFor(variant);
        });
    }

    public byte[] encode(T value) {
        return writer.writeValueAsBytes(value);
    }

    public T decode(byte[] bytes) {
        return reader.readValue(bytes);
    }
}
