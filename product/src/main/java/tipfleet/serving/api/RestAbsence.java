package tipfleet.serving.api;

import org.jspecify.annotations.Nullable;
import tipfleet.serving.query.Absence;
import tipfleet.serving.query.AssetsRead;
import tipfleet.serving.query.ChainView;

/** How REST says that a read found nothing. */
public record RestAbsence(
        Status status,
        String code,
        String message,
        @Nullable Long historyFrom) {

    public static RestAbsence of(Absence why, ChainView chain) {
        Long historyFrom = chain.historyFrom();
        String noBlock =
                chain.at() == null ? "no such block on the tip's chain" : "no such block up to the one in `at`";
        return switch (why) {
            case ABOVE_TIP, NO_PENDING_BLOCK -> notFound(noBlock, null);
            case BEFORE_FIRST_BLOCK ->
                historyFrom == null
                        ? notFound(noBlock, null)
                        : new RestAbsence(
                                Status.NOT_FOUND,
                                "before_first_block",
                                "this fleet's history begins at block " + historyFrom,
                                historyFrom);
            case NO_MARK, MARK_BEFORE_FIRST_BLOCK ->
                notFound("the ledger's publisher has given no stored block that mark yet", null);
            case UNKNOWN_BLOCK -> notFound(noBlock, historyFrom);
            case UNKNOWN_TRANSACTION ->
                notFound(
                        chain.at() == null
                                ? "no such transaction on the tip's chain"
                                : "no such transaction up to the block in `at`",
                        historyFrom);
            case STATE_INCOMPLETE ->
                new RestAbsence(
                        Status.NOT_FOUND,
                        "state_incomplete",
                        "the starting state is whole only from block " + chain.stateFrom(),
                        null);
            case TOO_MANY_ASSETS ->
                new RestAbsence(
                        Status.CONTENT_TOO_LARGE,
                        "too_many_assets",
                        "the account has over " + AssetsRead.MOST_ASSETS
                                + " tokens; page through /v1/transfers?account= instead",
                        null);
            case CURSOR_ABANDONED ->
                conflict("cursor_abandoned", "a fork took away the cursor's block; start again from the first page");
        };
    }

    static RestAbsence conflict(String code, String message) {
        return new RestAbsence(Status.CONFLICT, code, message, null);
    }

    private static RestAbsence notFound(String message, @Nullable Long historyFrom) {
        return new RestAbsence(Status.NOT_FOUND, "not_found", message, historyFrom);
    }
}
