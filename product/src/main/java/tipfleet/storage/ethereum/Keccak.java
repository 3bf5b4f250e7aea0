package tipfleet.storage.ethereum;

import org.bouncycastle.crypto.digests.KeccakDigest;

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
}
