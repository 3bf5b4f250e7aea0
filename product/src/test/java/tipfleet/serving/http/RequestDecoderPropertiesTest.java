package tipfleet.serving.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.serving.api.ParsingPropertiesTest.TARGETS;
import static tipfleet.serving.api.ParsingPropertiesTest.mangled;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class RequestDecoderPropertiesTest {
    private static final String SEED = "20270105";

    @Property(seed = SEED, tries = 5000)
    void requestsDoNotDependOnHowTheirBytesAreCutIntoPackets(@ForAll("conversations") String bytes, @ForAll long seed) {
        List<ParsedRequest> whole = decode(bytes, new Random(0), Integer.MAX_VALUE);

        assertThat(decode(bytes, new Random(seed), 40)).isEqualTo(whole);
        assertThat(whole.subList(0, Math.max(0, whole.size() - 1))).noneMatch(ParsedRequest::last);
    }

    @Provide
    Arbitrary<String> conversations() {
        Arbitrary<String> requests = Arbitraries.oneOf(
                Arbitraries.of(TARGETS).map(target -> Wire.request("GET", target, "If-None-Match: \"x\"")),
                Arbitraries.of(
                        Wire.post("/rpc", "[1,2]"),
                        Wire.request("HEAD", "/metrics", "Connection: close"),
                        Wire.request("POST", "/rpc", "Transfer-Encoding: chunked", "Expect: 100-continue")
                                + "2\r\n{}\r\n0\r\nTrailer: x\r\n\r\n"));
        return mangled(requests.list().ofMinSize(1).ofMaxSize(4).map(list -> String.join("", list)));
    }

    private static List<ParsedRequest> decode(String bytes, Random random, int maxPacketBytes) {
        EmbeddedChannel channel = new EmbeddedChannel(new RequestDecoder(1024, Set.of()));
        List<ByteBuf> packets = new ArrayList<>();
        for (int at = 0; at < bytes.length(); ) {
            int length = Math.min(bytes.length() - at, 1 + random.nextInt(maxPacketBytes));
            packets.add(Unpooled.copiedBuffer(bytes, at, length, ISO_8859_1));
            channel.writeInbound(packets.getLast());
            at += length;
        }
        channel.finish();
        assertThat(packets).allMatch(packet -> packet.refCnt() == 0);
        return channel.inboundMessages().stream().map(ParsedRequest.class::cast).toList();
    }
}
