package tipfleet.runtime.jsonrpc;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.net.AnswerTooLargeException;
import tipfleet.runtime.net.HttpConnections.Sink;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamWriteConstraints;
import tools.jackson.core.async.ByteBufferFeeder;
import tools.jackson.core.filter.FilteringGeneratorDelegate;
import tools.jackson.core.filter.TokenFilter;
import tools.jackson.core.json.JsonFactory;

/** Keeps a JSON text as it arrives, less the members of some names. It holds only what it keeps, and one value. */
final class MemberFilter implements Sink {
    private final ByteArrayOutputStream kept = new ByteArrayOutputStream();
    private final int maxBytes;
    private final JsonParser parser;
    private final JsonGenerator copy;

    MemberFilter(Set<String> dropped, int maxBytes, int maxNesting) {
        this.maxBytes = maxBytes;
        JsonFactory json = JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(maxBytes)
                        .maxNestingDepth(maxNesting)
                        .build())
                .streamWriteConstraints(StreamWriteConstraints.builder()
                        .maxNestingDepth(maxNesting)
                        .build())
                .build();
        parser = json.createNonBlockingByteBufferParser(ObjectReadContext.empty());
        TokenFilter others = new TokenFilter() {
            @Override
            public @Nullable TokenFilter includeProperty(String name) {
                return dropped.contains(name) ? null : this;
            }
        };
        copy = new FilteringGeneratorDelegate(
                json.createGenerator(ObjectWriteContext.empty(), kept),
                others,
                TokenFilter.Inclusion.INCLUDE_NON_NULL,
                true);
    }

    @Override
    public void write(ByteBuffer piece) throws IOException {
        try {
            ((ByteBufferFeeder) parser.nonBlockingInputFeeder()).feedInput(piece.slice());
            while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
                copy.copyCurrentEvent(parser);
            }
            copy.flush();
        } catch (JacksonException e) {
            throw new IOException("its answer is not JSON, or has a value that is too large", e);
        }
        if (kept.size() > maxBytes) {
            throw new AnswerTooLargeException(maxBytes);
        }
    }

    byte[] kept() {
        return kept.toByteArray();
    }
}
