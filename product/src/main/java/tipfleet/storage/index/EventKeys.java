package tipfleet.storage.index;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.blockfile.BlockMember;
import tipfleet.storage.ethereum.AssetTransfer;
import tipfleet.storage.ethereum.EventLog;
import tipfleet.storage.ethereum.TransferKind;
import tipfleet.storage.ethereum.TransferRules;

/**
 * The keys of {@link Indexes#EVENTS}. Each is the start of a SHA-256 hash of what is searched for, so that one busy contract's keys spread
 * over all shards.
 */
public final class EventKeys {
    private static final int CONTRACT = 0;
    private static final int FIRST_TOPIC = 1;
    private static final int ACCOUNT = 8;
    private static final int ASSET = 9;
    private static final int ACCOUNT_AND_ASSET = 10;
    private static final int FIRST_FAMILY = 16;

    private EventKeys() {}

    public static Bytes logs(Address contract) {
        return key(CONTRACT, contract);
    }

    public static Bytes logs(Address contract, int place, Hash topic) {
        return key(FIRST_TOPIC + place, contract, topic.toBytes());
    }

    public static Bytes transfersOfAsset(Address asset) {
        return key(ASSET, asset);
    }

    public static Bytes transfers(Address account) {
        return key(ACCOUNT, account);
    }

    public static Bytes transfers(Address account, Address asset) {
        return key(ACCOUNT_AND_ASSET, account, asset.toBytes());
    }

    public static Bytes transfers(Address account, TransferKind.Family family) {
        return key(FIRST_FAMILY + family.number, account);
    }

    /** Gives the keys that a transaction is filed under, some of them twice, and returns its transfers. */
    public static List<AssetTransfer> forEach(Transaction transaction, Consumer<Bytes> keys) {
        List<AssetTransfer> all = TransferRules.of(transaction, log -> ofLog(log, keys));
        for (AssetTransfer transfer : all) {
            Address asset = transfer.asset();
            for (Address account : List.of(transfer.from(), transfer.to())) {
                keys.accept(transfers(account));
                keys.accept(transfers(account, transfer.kind().family));
                if (asset != null) {
                    keys.accept(transfers(account, asset));
                }
            }
            if (asset != null) {
                keys.accept(transfersOfAsset(asset));
            }
        }
        return all;
    }

    private static void ofLog(EventLog log, Consumer<Bytes> keys) {
        Address contract = log.address();
        if (contract == null) {
            return;
        }
        keys.accept(logs(contract));
        for (int place = 0; place < BlockMember.MOST_TOPICS; place++) {
            Hash topic = log.topic(place);
            if (topic != null) {
                keys.accept(logs(contract, place, topic));
            }
        }
    }

    private static Bytes key(int kind, Address address, byte... more) {
        Hash digest = Hash.sha256(List.of(new byte[] {(byte) kind}, address.toBytes(), more));
        return Bytes.wrap(Arrays.copyOf(digest.toBytes(), Address.BYTES));
    }
}
