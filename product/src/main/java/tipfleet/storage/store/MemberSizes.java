package tipfleet.storage.store;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;

/**
 * The sizes of the {@code ethereum} members that were asked for last. A receipt needs only that of its block's member, which would
 * take two reads. Heights take turns in the slots, so the newest blocks never evict each other. Any thread may use it.
 */
final class MemberSizes {
    private static final int SLOTS = 4096;

    private record Size(Hash fileDigest, int bytes) {}

    private final AtomicReferenceArray<@Nullable Size> slots = new AtomicReferenceArray<>(SLOTS);

    int of(BlockInfo block, IntSupplier read) {
        int slot = Math.floorMod(block.height(), SLOTS);
        Size size = slots.get(slot);
        if (size == null || !size.fileDigest().equals(block.digest())) {
            size = new Size(block.digest(), read.getAsInt());
            slots.set(slot, size);
        }
        return size.bytes();
    }
}
