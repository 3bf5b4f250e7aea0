package tipfleet.serving.api;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.query.EventsRead;
import tipfleet.serving.query.Page;
import tipfleet.serving.query.Placed;
import tipfleet.serving.query.TransferPattern;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferKind;

/** A page of the transfers of an account, of a token, or of both, and perhaps of one kind. */
record TransfersRoute(EventsRead<AssetTransfer> read) implements Route.Rest<Page<Placed<AssetTransfer>>> {
    /** A transaction's own value is no transfer. */
    private static final List<TransferKind> KINDS = Arrays.stream(TransferKind.values())
            .filter(kind -> kind != TransferKind.PAYMENT)
            .toList();

    static Route parse(RestTarget target) {
        Parameters parameters = target.listParameters("account", "asset", "kind");
        var pattern = new TransferPattern(
                parameters.getUnlessEmpty("account", Address::parse),
                parameters.getUnlessEmpty("asset", Address::parse),
                parameters.getUnlessEmpty("kind", TransfersRoute::kind));
        if (pattern.account() == null && pattern.asset() == null) {
            throw new IllegalArgumentException("account: required, unless asset is given");
        }
        return new TransfersRoute(new EventsRead<>(pattern, parameters.newestFirst(pattern.list())));
    }

    @Override
    public void render(Page<Placed<AssetTransfer>> found, JsonOut json) {
        RestObjects.page(found, TransfersRoute::item, json);
    }

    private static TransferKind kind(String label) {
        return KINDS.stream()
                .filter(kind -> kind.label.equals(label))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(KINDS.stream()
                        .map(kind -> kind.label)
                        .collect(Collectors.joining(", ", "expected one of ", ""))));
    }

    static void item(Placed<AssetTransfer> transfer, JsonOut json) {
        RestObjects.openTransfer(transfer.item(), json);
        RestObjects.status(transfer.stored().transaction(), json);
        RestObjects.endAt(transfer, json);
    }
}
