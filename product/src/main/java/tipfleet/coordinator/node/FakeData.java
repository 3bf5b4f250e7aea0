package tipfleet.coordinator.node;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.Peer;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.Holdings;
import tipfleet.protocol.roster.ReplicaAddresses;

/** Made-up blocks and peers, for exercising a coordinator without a ledger. */
final class FakeData {
    private FakeData() {}

    /** Its addresses are never dialled. */
    static Peer peer(String id) {
        return new Peer(id, new Endpoint(id + ".invalid", 7101), new Endpoint(id + ".invalid", 7102));
    }

    static ReplicaAddresses addresses(String id) {
        Peer peer = peer(id);
        return new ReplicaAddresses(new Endpoint(id + ".invalid", 7100), peer.api(), peer.relay());
    }

    static BlockInfo childOf(@Nullable BlockInfo parent) {
        long height = parent == null ? 1 : parent.height() + 1;
        BlockHeader header =
                new BlockHeader(height, randomHash(), parent == null ? randomHash() : parent.hash(), height, 60_000);
        return new BlockInfo(header, 25_000_000, randomHash());
    }

    static Holdings holdingAll(Chain chain) {
        Registered head = chain.head();
        long tipOrder = chain.tipOrder();
        return new Holdings(
                chain.lastFork(),
                head == null ? 0 : head.order(),
                chain.blocks().stream()
                        .map(Registered::order)
                        .filter(order -> order >= tipOrder)
                        .toList(),
                true,
                chain.settledCount());
    }

    private static Hash randomHash() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }
}
