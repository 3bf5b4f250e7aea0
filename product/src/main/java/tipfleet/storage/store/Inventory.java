package tipfleet.storage.store;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;

/**
 * What a store has at one moment. A block that is settling shows in the count or in the list, never in neither.
 *
 * @param lastFinal the highest block of the final chain, if one has settled
 * @param unsettled the undamaged blocks that have not settled, lowest first
 * @param damaged blocks whose files must be fetched and added again, lowest first
 * @param damagedUnsettled those of them that have not settled, and so may never be needed
 * @param recovering whether the indexes of settled blocks have yet to be loaded, after a start
 * @param sealedCount how many of the settled entries the archive has
 * @param warming whether balances are still being downloaded, after a start from the archive
 * @param released abandoned tips that the archive has, and whose files need not be here
 * @param roomBytes what the budget has for unsettled blocks, those here included, if all the cache made way
 */
public record Inventory(
        long settledCount,
        @Nullable BlockInfo lastFinal,
        List<BlockInfo> unsettled,
        List<BlockInfo> damaged,
        List<BlockInfo> damagedUnsettled,
        boolean recovering,
        long sealedCount,
        boolean warming,
        Set<BlockInfo> released,
        long roomBytes) {}
