package tipfleet.serving.rpc;

import static tipfleet.serving.rpc.RpcException.Code.TOO_LARGE;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The body of one response. Results are streamed into it, and one that fails midway is replaced by its error. */
final class Replies {
    /** Bounds the results of a whole batch, those that were written and then taken back included. */
    static final int MAX_RESULT_BYTES = 16 << 20;

    private static final ObjectWriter JSON = JsonMapper.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .build()
            .writer();

    private final boolean batch;
    private final Buffer buffer = new Buffer();
    private long resultBytes;

    Replies(boolean batch) {
        this.batch = batch;
    }

    static RpcException tooLarge() {
        return new RpcException(
                TOO_LARGE,
                "response too large: over " + (MAX_RESULT_BYTES >> 20)
                        + " MiB; ask for less at once, or page through the block with REST");
    }

    void result(JsonNode id, BlockHeader tip, Consumer<JsonGenerator> result) {
        int start = buffer.size();
        try {
            buffer.metered = true;
            write(id, tip, out -> result.accept(out.writeName("result")));
        } catch (RpcException e) {
            buffer.truncate(start);
            error(id, tip, e);
        }
    }

    /** @param tip null for refusals and malformed calls, which name no block */
    void error(JsonNode id, @Nullable BlockHeader tip, RpcException error) {
        buffer.metered = false;
        write(
                id,
                tip,
                out -> out.writeObjectPropertyStart("error")
                        .writeNumberProperty("code", error.code.number)
                        .writeStringProperty("message", error.getMessage())
                        .writeEndObject());
    }

    /** Empty when there were only notifications. */
    byte[] finish() {
        if (batch && buffer.size() > 0) {
            buffer.write(']');
        }
        return buffer.toByteArray();
    }

    private void write(JsonNode id, @Nullable BlockHeader tip, Consumer<JsonGenerator> outcome) {
        if (batch) {
            buffer.write(buffer.size() == 0 ? '[' : ',');
        }
        try (JsonGenerator out = JSON.createGenerator(buffer)) {
            out.writeStartObject().writeStringProperty("jsonrpc", "2.0");
            out.writeName("id").writeTree(id);
            if (tip != null) {
                out.writeObjectPropertyStart("block")
                        .writeNumberProperty("height", tip.height())
                        .writeStringProperty("hash", tip.hash().toString())
                        .writeEndObject();
            }
            outcome.accept(out);
            out.writeEndObject();
        }
    }

    private final class Buffer extends ByteArrayOutputStream {
        boolean metered;

        Buffer() {
            super(256);
        }

        @Override
        public synchronized void write(byte[] bytes, int offset, int length) {
            if (metered) {
                resultBytes += length;
                if (resultBytes > MAX_RESULT_BYTES) {
                    // Closing the generator flushes again, and must not throw a second time.
                    metered = false;
                    throw tooLarge();
                }
            }
            super.write(bytes, offset, length);
        }

        void truncate(int size) {
            count = size;
        }
    }
}
