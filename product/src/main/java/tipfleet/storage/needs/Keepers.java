package tipfleet.storage.needs;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.Index;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.PeerSearch;

/** The replicas that may keep what one replica lacks, and the way to ask them. Any thread may use it. */
public interface Keepers extends PeerSearch {
    /** The other owners and history hosts of a key, best first. */
    List<String> holders(Index kind, long point);

    /** The other history hosts of a slot. */
    List<String> hosts(int slot);

    /** The same keepers with that replica among them, for a key that it has not looked for yet. */
    default Keepers withAsker() {
        return this;
    }

    /** Those that a replica asks by itself. */
    static Keepers of(Supplier<Duties> duties, PeerSearch peers) {
        return new Keepers() {
            @Override
            public List<String> holders(Index kind, long point) {
                return duties.get().holders(kind, point);
            }

            @Override
            public List<String> hosts(int slot) {
                return duties.get().hosts(slot);
            }

            @Override
            public CompletableFuture<Findings> ask(List<String> owners, Search search) {
                return peers.ask(owners, search);
            }
        };
    }
}
