package tipfleet.serving.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.handler.codec.http.HttpMethod;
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
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.query.AccountRead;
import tipfleet.serving.query.AccountsRead;
import tipfleet.serving.query.BlockId;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.Cursor;
import tipfleet.serving.query.Cursor.ListName;

/** Seeded fuzzing of everything that the query port parses. */
public class ParsingPropertiesTest {
    private static final String SEED = "20270105";
    private static final BlockName A8 = BlockName.of(Sample.A8.header());
    public static final List<String> TARGETS = List.of(
            "/v1/tip",
            "/v1/blocks/8",
            "/v1/blocks/" + Sample.A8.hash() + "/transactions?limit=2&cursor="
                    + new Cursor(ListName.BLOCK_TRANSACTIONS, A8, 1),
            "/v1/transactions/" + Sample.A8.transactions().getFirst().hash(),
            "/v1/accounts/" + Sample.ALICE,
            "/v1/accounts?address=" + Sample.ALICE + "&address=" + Sample.BOB,
            "/v1/accounts/" + Sample.BOB + "/transactions?cursor=" + new Cursor(ListName.history(Sample.BOB), A8, 1)
                    + "&limit=100&after=6",
            "/v1/blocks?before=9&after=6",
            "/v1/accounts/" + Sample.ALICE + "?height=8",
            "/v1/transactions/" + Sample.A8.transactions().getFirst().hash() + "/logs");

    @Property(seed = SEED)
    void cursorIsUrlSafeAndComesBackUnchanged(@ForAll("cursors") Cursor cursor) {
        assertThat(cursor.toString()).matches("[A-Za-z0-9_-]+");
        assertThat(Cursor.parse(cursor.list(), cursor.toString())).isEqualTo(cursor);
    }

    @Property(seed = SEED, tries = 5000)
    void cursorWithOneCharacterWrongIsMalformed(
            @ForAll("cursors") Cursor cursor, @ForAll @IntRange(max = 65) int at, @ForAll("characters") char wrong) {
        StringBuilder text = new StringBuilder(cursor.toString());
        Assume.that(text.charAt(at) != wrong);
        text.setCharAt(at, wrong);

        assertThatIllegalArgumentException().isThrownBy(() -> Cursor.parse(cursor.list(), text.toString()));
    }

    @Property(seed = SEED)
    void queryMeansTheSameInEitherCaseAndPercentEncoded(@ForAll long high, @ForAll long middle, @ForAll int low) {
        Address address = new Address(high, middle, low);
        String upper = address.toString().toUpperCase(Locale.ROOT);

        assertThat(Router.route(HttpMethod.GET, "/v1/accounts/" + upper))
                .isEqualTo(new AccountRoute(new AccountRead(address, BlockId.Tag.LATEST)));
        assertThat(Router.route(HttpMethod.GET, "/v1/accounts?%61ddress=%30" + upper.substring(1)))
                .isEqualTo(new AccountsRoute(new AccountsRead(List.of(address), BlockId.Tag.LATEST)));
    }

    @Property(seed = SEED, tries = 20_000)
    void mangledTargetIsAnsweredOrRejectedInOurOwnWords(@ForAll("targets") String target) {
        ListSnapshot snapshot = new ListSnapshot(List.of(Sample.A7, Sample.A8, Sample.A9));
        snapshot.tryRetain();

        switch (Router.route(HttpMethod.GET, target)) {
            case Route.Query<?> query ->
                assertThat(query.answer(new Admitted(new Tip(1, null, 0), snapshot).newView(), "", new Bodies())
                                .status())
                        .isIn(Status.OK, Status.NOT_FOUND);
            case Route.Document page ->
                assertThat(page).isIn(Router.route(HttpMethod.GET, "/"), Router.route(HttpMethod.GET, "/openapi.yaml"));
            case Route other ->
                assertThat(other)
                        .isInstanceOfSatisfying(
                                Route.Rejected.class,
                                rejected -> assertThat(rejected.message())
                                        .matches(
                                                "(no such route|(address( \\d+)?|block|transaction hash|limit|cursor|height|before|after|query string): ).*")
                                        .doesNotContain("<", "\"", "\u00e9", "\0"));
        }
    }

    @Provide
    Arbitrary<Cursor> cursors() {
        Arbitrary<Long> words = Arbitraries.longs();
        Arbitrary<Hash> hashes = Combinators.combine(words, words, words, words).as(Hash::new);
        return Combinators.combine(
                        Arbitraries.longs().greaterOrEqual(0),
                        hashes,
                        Arbitraries.integers().greaterOrEqual(0))
                .as((height, hash, index) -> new Cursor(ListName.BLOCKS, new BlockName(height, hash), index));
    }

    @Provide
    static Arbitrary<Character> characters() {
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

    public static Arbitrary<String> mangled(Arbitrary<String> texts) {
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
}
