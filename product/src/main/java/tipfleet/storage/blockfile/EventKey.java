package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.storage.ethereum.Topics;
import tipfleet.storage.ethereum.TransferKind;

/**
 * Names some of the transactions that have logs or transfers, such as those in which one account moves one token. A block's {@link
 * BlockEvents} are asked with the key itself, and runs with its {@link #digest}.
 *
 * @param kind the first byte of what the digest covers, so a stored format
 * @param term a topic, or an address as a topic would have it
 * @param contract the contract of the log or the token of the transfer, or null for any
 */
public record EventKey(int kind, Hash term, @Nullable Address contract) {
    /** Finding a new one costs more than hashing a key, which every page of a history does. */
    private static final ThreadLocal<MessageDigest> SHA_256 = ThreadLocal.withInitial(Hash::newSha256);

    private static final int CONTRACT = 0;
    private static final int FIRST_TOPIC = 1;
    private static final int ACCOUNT = 8;
    private static final int ASSET = 9;
    private static final int ACCOUNT_AND_ASSET = 10;
    private static final int FIRST_FAMILY = 16;

    /** A bit for each {@link TransferKind.Family}. */
    private static final int FAMILIES = 0b1111;

    /** A bit for each kind of key that names a topic. */
    static final int TOPIC_KINDS = ((1 << BlockMember.MOST_TOPICS) - 1) << FIRST_TOPIC;

    public static EventKey logs(Address contract) {
        return new EventKey(CONTRACT, Topics.of(contract), null);
    }

    /** The logs with that topic in that place, of one contract or, with null, of any. */
    public static EventKey logs(@Nullable Address contract, int place, Hash topic) {
        return new EventKey(FIRST_TOPIC + place, topic, contract);
    }

    public static EventKey transfersOfAsset(Address asset) {
        return new EventKey(ASSET, Topics.of(asset), null);
    }

    public static EventKey transfers(Address account) {
        return new EventKey(ACCOUNT, Topics.of(account), null);
    }

    public static EventKey transfers(Address account, Address asset) {
        return new EventKey(ACCOUNT_AND_ASSET, Topics.of(account), asset);
    }

    public static EventKey transfers(Address account, TransferKind.Family family) {
        return new EventKey(FIRST_FAMILY + family.number, Topics.of(account), null);
    }

    /** Gives the keys that a transaction is filed under, some of them twice. */
    public static void forEach(Transaction transaction, Consumer<EventKey> keys) {
        TermRules.forEach(transaction, (term, role, contract) -> {
            ofKinds(kinds(role.bit(), false), term, null).forEach(keys);
            ofKinds(contract == null ? 0 : kinds(role.bit(), true), term, contract)
                    .forEach(keys);
        });
    }

    /** A key of each of those kinds. */
    static List<EventKey> ofKinds(int kinds, Hash term, @Nullable Address contract) {
        List<EventKey> keys = new ArrayList<>(Integer.bitCount(kinds));
        for (int left = kinds; left != 0; left &= left - 1) {
            keys.add(new EventKey(Integer.numberOfTrailingZeros(left), term, contract));
        }
        return keys;
    }

    /** The kinds of the keys that find a term in any of those roles, with its contract or without. Both are sets of bits. */
    static int kinds(int roles, boolean withContract) {
        int topics = (roles >>> TermRole.TOPIC_0.number << FIRST_TOPIC) & TOPIC_KINDS;
        int families = (roles >>> TermRole.COIN_PARTY.number) & FAMILIES;
        if (withContract) {
            return topics | (families == 0 ? 0 : 1 << ACCOUNT_AND_ASSET);
        }
        return topics
                | (families == 0 ? 0 : 1 << ACCOUNT | families << FIRST_FAMILY)
                | ((roles & TermRole.CONTRACT.bit()) == 0 ? 0 : 1 << CONTRACT)
                | ((roles & TermRole.ASSET.bit()) == 0 ? 0 : 1 << ASSET);
    }

    /** Whether it finds its term in that role, if the contract fits. */
    boolean finds(TermRole role) {
        return (kinds(role.bit(), contract != null) >>> kind & 1) != 0;
    }

    /** Whether it names a topic of any contract. */
    public boolean isBareTopic() {
        return isTopic() && contract == null;
    }

    /** The start of a SHA-256 hash, so that one busy contract's keys spread over all shards. */
    public Bytes digest() {
        return Bytes.wrap(Arrays.copyOf(digest(SHA_256.get()), Address.BYTES));
    }

    /** The whole hash, for a caller that makes many. */
    public byte[] digest(MessageDigest sha256) {
        ByteBuffer text = ByteBuffer.allocate(1 + Address.BYTES + Hash.BYTES).put((byte) kind);
        if (!isTopic()) {
            Objects.requireNonNull(Topics.address(term)).write(text);
        }
        if (contract != null) {
            contract.write(text);
        }
        if (isTopic()) {
            term.write(text);
        }
        sha256.update(text.flip());
        return sha256.digest();
    }

    boolean isTopic() {
        return (TOPIC_KINDS >>> kind & 1) != 0;
    }
}
