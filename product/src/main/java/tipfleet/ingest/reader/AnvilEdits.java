package tipfleet.ingest.reader;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.CallTrace;
import tipfleet.ingest.nodeclient.NodeBusyException;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.reader.ChangedAccounts.Explained;
import tipfleet.ingest.trie.TrieComparison.Outcome;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.storage.ethereum.Keccak;
import tools.jackson.databind.JsonNode;

/**
 * Finds what {@code anvil_setBalance}, {@code anvil_setNonce} and their like have done. They edit the state of anvil's
 * head after it was mined, and no trace shows that. But the state then no longer has the root that the header gives,
 * and any proof begins with its root. The next block is published with every account that anvil has. Safe for any
 * thread.
 *
 * <p>An edit that arrives while a block is being mined is under that block's root, and not in its parent's state. Only
 * {@link StateProofs} show it. It counts as made just after the block, since only then do both states stand still.
 */
public final class AnvilEdits {
    /** Enough of the end of a key to name it, and little enough that any leaf has it whole. */
    private static final int KEY_END_BYTES = 16;

    public interface Read<T> {
        T run() throws InterruptedException;
    }

    /** The accounts whose place in the state a block may have changed, and what it is said to have left. */
    record Reach(BlockHeader block, Set<Address> touched, List<Account> published) {
        Reach(ChangedAccounts changes, List<Account> published) {
            this(changes.block().summary(), changes.touched(), published);
        }
    }

    interface Reaches {
        Reach of(Hash block) throws InterruptedException;
    }

    private final NodeClient client;
    private final EthereumNode node;
    private final StateProofs proofs;

    public AnvilEdits(NodeClient client) {
        this.client = client;
        this.node = new EthereumNode(client);
        this.proofs = new StateProofs(client, new Tracers(client));
    }

    /** Anvil's genesis header has no true root, so that block always counts as edited. */
    boolean isEdited(Hash block) throws InterruptedException {
        return !heldRoot(block).equals(node.stateRoot(block));
    }

    /** Whether {@code evm_revert} can still change that block's state. */
    boolean isRevertible(BlockHeader block) throws InterruptedException {
        return !snapshotsUpTo(block.height(), block).isEmpty();
    }

    /**
     * Empty if a snapshot took that block away during the read. A revert makes the parent's
     * state live again, and the same block may then be mined once more, so only a snapshot that has been used up shows it.
     */
    <T> Optional<T> unlessReverted(BlockHeader block, Read<T> read) throws InterruptedException {
        Set<String> snapshots = snapshotsUpTo(block.height() - 1, block);
        T result = read.run();
        return snapshotsUpTo(block.height() - 1, block).containsAll(snapshots) ? Optional.of(result) : Optional.empty();
    }

    /** @param reaches null to leave out the search for an edit that arrived while the parent was mined */
    Block completed(Block block, @Nullable Reaches reaches) throws InterruptedException {
        return isEdited(block.parent()) || (reaches != null && mayBeEditedWhileMined(block.parent(), reaches))
                ? withAllAccounts(block)
                : block;
    }

    /** The block with every account, whether or not its parent was edited. */
    public Block whole(Block block) throws InterruptedException {
        return unlessReverted(block.header(), () -> withAllAccounts(block)).orElseThrow(() -> reverted(block.header()));
    }

    /**
     * For a block whose payments an edit changed while it was mined. No state that anvil keeps explains them, so only the block's own
     * can give its accounts, and only while that is as it was mined.
     */
    Explained asMined(BlockHeader block, List<CallTrace> calls) throws InterruptedException {
        Map<Address, Account> accounts = accountsAt(block.hash());
        if (calls.stream().anyMatch(trace -> !trace.doubtful().isEmpty()) || isEdited(block.hash())) {
            throw new NodeException("an edit of anvil's state while block " + block
                    + " was mined changed what its transactions paid, and anvil keeps no state that explains it."
                    + " Roll that block back");
        }
        return new Explained(calls, List.copyOf(accounts.values()));
    }

    static NodeException reverted(BlockHeader block) {
        return new NodeException("anvil reverted to a snapshot while block " + block.height() + " was being read");
    }

    /** The root of the state that anvil has for that block. */
    private Hash heldRoot(Hash block) throws InterruptedException {
        JsonNode root = client.batch(List.of(EthereumNode.proof(new Address(0, 0, 0), block)))
                .getFirst()
                .at("/accountProof/0");
        return Hash.of(Keccak.hash(ReplyFields.parse(root, "proof", Hex::parse)));
    }

    private boolean mayBeEditedWhileMined(Hash block, Reaches reaches) throws InterruptedException {
        try {
            Reach reach = reaches.of(block);
            Outcome outcome = proofs.compare(
                    reach.block(), heldRoot(reach.block().parent()), node.stateRoot(block), reach.touched());
            Set<Account> published = Set.copyOf(reach.published());
            Map<Address, Account> held =
                    node.accounts(published.stream().map(Account::address).toList(), block);
            return !outcome.complete()
                    || !outcome.unexplained().isEmpty()
                    || !published.containsAll(outcome.changed())
                    || !published.containsAll(held.values());
        } catch (NodeBusyException e) {
            throw e;
        } catch (NodeException e) {
            // After --load-state, anvil has no state below the one that it loaded.
            return true;
        }
    }

    private Set<String> snapshotsUpTo(long height, BlockHeader beingRead) throws InterruptedException {
        JsonNode metadata = client.call("anvil_metadata");
        if (metadata.path("latestBlockNumber").longValue(-1) < beingRead.height()) {
            throw new NodeException(
                    "anvil has gone back below block " + beingRead.height() + " while it was being read");
        }
        return metadata.path("snapshots")
                .propertyStream()
                .filter(snapshot -> snapshot.getValue().path(0).longValue(0) <= height)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private Block withAllAccounts(Block block) throws InterruptedException {
        // The block's own state may have been edited since, and that edit may yet be reverted.
        Map<Address, Account> accounts = accountsAt(block.parent());
        block.accounts().forEach(account -> accounts.put(account.address(), account));
        return StartState.withAccounts(block, List.copyOf(accounts.values()));
    }

    private Map<Address, Account> accountsAt(Hash block) throws InterruptedException {
        Map<Address, Account> accounts = AnvilState.listed(block, client);
        absent(accounts, block).forEach(accounts::remove);
        return accounts;
    }

    /**
     * An account that was set to zero must be published. One that was made later reads as zero too, and must not be,
     * or the block's content would depend on when it was read.
     */
    private List<Address> absent(Map<Address, Account> accounts, Hash block) throws InterruptedException {
        List<Address> empty = accounts.values().stream()
                .filter(account -> account.equals(Account.unknown(account.address())))
                .map(Account::address)
                .toList();
        Iterator<JsonNode> proofs = client.batch(empty.stream()
                        .map(address -> EthereumNode.proof(address, block))
                        .toList())
                .iterator();
        List<Address> absent = new ArrayList<>();
        for (Address address : empty) {
            byte[] key = Keccak.hash(address.toBytes());
            String keyEnd = Hex.format(Arrays.copyOfRange(key, key.length - KEY_END_BYTES, key.length));
            if (!proofs.next().path("accountProof").toString().contains(keyEnd.substring(2))) {
                absent.add(address);
            }
        }
        return absent;
    }
}
