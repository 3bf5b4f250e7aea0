package tipfleet.ingest.reader;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.trie.SortedState;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/**
 * Every account that exists after a ledger's first block. The fleet answers zero for an account that it was never
 * told of, so the list must be provably whole, or the follower does not start. Safe for any thread.
 *
 * <p>A state that is too large for one block travels in parts, with the first few. Say that it is of block 100, in three
 * parts. Block 101 then has its own changes and the second part. Block 102 has its own and the third, less whatever 101
 * changed, since those values are out of date. Every account is known from 102 on, and the fleet refuses to give a
 * balance as of 100 or 101.
 */
public final class StartState {
    private static final Logger LOG = LoggerFactory.getLogger("Follower");

    /**
     * The accounts for the first block.
     *
     * @param stateFrom the height of the block that will have the last part, or 0 if this is the whole state
     */
    public record FirstPart(List<Account> accounts, long stateFrom) {}

    private record Changes(Hash parent, List<Address> addresses) {}

    private final @Nullable Path file;
    private final int accountsPerBlock;

    private @Nullable SortedState loaded;
    private @Nullable Hash root;

    /** Of the blocks that carry parts. After a restart they are read again. */
    private final Map<Hash, Changes> changes = new HashMap<>();

    public StartState(@Nullable Path file, int accountsPerBlock) {
        if (file != null && !Files.isReadable(file)) {
            throw new SetupException("cannot read the state file " + file);
        }
        this.file = file;
        this.accountsPerBlock = accountsPerBlock;
    }

    public synchronized FirstPart firstPart(BlockHeader first, NodeClient client) throws InterruptedException {
        if (new EthereumNode(client).isAnvil()) {
            return AnvilState.firstPart(first, client);
        }
        if (file == null) {
            throw new SetupException("the fleet is empty and " + client + " cannot list its accounts, so those that no"
                    + " later block touches would read as zero. Give --state with the chain's genesis file, or with a"
                    + " state dump and its --start-block");
        }
        SortedState state = checked(file, first, new EthereumNode(client));
        int parts = Math.clamp(Math.ceilDiv(state.accounts(), accountsPerBlock), 1, SortedState.BUCKETS);
        return new FirstPart(state.part(0, parts), parts == 1 ? 0 : first.height() + parts - 1);
    }

    /** Adds its part to a block that is above the first, and not above {@code stateFrom}. With anvil, that is every account. */
    public Block withPart(
            Block block, AnvilEdits.Read<BlockHeader> first, long stateFrom, NodeClient client, BranchReader reader)
            throws InterruptedException {
        EthereumNode node = new EthereumNode(client);
        return node.isAnvil()
                ? new AnvilEdits(client).whole(block)
                : withPartOfFile(block, first.run(), stateFrom, node, reader);
    }

    private synchronized Block withPartOfFile(
            Block block, BlockHeader first, long stateFrom, EthereumNode node, BranchReader reader)
            throws InterruptedException {
        SortedState state = checked(requireFile(stateFrom), first, node);
        changes.put(block.hash(), changesOf(block));
        Set<Address> outdated = new HashSet<>();
        for (Hash hash = block.hash(); !hash.equals(first.hash()); ) {
            Changes known = changes.get(hash);
            if (known == null) {
                known = changesOf(reader.read(hash));
                changes.put(hash, known);
            }
            outdated.addAll(known.addresses());
            hash = known.parent();
        }
        int index = Math.toIntExact(block.height() - first.height());
        int parts = Math.toIntExact(stateFrom - first.height() + 1);
        List<Account> accounts = new ArrayList<>(block.accounts());
        state.part(index, parts).stream()
                .filter(account -> !outdated.contains(account.address()))
                .forEach(accounts::add);
        LOG.info("Block {} carries part {} of {} of the starting state", block.header(), index + 1, parts);
        return withAccounts(block, accounts);
    }

    /**
     * No hash covers the state of anvil's first block, so after a restart anvil may have that block without an account that
     * it had. No fork replaces the block, so its child must say so.
     */
    public static Block withLostAccounts(Block block, List<Account> ofParent, EthereumNode node)
            throws InterruptedException {
        Set<Address> unnamed = new HashSet<>();
        ofParent.forEach(account -> unnamed.add(account.address()));
        block.accounts().forEach(account -> unnamed.remove(account.address()));
        Set<Account> changed =
                new LinkedHashSet<>(node.accounts(unnamed, block.parent()).values());
        ofParent.forEach(changed::remove);
        return withAccounts(
                block,
                Stream.concat(block.accounts().stream(), changed.stream()).toList());
    }

    public static Block withAccounts(Block block, List<Account> accounts) {
        return new Block(
                block.height(),
                block.hash(),
                block.parent(),
                block.time(),
                block.transactions(),
                accounts,
                block.ethereum());
    }

    public Path requireFile(long stateFrom) {
        if (file == null) {
            throw new SetupException("the fleet lacks part of its starting state until block " + stateFrom
                    + "; give the same --state as at its start");
        }
        return file;
    }

    /** Frees the temporary file, once no fork can replace a block that has a part. */
    public synchronized void release() throws IOException {
        if (loaded != null) {
            loaded.close();
            loaded = null;
            changes.clear();
        }
    }

    private SortedState checked(Path path, BlockHeader first, EthereumNode node) throws InterruptedException {
        Hash expected = node.stateRoot(first.hash());
        SortedState state = loaded == null ? load(path) : loaded;
        if (!expected.equals(root)) {
            throw new SetupException("the " + state.accounts() + " accounts in " + path + " have the state root " + root
                    + ", but block " + first.height() + " has " + expected
                    + ": the file is incomplete, or is of another chain or another --start-block");
        }
        return state;
    }

    private SortedState load(Path path) {
        try (InputStream in = Files.newInputStream(path)) {
            SortedState state = SortedState.read(in);
            // Kept even if an account is listed twice, so that the next round does not read the file again.
            loaded = state;
            LOG.info("Checking the state root of {} accounts", state.accounts());
            root = state.root();
            return state;
        } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            throw new SetupException("cannot use the state file " + path + ": " + e.getMessage(), e);
        }
    }

    private static Changes changesOf(Block block) {
        return new Changes(
                block.parent(), block.accounts().stream().map(Account::address).toList());
    }
}
