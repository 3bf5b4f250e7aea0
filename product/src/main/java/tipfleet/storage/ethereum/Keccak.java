package tipfleet.storage.ethereum;

import java.util.Arrays;
import org.bouncycastle.crypto.digests.KeccakDigest;
import tipfleet.protocol.ledger.Address;

/** Keccak-256, which differs from the JDK's SHA3-256 in its padding. */
public final class Keccak {
    private Keccak() {}

    public static byte[] hash(byte[] bytes) {
        KeccakDigest digest = new KeccakDigest(256);
        digest.update(bytes, 0, bytes.length);
        byte[] hash = new byte[digest.getDigestSize()];
        digest.doFinal(hash, 0);
        return hash;
    }

    /** The last 20 bytes of the hash, which is how accounts and contracts get their addresses. */
    public static Address address(byte[] bytes) {
        byte[] hash = hash(bytes);
        return Address.of(Arrays.copyOfRange(hash, hash.length - Address.BYTES, hash.length));
    }
}
