package tipfleet.serving.query;

import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.storage.blockfile.EventKey;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.TransferKind;
import tipfleet.storage.ethereum.TransferRules;
import tipfleet.storage.store.StoredTransaction;

/** The transfers that meet each condition which is not null. It has an account, an asset or both. */
public record TransferPattern(
        @Nullable Address account,
        @Nullable Address asset,
        @Nullable TransferKind kind) implements EventPattern<AssetTransfer> {
    @Override
    public List<EventKey> keys() {
        if (account == null) {
            return List.of(EventKey.transfersOfAsset(Objects.requireNonNull(asset)));
        }
        if (asset != null) {
            return List.of(EventKey.transfers(account, asset));
        }
        return List.of(kind == null ? EventKey.transfers(account) : EventKey.transfers(account, kind.family));
    }

    @Override
    public void forEachMatch(StoredTransaction stored, ObjIntConsumer<AssetTransfer> action) {
        List<AssetTransfer> all = TransferRules.of(stored.transaction());
        for (int position = 0; position < all.size(); position++) {
            AssetTransfer each = all.get(position);
            if ((account == null || account.equals(each.from()) || account.equals(each.to()))
                    && (asset == null || asset.equals(each.asset()))
                    && (kind == null || kind == each.kind())) {
                action.accept(each, position);
            }
        }
    }

    @Override
    public String description() {
        return "transfers " + account + " " + asset + " " + kind;
    }

    @Override
    public String label() {
        return "transfers";
    }
}
