package tipfleet.storage.index;

import java.util.function.IntPredicate;
import tipfleet.protocol.shard.Shards;

/** Some slots of a fleet's keys. */
public final class SlotFilter {
    /** Any salt will do for all of them. */
    public static final SlotFilter ALL = new SlotFilter(new Shards(0), _ -> true);

    final Shards shards;
    private final boolean[] wanted = new boolean[Shards.SLOTS];

    public SlotFilter(Shards shards, IntPredicate isWanted) {
        this.shards = shards;
        for (int slot = 0; slot < wanted.length; slot++) {
            wanted[slot] = isWanted.test(slot);
        }
    }

    boolean has(int slot) {
        return wanted[slot];
    }
}
