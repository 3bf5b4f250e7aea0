package tipfleet.ingest.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.follow.EthereumPrograms;
import tipfleet.ingest.follow.SyntheticNode;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ScriptedServer;
import tipfleet.ingest.reader.CatchUp.Stride;
import tipfleet.ingest.trie.SortedState;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FleetSettings;
import tipfleet.lab.fleet.LocalFleet;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Quantity;

/**
 * Times a follower that brings an empty fleet of two replicas up to a {@link SyntheticNode}. The system properties are
 * {@code blocks}, {@code accounts} in the starting state, and {@code roundTripMillis} to the node.
 */
class CatchUpBenchmark {
    private static final int BLOCKS = Integer.getInteger("blocks", 30_000);
    private static final int ACCOUNTS = Integer.getInteger("accounts", 0);
    private static final Duration ROUND_TRIP = Duration.ofMillis(Integer.getInteger("roundTripMillis", 0));
    private static final Duration PATIENCE = Duration.ofHours(1);

    @TempDir
    private Path folder;

    @Test
    void catchUp() throws Exception {
        Path state = writeState();
        SyntheticNode chain = new SyntheticNode(BLOCKS, root(state));
        try (ScriptedServer node = serve(chain);
                LocalFleet fleet = LocalFleet.start(FleetSettings.onFreePorts(folder.resolve("fleet"), 2, 1));
                NodeClient replica =
                        new NodeClient(fleet.node("replica-0").url().resolve("/rpc"), 1)) {
            long startNanos = System.nanoTime();
            try (Child follower =
                    EthereumPrograms.follower(fleet, node.url(), "--trust-traces", "--state", state.toString())) {
                long firstNanos = awaitHeight(replica, 0);
                double seconds = (awaitHeight(replica, BLOCKS) - firstNanos) / 1e9;
                System.out.printf(
                        "%s%nfirst tip after %.1f s; then %d blocks in %.1f s, %.0f a second; follower's CPU %s%n",
                        follower.output(),
                        (firstNanos - startNanos) / 1e9,
                        BLOCKS,
                        seconds,
                        BLOCKS / seconds,
                        follower.process().info().totalCpuDuration().orElseThrow());
            }
            assertBalance(replica, SyntheticNode.sender(0), SyntheticNode.FUNDS - BLOCKS * 21_001L);
            new Random(1)
                    .ints(Math.min(ACCOUNTS, 2_000), 0, Math.max(ACCOUNTS, 1))
                    .forEach(index -> assertBalance(replica, holder(index), SyntheticNode.FUNDS + index));
        }
    }

    /** The follower's share of the work: reading and checking, with no fleet. */
    @Test
    void readOnly() throws Exception {
        try (ScriptedServer node = serve(new SyntheticNode(BLOCKS, new Hash(0, 0, 0, 0)));
                NodeClient client = new NodeClient(node.url(), 100)) {
            EthereumNode headers = new EthereumNode(client);
            long startNanos = System.nanoTime();
            int read = 0;
            try (CatchUp ahead = new CatchUp(
                    headers,
                    new BranchReader(client, 1337, ChainRules.ETHEREUM, StateCheck.NONE),
                    headers.header(0),
                    BLOCKS)) {
                for (Stride stride = ahead.next(); stride != null; stride = ahead.next()) {
                    read += stride.blocks().size();
                }
            }
            assertThat(read).isEqualTo(BLOCKS);
            System.out.printf("read %.0f blocks a second%n", BLOCKS * 1e9 / (System.nanoTime() - startNanos));
        }
    }

    private static ScriptedServer serve(SyntheticNode chain) throws IOException {
        ScriptedServer node = new ScriptedServer(chain::answer);
        node.status = () -> {
            LockSupport.parkNanos(ROUND_TRIP.toNanos());
            return 200;
        };
        return node;
    }

    private Path writeState() throws IOException {
        Path file = folder.resolve("state.json");
        try (Writer out = Files.newBufferedWriter(file)) {
            for (int i = -SyntheticNode.SENDERS; i < ACCOUNTS; i++) {
                Address address = i < 0 ? SyntheticNode.sender(-1 - i) : holder(i);
                out.write("{\"balance\":" + (SyntheticNode.FUNDS + Math.max(i, 0)) + ",\"address\":\"" + address
                        + "\"}\n");
            }
        }
        return file;
    }

    private static Address holder(int index) {
        return new Address(index * 0x9e3779b97f4a7c15L, index * 0xc2b2ae3d27d4eb4fL, index);
    }

    private static Hash root(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file);
                SortedState state = SortedState.read(in)) {
            return state.root();
        }
    }

    private static long awaitHeight(NodeClient replica, long height) {
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(50))
                .ignoreExceptionsInstanceOf(NodeException.class)
                .until(() -> Quantity.parseLong(replica.call("eth_blockNumber").stringValue()) >= height);
        return System.nanoTime();
    }

    private static void assertBalance(NodeClient replica, Address account, long balance) {
        await().pollDelay(Duration.ZERO)
                .untilAsserted(() -> assertThat(replica.call("eth_getBalance", account.toString())
                                .stringValue())
                        .isEqualTo(Quantity.format(balance)));
    }
}
