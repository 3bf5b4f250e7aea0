package tipfleet.store;

import java.util.List;
import tipfleet.chain.BlockInfo;

/**
 * What a store has at one moment. A block that is settling shows in the count or in the list, never in neither.
 *
 * @param unsettled the undamaged blocks that are not in the base, lowest first
 * @param damaged blocks whose files must be fetched and added again, lowest first
 * @param recovering whether the base has yet to catch up with this disk's settled log, after a crash or damage
 */
public record Inventory(long settledCount, List<BlockInfo> unsettled, List<BlockInfo> damaged, boolean recovering) {}
