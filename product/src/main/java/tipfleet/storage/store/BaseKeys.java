package tipfleet.storage.store;

import java.nio.ByteBuffer;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.Key;

/**
 * The base's keys: one byte for the kind, then big-endian fields. They hold whole hashes and addresses, so none collide.
 *
 * <pre>
 * a address                    balance and nonce
 * b block hash                 settled record
 * c height                     settled record, on the final chain
 * h address ~height ~position  a {@link HistoryEntry}
 * s sequence                   settled record
 * t transaction hash           height and position; a newer one overwrites
 * z                            format version, count of entries, settled record of the top block
 * </pre>
 */
final class BaseKeys {
    static final byte ACCOUNT = 'a';
    static final byte HISTORY = 'h';
    static final byte TRANSACTION = 't';

    /** Bloom filters cover this much of each key, so that one filter serves look-ups and seeks into a history. */
    static final int PREFIX_BYTES = 1 + Address.BYTES;

    static final int HISTORY_BYTES = PREFIX_BYTES + Long.BYTES + Integer.BYTES;

    private BaseKeys() {}

    static byte[] account(Key address) {
        return address.write(start(ACCOUNT, Address.BYTES)).array();
    }

    static byte[] block(Hash hash) {
        return hash.write(start('b', Hash.BYTES)).array();
    }

    static byte[] height(long height) {
        return start('c', Long.BYTES).putLong(height).array();
    }

    static byte[] history(Key address, long height, int position) {
        return address.write(start(HISTORY, HISTORY_BYTES - 1))
                .putLong(~height)
                .putInt(~position)
                .array();
    }

    static byte[] sequence(long sequence) {
        return start('s', Long.BYTES).putLong(sequence).array();
    }

    static byte[] transaction(Key hash) {
        return hash.write(start(TRANSACTION, Hash.BYTES)).array();
    }

    static byte[] progress() {
        return new byte[] {'z'};
    }

    private static ByteBuffer start(int kind, int fieldBytes) {
        return ByteBuffer.allocate(1 + fieldBytes).put((byte) kind);
    }
}
