package tipfleet.serving.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** Seeded fuzzing of everything that the query port parses. */
class ParsingPropertiesTest {
    private static final String SEED = "20270105";
    private static final String CURSOR = new Cursor(BlockName.of(Sample.A8.header()), 1).toString();
    private static final List<String> TARGETS = List.of(
            "/v1/tip",
            "/v1/blocks/8",
            "/v1/blocks/" + Sample.A8.hash() + "/transactions?limit=2&cursor=" + CURSOR,
            "/v1/transactions/" + Sample.A8.transactions().getFirst().hash(),
            "/v1/accounts/" + Sample.ALICE,
            "/v1/accounts?address=" + Sample.ALICE + "&address=" + Sample.BOB,
            "/v1/accounts/" + Sample.BOB + "/transactions?cursor=" + CURSOR + "&limit=100");

    @Property(seed = SEED)
    void cursorIsUrlSafeAndComesBackUnchanged(@ForAll("cursors") Cursor cursor) {
        assertThat(cursor.toString()).matches("[A-Za-z0-9_-]+");
        assertThat(Cursor.parse(cursor.toString())).isEqualTo(cursor);
    }

    @Property(seed = SEED, tries = 5000)
    void cursorWithOneCharacterWrongIsMalformed(
            @ForAll("cursors") Cursor cursor, @ForAll @IntRange(max = 63) int at, @ForAll("characters") char wrong) {
        StringBuilder text = new StringBuilder(cursor.toString());
        Assume.that(text.charAt(at) != wrong);
        text.setCharAt(at, wrong);

        assertThatIllegalArgumentException().isThrownBy(() -> Cursor.parse(text.toString()));
    }

    @Property(seed = SEED)
    void queryMeansTheSameInEitherCaseAndPercentEncoded(@ForAll long high, @ForAll long middle, @ForAll int low) {
        Address address = new Address(high, middle, low);
        String upper = address.toString().toUpperCase(Locale.ROOT);

        assertThat(Router.route(HttpMethod.GET, "/v1/accounts/" + upper)).isEqualTo(new Route.Balance(address));
        assertThat(Router.route(HttpMethod.GET, "/v1/accounts?%61ddress=%30" + upper.substring(1)))
                .isEqualTo(new Route.Balances(List.of(address)));
    }

    @Property(seed = SEED, tries = 20_000)
    void mangledTargetIsAnsweredOrRejectedInOurOwnWords(@ForAll("targets") String target) {
        ListSnapshot snapshot = new ListSnapshot(List.of(Sample.A7, Sample.A8, Sample.A9));
        snapshot.tryRetain();

        switch (Router.route(HttpMethod.GET, target)) {
            case Route.Query query ->
                assertThat(new Queries(new Bodies()).answer(query, snapshot).status())
                        .isIn(Status.OK, Status.NOT_FOUND);
            case Route other ->
                assertThat(other)
                        .isInstanceOfSatisfying(
                                Route.Rejected.class,
                                rejected -> assertThat(rejected.message())
                                        .matches(
                                                "(no such route|(address( \\d+)?|block|transaction hash|limit|cursor|query string): ).*")
                                        .doesNotContain("<", "\"", "\u00e9", "\0"));
        }
    }

    @Property(seed = SEED, tries = 5000)
    void requestsDoNotDependOnHowTheirBytesAreCutIntoPackets(@ForAll("conversations") String bytes, @ForAll long seed) {
        List<Request> whole = decode(bytes, new Random(0), Integer.MAX_VALUE);

        assertThat(decode(bytes, new Random(seed), 40)).isEqualTo(whole);
        assertThat(whole.subList(0, Math.max(0, whole.size() - 1))).noneMatch(Request::last);
    }

    @Provide
    Arbitrary<Cursor> cursors() {
        Arbitrary<Long> words = Arbitraries.longs();
        Arbitrary<Hash> hashes = Combinators.combine(words, words, words, words).as(Hash::new);
        return Combinators.combine(
                        Arbitraries.longs().greaterOrEqual(0),
                        hashes,
                        Arbitraries.integers().greaterOrEqual(0))
                .as((height, hash, index) -> new Cursor(new BlockName(height, hash), index));
    }

    @Provide
    Arbitrary<Character> characters() {
        return Arbitraries.oneOf(
                Arbitraries.of("/?&=%#+-_.:; \r\n\0<\"\u00e9"
                        .chars()
                        .mapToObj(c -> (char) c)
                        .toList()),
                Arbitraries.chars().alpha().numeric());
    }

    @Provide
    Arbitrary<String> targets() {
        return mangled(Arbitraries.of(TARGETS));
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

    private Arbitrary<String> mangled(Arbitrary<String> texts) {
        return Combinators.combine(texts, characters().list().ofMaxSize(3), Arbitraries.longs())
                .as((text, edits, seed) -> {
                    Random random = new Random(seed);
                    StringBuilder result = new StringBuilder(text);
                    for (char edit : edits) {
                        int at = random.nextInt(result.length());
                        result.replace(at, at + random.nextInt(2), random.nextInt(4) == 0 ? "" : String.valueOf(edit));
                    }
                    return result.toString();
                });
    }

    private static List<Request> decode(String bytes, Random random, int maxPacketBytes) {
        EmbeddedChannel channel = new EmbeddedChannel(new RequestDecoder(1024));
        List<ByteBuf> packets = new ArrayList<>();
        for (int at = 0; at < bytes.length(); ) {
            int length = Math.min(bytes.length() - at, 1 + random.nextInt(maxPacketBytes));
            packets.add(Unpooled.copiedBuffer(bytes, at, length, ISO_8859_1));
            channel.writeInbound(packets.getLast());
            at += length;
        }
        channel.finish();
        assertThat(packets).allMatch(packet -> packet.refCnt() == 0);
        return channel.inboundMessages().stream().map(Request.class::cast).toList();
    }
}
