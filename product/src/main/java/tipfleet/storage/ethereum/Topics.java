package tipfleet.storage.ethereum;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;

/** Converts between an address and the topic that names it, which has twelve zero bytes in front. */
public final class Topics {
    private Topics() {}

    public static Hash of(Address address) {
        return new Hash(
                0,
                address.w0() >>> Integer.SIZE,
                address.w0() << Integer.SIZE | address.w1() >>> Integer.SIZE,
                address.w1() << Integer.SIZE | Integer.toUnsignedLong(address.w2()));
    }

    /** Null if the topic is missing or names no address. */
    public static @Nullable Address address(@Nullable Hash topic) {
        return topic == null || topic.w0() != 0 || topic.w1() >>> Integer.SIZE != 0
                ? null
                : new Address(
                        topic.w1() << Integer.SIZE | topic.w2() >>> Integer.SIZE,
                        topic.w2() << Integer.SIZE | topic.w3() >>> Integer.SIZE,
                        (int) topic.w3());
    }
}
