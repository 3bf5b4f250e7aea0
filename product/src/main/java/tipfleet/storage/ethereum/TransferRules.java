package tipfleet.storage.ethereum;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;

/**
 * Lists a transaction's transfers: the published ones, then the contract that it created, then what its logs show. Indexes are cut by
 * these rules, and clients name a transfer by its place in the list, so they must not change.
 */
public final class TransferRules {
    private static final Hash TRANSFER = event("Transfer(address,address,uint256)");
    private static final Hash SINGLE = event("TransferSingle(address,address,address,uint256,uint256)");
    private static final Hash BATCH = event("TransferBatch(address,address,address,uint256[],uint256[])");
    private static final Hash DEPOSIT = event("Deposit(address,uint256)");
    private static final Hash WITHDRAWAL = event("Withdrawal(address,uint256)");
    private static final Address NOBODY = new Address(0, 0, 0);
    private static final int WORD = Hash.BYTES;

    private final List<AssetTransfer> found = new ArrayList<>();
    private final Transaction transaction;
    private @Nullable Set<Transfer> published;

    private TransferRules(Transaction transaction) {
        this.transaction = transaction;
    }

    /** Leave out the transaction's {@code ethereum} member if its block has none. */
    public static List<AssetTransfer> of(Transaction transaction) {
        // Most logs have three topics, and those never add a transfer.
        return of(transaction, topics -> topics == 2 || topics == 4, _ -> {});
    }

    /** The same, for a caller that wants to see each log too. */
    public static List<AssetTransfer> of(Transaction transaction, Consumer<EventLog> logs) {
        return of(transaction, _ -> true, logs);
    }

    private static List<AssetTransfer> of(Transaction transaction, IntPredicate topicCounts, Consumer<EventLog> logs) {
        TransferRules rules = new TransferRules(transaction);
        for (Transfer each : transaction.transfers()) {
            TransferKind kind = each.asset() == null ? TransferKind.COIN : TransferKind.TOKEN;
            rules.add(kind, each);
        }
        rules.addCreation();
        if (!transaction.ethereum().isEmpty()) {
            EventLog.forEach(transaction, topicCounts, logs.andThen(rules::addFrom));
        }
        return rules.found;
    }

    /** The accounts that those transfers of the transaction name, beside its {@linkplain Transaction#parties published parties}. */
    public static Set<Address> derivedParties(Transaction transaction, List<AssetTransfer> transfers) {
        if (transfers.size() == transaction.transfers().size()) {
            return Set.of();
        }
        Set<Address> parties = new LinkedHashSet<>();
        for (AssetTransfer transfer : transfers) {
            parties.add(transfer.from());
            parties.add(transfer.to());
        }
        transaction.parties().forEach(parties::remove);
        return parties;
    }

    public static boolean isDerivedParty(Address account, Transaction transaction) {
        return derivedParties(transaction, of(transaction)).contains(account);
    }

    /** The contract that a transaction created, if its receipt names one. */
    public static @Nullable Address created(Transaction transaction) {
        return transaction.to() != null || !transaction.succeeded()
                ? null
                : EventLog.address(
                        TransactionMember.of(transaction.ethereum()).receipt().member("contractAddress"));
    }

    private void addCreation() {
        Address contract = created(transaction);
        if (contract != null) {
            add(TransferKind.CREATION, new Transfer(null, transaction.from(), contract, transaction.value()));
        }
    }

    /** Any contract may log any words under these names, so a log counts only if it has the standard's exact shape. */
    private void addFrom(EventLog log) {
        Hash event = log.topic(0);
        if (log.address() == null) {
            return;
        }
        if (log.topics().size() == 4 && TRANSFER.equals(event)) {
            addNft(TransferKind.ERC721, log, 1, log.topic(3), Amount.of(1));
        } else if (log.topics().size() == 4 && (SINGLE.equals(event) || BATCH.equals(event))) {
            addMultiToken(log, BATCH.equals(event));
        } else if (log.topics().size() == 2 && (DEPOSIT.equals(event) || WITHDRAWAL.equals(event))) {
            addWrapping(log, DEPOSIT.equals(event));
        }
    }

    private void addMultiToken(EventLog log, boolean batch) {
        List<Hash> words = words(log);
        if (!batch && words.size() != 2) {
            return;
        }
        List<Hash> ids = batch ? array(words, 0) : words.subList(0, 1);
        List<Hash> values = batch ? array(words, 1) : words.subList(1, 2);
        for (int i = 0; ids.size() == values.size() && i < ids.size(); i++) {
            addNft(TransferKind.ERC1155, log, 2, ids.get(i), Amount.of(number(values.get(i))));
        }
    }

    private void addNft(TransferKind kind, EventLog log, int fromTopic, @Nullable Hash id, Amount value) {
        Address from = Topics.address(log.topic(fromTopic));
        Address to = Topics.address(log.topic(fromTopic + 1));
        if (from != null && to != null && id != null) {
            found.add(new AssetTransfer(kind, log.address(), from, to, value, Amount.of(number(id))));
        }
    }

    private void addWrapping(EventLog log, boolean wraps) {
        Address holder = Topics.address(log.topic(1));
        List<Hash> words = words(log);
        if (holder == null || words.size() != 1) {
            return;
        }
        var transfer = new Transfer(
                log.address(), wraps ? NOBODY : holder, wraps ? holder : NOBODY, Amount.of(number(words.getFirst())));
        published = published == null ? new HashSet<>(transaction.transfers()) : published;
        // Some wrappers log the same move as an ERC-20 mint or burn too.
        if (!published.contains(transfer)) {
            add(wraps ? TransferKind.WRAP : TransferKind.UNWRAP, transfer);
        }
    }

    private void add(TransferKind kind, Transfer moved) {
        found.add(new AssetTransfer(kind, moved.asset(), moved.from(), moved.to(), moved.value(), null));
    }

    /** None unless the data is whole words. */
    private static List<Hash> words(EventLog log) {
        ByteBuffer data = ByteBuffer.wrap(log.data());
        int count = data.remaining() % WORD == 0 ? data.remaining() / WORD : 0;
        return Stream.generate(() -> Hash.read(data)).limit(count).toList();
    }

    /** The ABI's dynamic array whose offset is that word. Empty if it is not within the data. */
    private static List<Hash> array(List<Hash> words, int place) {
        long offset = size(words, place);
        long start = offset / WORD + 1;
        long end = start + size(words, offset / WORD);
        return offset % WORD == 0 && end <= words.size() ? words.subList((int) start, (int) end) : List.of();
    }

    /** A word as a number, which is too large for any data if there is no such word. */
    private static long size(List<Hash> words, long place) {
        BigInteger most = BigInteger.valueOf(Integer.MAX_VALUE);
        return (place < words.size() ? number(words.get((int) place)).min(most) : most).longValue();
    }

    private static BigInteger number(Hash word) {
        return new BigInteger(1, word.toBytes());
    }

    private static Hash event(String signature) {
        return Hash.of(Keccak.hash(signature.getBytes(US_ASCII)));
    }
}
