package tipfleet.serving.etherscan;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.TokenCall;
import tipfleet.serving.query.AccountRead;
import tipfleet.serving.query.AccountsRead;
import tipfleet.serving.query.BlockAtTimeRead;
import tipfleet.serving.query.BlockId.Tag;
import tipfleet.serving.query.LogPattern;
import tipfleet.serving.query.LogPattern.AnyOf;
import tipfleet.serving.query.TransactionRead;
import tipfleet.serving.query.TransferPattern;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferKind;

/** The table of modules and actions, which gives each its read and its renderer. */
final class Actions {
    static final String UNKNOWN = "Missing Or invalid Module or Action name";

    private static final int MOST_BALANCES = 20;
    private static final int RESULT_WINDOW = 10_000;
    private static final int MOST_LOGS = 1_000;

    private Actions() {}

    static Route parse(Form form) {
        String action = (form.text("module") + " " + form.text("action")).toLowerCase(Locale.ROOT);
        return switch (action) {
            case "account tokentx" -> tokens(form, TransferKind.TOKEN);
            case "account tokennfttx" -> tokens(form, TransferKind.ERC721);
            case "account token1155tx" -> tokens(form, TransferKind.ERC1155);
            case "account tokenbalance" -> TokenAmount.parse(TokenCall.balance(contract(form), address(form)), form);
            case "stats tokensupply" -> TokenAmount.parse(TokenCall.Getter.SUPPLY.of(contract(form)), form);
            default -> new ActionQuery<>(read(action, form));
        };
    }

    private static ActionRead<?> read(String action, Form form) {
        Long chain = form.chainId();
        return switch (action) {
            case "account balance" ->
                new ActionRead<>(
                        new AccountRead(address(form), form.block("tag", Tag.LATEST)), ActionResults::balance, chain);
            case "account balancemulti" ->
                new ActionRead<>(
                        new AccountsRead(form.require("address", Actions::addresses), form.block("tag", Tag.LATEST)),
                        ActionResults::balances,
                        chain);
            case "account txlist" ->
                new ActionRead<>(
                        list(form, new NumberedPage.Transactions(address(form))), ActionResults::transactions, chain);
            case "account txlistinternal" ->
                form.has("txhash")
                        ? new ActionRead<>(transaction(form), ActionResults::internalOf, chain)
                        : new ActionRead<>(
                                transfers(form, address(form), null, TransferKind.COIN),
                                ActionResults::internal,
                                chain);
            case "logs getlogs" ->
                new ActionRead<>(
                        page(form, new NumberedPage.Events<>(logs(form)), MOST_LOGS), ActionResults::logs, chain);
            case "block getblocknobytime" ->
                new ActionRead<>(
                        new BlockAtTimeRead(
                                form.require("timestamp", Form::number), form.isOther("closest", "before", "after")),
                        ActionResults::height,
                        chain);
            case "transaction getstatus" -> new ActionRead<>(transaction(form), ActionResults::status, chain);
            case "transaction gettxreceiptstatus" ->
                new ActionRead<>(transaction(form), ActionResults::receiptStatus, chain);
            default -> throw new IllegalArgumentException(UNKNOWN);
        };
    }

    private static Address address(Form form) {
        return form.require("address", Address::parse);
    }

    private static Address contract(Form form) {
        return form.require("contractaddress", Address::parse);
    }

    private static List<Address> addresses(String text) {
        String[] each = text.split(",", MOST_BALANCES + 1);
        if (each.length > MOST_BALANCES) {
            throw new IllegalArgumentException("expected at most " + MOST_BALANCES);
        }
        return Stream.of(each).map(String::strip).map(Address::parse).toList();
    }

    private static TransactionRead transaction(Form form) {
        return new TransactionRead(form.require("txhash", Hash::parse));
    }

    private static Route tokens(Form form, TransferKind kind) {
        Address asset = form.get("contractaddress", Address::parse);
        Address account = asset == null || form.has("address") ? address(form) : null;
        return new ActionQuery<>(
                new ActionRead<>(transfers(form, account, asset, kind), ActionResults::tokens, form.chainId(), true));
    }

    private static NumberedPage<AssetTransfer> transfers(
            Form form, @Nullable Address account, @Nullable Address asset, TransferKind kind) {
        return list(form, new NumberedPage.Events<>(new TransferPattern(account, asset, kind)));
    }

    private static LogPattern logs(Form form) {
        for (int one = 0; one < BlockMember.MOST_TOPICS; one++) {
            for (int other = one + 1; other < BlockMember.MOST_TOPICS; other++) {
                if (form.has("topic" + one)
                        && form.has("topic" + other)
                        && form.isOther("topic" + one + "_" + other + "_opr", "and", "or")) {
                    throw new IllegalArgumentException("The operator or is not supported; ask for each topic in turn");
                }
            }
        }
        return LogPattern.of(
                form.get("address", text -> AnyOf.of(BlockMember.ADDRESS, List.of(text))),
                place -> form.get("topic" + place, text -> AnyOf.of(1 + place, List.of(text))));
    }

    private static <T> NumberedPage<T> list(Form form, NumberedPage.Source<T> source) {
        if (form.has("from") || form.has("to")) {
            throw new IllegalArgumentException("The filters from and to are not supported");
        }
        return page(form, source, RESULT_WINDOW);
    }

    /** Clients send 0 for a page or a size that they do not care about. */
    private static <T> NumberedPage<T> page(Form form, NumberedPage.Source<T> source, int longest) {
        long page = Math.max(1, form.number("page", 1));
        long size = form.number("offset", 0) == 0 ? longest : form.number("offset", 0);
        if (page > RESULT_WINDOW / size) {
            throw new IllegalArgumentException(
                    "Result window is too large, PageNo x Offset size must be less than or equal to " + RESULT_WINDOW);
        }
        return new NumberedPage<>(
                source,
                form.block("startblock", "fromBlock", Form.GENESIS),
                form.block("endblock", "toBlock", Tag.LATEST),
                !form.isOther("sort", "asc", "desc"),
                (page - 1) * size,
                size);
    }
}
