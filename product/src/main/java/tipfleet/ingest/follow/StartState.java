package tipfleet.ingest.follow;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.follow.NodeClient.UnknownMethodException;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.os.SetupException;
import tools.jackson.databind.JsonNode;

/**
 * Every account that exists after a ledger's first block. The fleet answers zero for an account that it was never
 * told of, so the list must be provably whole, or the follower does not start.
 */
final class StartState {
    private static final Duration LONGER_THAN_MINING = Duration.ofMillis(500);

    private final NodeClient client;
    private final EthereumNode node;
    private final @Nullable Path file;

    StartState(NodeClient client, @Nullable Path file) {
        if (file != null && !Files.isReadable(file)) {
            throw new SetupException("cannot read the state file " + file);
        }
        this.client = client;
        this.node = new EthereumNode(client);
        this.file = file;
    }

    List<Account> at(BlockHeader block) throws InterruptedException {
        if (isAnvil()) {
            return fromAnvil(block);
        }
        if (file == null) {
            throw new SetupException("the fleet is empty and " + client + " cannot list its accounts, so those that no"
                    + " later block touches would read as zero. Give --state with the chain's genesis file, or with a"
                    + " state dump and its --start-block");
        }
        return fromFile(file, block);
    }

    private List<Account> fromFile(Path path, BlockHeader block) throws InterruptedException {
        StateFile state;
        try (InputStream in = Files.newInputStream(path)) {
            state = StateFile.read(in);
        } catch (IOException | IllegalArgumentException e) {
            throw new SetupException("cannot use the state file " + path + ": " + e.getMessage(), e);
        }
        Hash expected = node.stateRoot(block.hash());
        if (!state.root().equals(expected)) {
            throw new SetupException("the " + state.accounts().size() + " accounts in " + path + " have the state root "
                    + state.root() + ", but block " + block.height() + " has " + expected
                    + ": the file is incomplete, or is of another chain or another --start-block");
        }
        return state.accounts();
    }

    private boolean isAnvil() throws InterruptedException {
        try {
            return client.call("web3_clientVersion").stringValue("").startsWith("anvil/");
        } catch (UnknownMethodException e) {
            return false;
        } catch (NodeException e) {
            // Gateways refuse a method in many ways. With a file, whose root is checked, the answer is not needed.
            if (file == null) {
                throw e;
            }
            return false;
        }
    }

    /**
     * Anvil's genesis header has no true state root, so no file could be checked against it. But it lists every
     * account that it has ever had, and can be asked about each at the first block.
     */
    private List<Account> fromAnvil(BlockHeader block) throws InterruptedException {
        if (client.call("anvil_nodeInfo").path("forkConfig").hasNonNull("forkUrl")) {
            throw new SetupException("this anvil is a fork of another node and knows only the accounts that it has"
                    + " used, so the others would read as zero. Follow that node itself");
        }
        JsonNode dump = client.call("anvil_dumpState");
        byte[] compressed = Fields.parse(dump, "state dump", Hex::parse);
        List<Address> addresses;
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
            addresses = StateFile.read(in).accounts().stream()
                    .map(Account::address)
                    .sorted()
                    .toList();
        } catch (IOException | IllegalArgumentException e) {
            throw new SetupException("cannot use anvil's state dump: " + e.getMessage(), e);
        }
        // While it mines the next block, anvil answers from that one. Two reads, a while apart, must agree.
        Map<Address, Account> accounts = node.accounts(addresses, block.hash());
        Thread.sleep(LONGER_THAN_MINING);
        if (!accounts.equals(node.accounts(addresses, block.hash()))) {
            throw new NodeException("anvil's state at " + block + " changed while it was being read");
        }
        // Without those made later, the first block is the same whenever it is read.
        return accounts.values().stream()
                .filter(account -> !account.equals(Account.unknown(account.address())))
                .toList();
    }
}
