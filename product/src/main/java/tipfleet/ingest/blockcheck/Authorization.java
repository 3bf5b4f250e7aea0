package tipfleet.ingest.blockcheck;

import java.math.BigInteger;
import java.util.Optional;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.math.ec.ECAlgorithms;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.trie.Rlp;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.databind.JsonNode;

/**
 * An account's consent to run a contract's code (EIP-7702). If it is valid, it raises that account's nonce. The account
 * takes no part in any call, and is named only by its signature.
 *
 * @param nonce what the account's nonce must be beforehand
 */
public record Authorization(Address authority, BigInteger nonce) {
    private static final X9ECParameters CURVE = CustomNamedCurves.getByName("secp256k1");
    private static final byte MAGIC = 5;
    private static final byte EVEN_POINT = 2;

    /** Empty if nobody can have signed it. The chain skips such an entry, and so its transaction is still valid. */
    public static Optional<Authorization> of(JsonNode json) {
        BigInteger nonce = ReplyFields.quantity(json, "nonce");
        byte[] message = Rlp.list(
                Rlp.number(ReplyFields.quantity(json, "chainId")),
                Rlp.bytes(ReplyFields.bytes(json, "address")),
                Rlp.number(nonce));
        return signer(
                        new BigInteger(1, Keccak.hash(Arrays.prepend(message, MAGIC))),
                        ReplyFields.quantity(json, "yParity"),
                        ReplyFields.quantity(json, "r"),
                        ReplyFields.quantity(json, "s"))
                .map(authority -> new Authorization(authority, nonce));
    }

    /** Recovers the public key (SEC 1, section 4.1.6). */
    private static Optional<Address> signer(BigInteger digest, BigInteger yParity, BigInteger r, BigInteger s) {
        BigInteger order = CURVE.getN();
        if (yParity.bitLength() > 1 || r.signum() == 0 || r.compareTo(order) >= 0) {
            return Optional.empty();
        }
        ECPoint point;
        try {
            point = CURVE.getCurve().decodePoint(Arrays.prepend(BigIntegers.asUnsignedByteArray(Hash.BYTES, r), (byte)
                    (EVEN_POINT + yParity.intValue())));
        } catch (IllegalArgumentException notOnTheCurve) {
            return Optional.empty();
        }
        BigInteger inverse = r.modInverse(order);
        ECPoint key = ECAlgorithms.sumOfTwoMultiplies(
                CURVE.getG(),
                digest.negate().multiply(inverse).mod(order),
                point,
                s.multiply(inverse).mod(order));
        if (key.isInfinity()) {
            return Optional.empty();
        }
        byte[] encoded = key.getEncoded(false);
        return Optional.of(Keccak.address(Arrays.copyOfRange(encoded, 1, encoded.length)));
    }
}
