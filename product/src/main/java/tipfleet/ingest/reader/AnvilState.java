package tipfleet.ingest.reader;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.zip.GZIPInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.reader.StartState.FirstPart;
import tipfleet.ingest.trie.StateFile;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.os.SetupException;

/**
 * Anvil's genesis header has no true state root, so no file could be checked against it. But it lists every account
 * that it has ever had, and can be asked about each at the first block.
 */
final class AnvilState {
    private static final Logger LOG = LoggerFactory.getLogger("Follower");
    private static final Duration LONGER_THAN_MINING = Duration.ofMillis(500);

    private AnvilState() {}

    /**
     * No fork can replace the first block, and no later block can undo an edit in it, since after the revert anvil no
     * longer lists the account. So if a snapshot can still change it, the first block has no accounts and the second has all.
     */
    static FirstPart firstPart(BlockHeader block, NodeClient client) throws InterruptedException {
        if (client.call("anvil_nodeInfo").path("forkConfig").hasNonNull("forkUrl")) {
            throw new SetupException("this anvil is a fork of another node and knows only the accounts that it has"
                    + " used, so the others would read as zero. Follow that node itself");
        }
        AnvilEdits edits = new AnvilEdits(client);
        // A snapshot may be used up during the read, or be taken during it.
        if (!edits.isRevertible(block)) {
            // Without those made later, the first block is the same whenever it is read.
            List<Account> accounts = listed(block.hash(), client).values().stream()
                    .filter(account -> !account.equals(Account.unknown(account.address())))
                    .toList();
            if (!edits.isRevertible(block)) {
                return new FirstPart(accounts, 0);
            }
        }
        LOG.warn(
                "Anvil has a snapshot that can still change {}, so balances are known only from the next block", block);
        return new FirstPart(List.of(), block.height() + 1);
    }

    /** Every account that anvil has now, as that block left it. */
    static SortedMap<Address, Account> listed(Hash block, NodeClient client) throws InterruptedException {
        byte[] compressed = ReplyFields.parse(client.call("anvil_dumpState"), "state dump", Hex::parse);
        List<Address> addresses = new ArrayList<>();
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
            StateFile.read(in, entry -> addresses.add(entry.account().address()));
        } catch (IOException | IllegalArgumentException e) {
            throw new NodeException("cannot use anvil's state dump: " + e.getMessage(), e);
        }
        // While it mines the next block, anvil answers from that one. Two reads, a while apart, must agree.
        EthereumNode node = new EthereumNode(client);
        SortedMap<Address, Account> accounts = node.accounts(addresses, block);
        Thread.sleep(LONGER_THAN_MINING);
        if (!accounts.equals(node.accounts(addresses, block))) {
            throw new NodeException("anvil's state at " + block + " changed while it was being read");
        }
        return accounts;
    }
}
