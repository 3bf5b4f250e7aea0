package tipfleet.lab.model;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tipfleet.lab.model.ModelBlock.Place;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.Payments;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;

/**
 * The status and body that the API's documentation prescribes, worked out anew for each query. A body has at most one
 * string that the server is free to choose, a cursor or an error's message; that string is left empty.
 */
public final class ExpectedAnswer {
    static final int NO_FREE_TEXT = -1;

    private final LedgerModel model;
    private final Derived derived;
    private final TokenLists tokens;
    private final JsonText out = new JsonText();
    private final byte[] data = new byte[Derived.MAX_DATA_BYTES];
    private int status;
    private int freeTextAt;
    private @Nullable Place continuesAfter;
    private boolean tellsHistoryFrom = true;
    private boolean reachesBelowFirst;

    /** The sequence of the first tip seen with {@code historyFrom}. Other replicas may hear of the level only with the next. */
    private int firstRisen = Integer.MAX_VALUE;

    /** Every answer from a later tip must be of the new level. */
    private int allRisen = Integer.MAX_VALUE;

    public ExpectedAnswer(LedgerModel model) {
        this.model = model;
        derived = new Derived(model.settings());
        tokens = new TokenLists(model, derived);
    }

    public void workOut(Query query, ModelBlock tip) {
        status = 200;
        freeTextAt = NO_FREE_TEXT;
        continuesAfter = null;
        reachesBelowFirst = false;
        tellsHistoryFrom |= tip.sequence() > allRisen;
        out.clear();
        out.raw("{\"block\":{\"height\":").number(tip.header().height());
        out.raw(",\"hash\":").hash(tip.header().hash()).raw("},");
        outcome(query, tip, tip);
        out.raw("}");
    }

    /** Writes the data or the error. A cursor must be on the served tip's chain, and all else comes from that of {@code tip}. */
    private void outcome(Query query, ModelBlock tip, ModelBlock served) {
        if (query instanceof Query.Paged page
                && page.cursor() != null
                && !served.includes(page.cursor().block())) {
            error(409, "cursor_abandoned", false);
            return;
        }
        switch (query) {
            case Query.At(var inner, var block) -> asOf(inner, block, tip);
            case Query.Tip _ -> header(tip);
            case Query.BlockByHeight(var height) when tip.atHeight(height) == null -> noBlockAt(height);
            case Query.BlockByHeight(var height) -> header(tip.atHeight(height));
            case Query.BlockByHash(var hash) -> header(model.blockOn(tip, hash));
            case Query.BlockTransactions page -> blockPage(page, tip);
            case Query.Transaction(var hash) -> transactionOrNotFound(model.transactionOn(tip, hash));
            case Query.Balance(var address) -> account(out.raw("\"data\":"), address, tip);
            case Query.Balances(var addresses) -> accounts(addresses, tip);
            case Query.History(var address, int limit, var cursor) ->
                listPage(
                        tip,
                        cursor,
                        limit,
                        end -> model.historyBefore(end, address, limit + 1),
                        place -> transaction(out, place));
            case Query.Transfers(var account, var token, var cursor) ->
                movePage(tip, cursor, account, token, tokens::transfer);
            case Query.Logs(int token, var cursor) -> movePage(tip, cursor, null, token, tokens::log);
            case Query.Assets(var address) -> assets(tokens.assets(tip, address));
            case Query.HistoryCount(var address) -> {
                out.raw("\"data\":{\"count\":").number(model.historyLength(tip, address));
                historyFrom();
                out.raw("}");
            }
        }
    }

    private void asOf(Query query, ModelBlock block, ModelBlock tip) {
        long behind = tip.header().height() - block.header().height();
        if (behind < 0) {
            error(503, "ahead_of_tip", false);
        } else if (behind >= Query.At.NEWEST_BLOCKS) {
            error(409, "block_too_old", false);
        } else if (!tip.includes(block)) {
            error(409, "block_abandoned", false);
        } else {
            outcome(query, block, tip);
        }
        if (status == 200) {
            out.reopen().raw(",\"asOf\":{\"height\":").number(block.header().height());
            out.raw(",\"hash\":").hash(block.header().hash()).raw("}}");
        }
    }

    public int status() {
        return status;
    }

    /** Valid up to {@link #bodyLength}, until the next query. */
    public byte[] body() {
        return out.bytes();
    }

    public int bodyLength() {
        return out.length();
    }

    /** Where in the body the free string's characters would begin, or {@link #NO_FREE_TEXT}. */
    int freeTextAt() {
        return freeTextAt;
    }

    /** A fleet at feature level 0 gives no {@code historyFrom}. Returns whether this body changes which form is expected. */
    boolean adoptFormOf(ModelBlock tip, byte[] body, int length) {
        boolean differs = reachesBelowFirst
                && tip.sequence() <= allRisen
                && tellsHistoryFrom
                        != new String(body, 0, length, StandardCharsets.US_ASCII).contains("\"historyFrom\"");
        tellsHistoryFrom ^= differs;
        return differs;
    }

    /** A server has given the expected body. */
    void confirmedAt(ModelBlock tip) {
        if (reachesBelowFirst && tellsHistoryFrom) {
            firstRisen = Math.min(firstRisen, tip.sequence());
            allRisen = tip.sequence() > firstRisen ? Math.min(allRisen, tip.sequence()) : allRisen;
        }
    }

    /** The last item of a page that is not the last page. */
    @Nullable
    Place continuesAfter() {
        return continuesAfter;
    }

    private void header(@Nullable ModelBlock block) {
        if (block == null) {
            unknownHash();
            return;
        }
        BlockHeader header = block.header();
        out.raw("\"data\":{\"height\":").number(header.height());
        out.raw(",\"hash\":").hash(header.hash());
        out.raw(",\"parent\":").hash(header.parent());
        out.raw(",\"time\":").number(header.time());
        out.raw(",\"transactionCount\":").number(header.transactionCount()).raw("}");
    }

    private void transactionOrNotFound(@Nullable Place place) {
        if (place == null) {
            unknownHash();
        } else {
            transaction(out.raw("\"data\":"), place);
        }
    }

    private void accounts(List<Address> addresses, ModelBlock tip) {
        out.raw("\"data\":{\"items\":[");
        for (int i = 0; i < addresses.size(); i++) {
            account(out.raw(i == 0 ? "" : ","), addresses.get(i), tip);
        }
        out.raw("]}");
    }

    private void blockPage(Query.BlockTransactions query, ModelBlock tip) {
        ModelBlock block = tip.atHeight(query.height());
        Query.Cursor cursor = query.cursor();
        if (block == null) {
            noBlockAt(query.height());
        } else {
            List<Place> rest = IntStream.range(
                            cursor == null ? 0 : cursor.row() + 1,
                            block.payments().size())
                    .limit(query.limit() + 1L)
                    .mapToObj(row -> new Place(block, row))
                    .toList();
            page(rest, query.limit(), false, place -> transaction(out, place));
        }
    }

    private void movePage(
            ModelBlock tip,
            Query.@Nullable Cursor cursor,
            @Nullable Address account,
            @Nullable Integer token,
            BiConsumer<Place, JsonText> item) {
        listPage(
                tip,
                cursor,
                Query.DEFAULT_LIMIT,
                end -> tokens.before(end, account, token, Query.DEFAULT_LIMIT + 1),
                place -> {
                    item.accept(place, out);
                    out.raw(",\"transactionHash\":")
                            .hash(derived.paymentHash(place.block().payments().id(place.row())));
                    endAt(out.raw(",\"position\":0"), place);
                });
    }

    private void assets(List<Address> all) {
        page(
                all,
                Query.DEFAULT_LIMIT,
                true,
                asset -> out.raw("{\"asset\":").address(asset).raw("}"));
    }

    private void listPage(
            ModelBlock tip,
            Query.@Nullable Cursor cursor,
            int limit,
            Function<Place, List<Place>> before,
            Consumer<Place> item) {
        var end = cursor == null || !tip.includes(cursor.block())
                ? new Place(tip, Integer.MAX_VALUE)
                : new Place(cursor.block(), cursor.row());
        page(before.apply(end), limit, true, item);
    }

    /** An item beyond the limit shows that there is another page. */
    private <T> void page(List<T> items, int limit, boolean isHistory, Consumer<T> item) {
        out.raw("\"data\":{\"items\":[");
        for (int i = 0; i < Math.min(limit, items.size()); i++) {
            out.raw(i == 0 ? "" : ",");
            item.accept(items.get(i));
        }
        out.raw("],\"next\":");
        if (items.size() > limit) {
            continuesAfter = items.get(limit - 1) instanceof Place last ? last : null;
            freeText();
        } else {
            out.raw("null");
        }
        if (isHistory) {
            historyFrom();
        }
        out.raw("}");
    }

    private void account(JsonText json, Address address, ModelBlock tip) {
        LedgerModel.State state = model.stateOn(tip, address);
        json.raw("{\"address\":").address(address);
        amount(json.raw(",\"balance\":"), state.balanceUnits());
        json.raw(",\"nonce\":").number(state.nonce()).raw("}");
    }

    private void transaction(JsonText json, Place place) {
        Payments payments = place.block().payments();
        int row = place.row();
        long id = payments.id(row);
        json.raw("{\"hash\":").hash(derived.paymentHash(id));
        json.raw(",\"from\":").address(derived.address(payments.sender(row)));
        if (payments.recipient(row) == Payments.NOBODY) {
            json.raw(",\"to\":null");
        } else {
            json.raw(",\"to\":").address(derived.address(payments.recipient(row)));
        }
        amount(json.raw(",\"value\":"), payments.valueUnits(row));
        amount(json.raw(",\"fee\":"), derived.feeUnits(id));
        json.raw(",\"nonce\":").number(payments.nonce(row));
        json.raw(payments.succeeded(row) ? ",\"status\":\"success\"" : ",\"status\":\"failed\"");
        json.raw(",\"data\":").data(data, derived.fillData(id, data));
        tokens.published(place, json);
        endAt(json, place);
    }

    private static void endAt(JsonText json, Place place) {
        json.raw(",\"blockHeight\":").number(place.block().header().height());
        json.raw(",\"blockHash\":").hash(place.block().header().hash());
        json.raw(",\"blockTime\":").number(place.block().header().time());
        json.raw(",\"index\":").number(place.row()).raw("}");
    }

    private static void amount(JsonText json, long units) {
        json.raw("\"").number(units).raw(units == 0 ? "" : Derived.UNIT_ZEROS).raw("\"");
    }

    private void unknownHash() {
        error(404, "not_found", true);
    }

    private void noBlockAt(long height) {
        boolean below = height < SyntheticLedger.FIRST_HEIGHT;
        error(404, below && tellsHistoryFrom ? "before_first_block" : "not_found", below);
    }

    private void historyFrom() {
        reachesBelowFirst = true;
        if (tellsHistoryFrom) {
            out.raw(",\"historyFrom\":").number(SyntheticLedger.FIRST_HEIGHT);
        }
    }

    private void error(int errorStatus, String code, boolean mayBeOlder) {
        status = errorStatus;
        out.raw("\"error\":{\"code\":\"").raw(code).raw("\",\"message\":");
        freeText();
        if (mayBeOlder) {
            historyFrom();
        }
        out.raw("}");
    }

    private void freeText() {
        freeTextAt = out.raw("\"").length();
        out.raw("\"");
    }
}
