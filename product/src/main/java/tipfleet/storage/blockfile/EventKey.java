package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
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
    private static final int CONTRACT = 0;
    private static final int FIRST_TOPIC = 1;
    private static final int ACCOUNT = 8;
    private static final int ASSET = 9;
    private static final int ACCOUNT_AND_ASSET = 10;
    private static final int FIRST_FAMILY = 16;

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
        TermRules.forEach(transaction, (term, role, contract) -> forEach(term, role, contract, keys));
    }

    /** Gives the keys that find a term in that role. */
    static void forEach(Hash term, TermRole role, @Nullable Address contract, Consumer<EventKey> keys) {
        switch (role) {
            case CONTRACT -> keys.accept(new EventKey(CONTRACT, term, null));
            case ASSET -> keys.accept(new EventKey(ASSET, term, null));
            case TOPIC_0, TOPIC_1, TOPIC_2, TOPIC_3 -> {
                int place = role.number - TermRole.TOPIC_0.number;
                keys.accept(logs(null, place, term));
                if (contract != null) {
                    keys.accept(logs(contract, place, term));
                }
            }
            case COIN_PARTY, ERC20_PARTY, ERC721_PARTY, ERC1155_PARTY -> {
                keys.accept(new EventKey(ACCOUNT, term, null));
                keys.accept(new EventKey(FIRST_FAMILY + role.number - TermRole.COIN_PARTY.number, term, null));
                if (contract != null) {
                    keys.accept(new EventKey(ACCOUNT_AND_ASSET, term, contract));
                }
            }
            case DERIVED_PARTY, HOLDER -> {}
        }
    }

    /** Whether {@link #forEach} gives this key for its term in that role, with some contract. */
    boolean finds(TermRole role) {
        return switch (kind) {
            case CONTRACT -> role == TermRole.CONTRACT;
            case ASSET -> role == TermRole.ASSET;
            case ACCOUNT, ACCOUNT_AND_ASSET ->
                role.number >= TermRole.COIN_PARTY.number && role.number <= TermRole.ERC1155_PARTY.number;
            default ->
                role.number
                        == (isTopic()
                                ? TermRole.TOPIC_0.number + kind - FIRST_TOPIC
                                : TermRole.COIN_PARTY.number + kind - FIRST_FAMILY);
        };
    }

    /** Whether it names a topic of any contract. */
    public boolean isBareTopic() {
        return isTopic() && contract == null;
    }

    /** The start of a SHA-256 hash, so that one busy contract's keys spread over all shards. */
    public Bytes digest() {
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
        Hash digest = Hash.sha256(List.of(Arrays.copyOf(text.array(), text.position())));
        return Bytes.wrap(Arrays.copyOf(digest.toBytes(), Address.BYTES));
    }

    private boolean isTopic() {
        return kind >= FIRST_TOPIC && kind < FIRST_TOPIC + BlockMember.MOST_TOPICS;
    }
}
