package tipfleet.ingest.reader;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tipfleet.ingest.nodeclient.NodeBusyException;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.nodeclient.UnknownMethodException;
import tipfleet.ingest.trie.TrieComparison;
import tipfleet.ingest.trie.TrieComparison.Outcome;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.runtime.os.SetupException;
import tools.jackson.databind.JsonNode;

/**
 * Proves from two headers' state roots that a block changed no balance or nonce but those that are to be published. A
 * credit outside the chain's supposed rules shows nowhere else. Safe for any thread.
 */
final class StateProofs {
    /** Their storage changes outside any transaction: EIPs 4788, 2935, 7002, 7251 and 8282. The last gets code at the OP Stack's Canyon. */
    private static final List<Address> SYSTEM_CONTRACTS = Stream.of(
                    "0x000f3df6d732807ef1319fb7b8bb8522d0beac02",
                    "0x0000f90827f1c53a10cb7a02335b175320002935",
                    "0x00000961ef480eb55e80d19ad83579a64c007002",
                    "0x0000bbddc7ce488642fb579f8b00f3a590007251",
                    "0x0000bff46984e3725691fa540a8c7589300d8282",
                    "0x000064d678505ad48f8ccb093bc65613800e8282",
                    "0x13b0d85ccb8bf860b6b79af3029fca081ae9bef2")
            .map(Address::parse)
            .toList();

    private static final int PROOFS_AT_ONCE = 500;
    private static final String WHY = "or a credit could be missed (see \"Proofs\" in docs/ethereum.md)";

    private final NodeClient client;
    private final EthereumNode node;
    private final Tracers tracers;

    StateProofs(NodeClient client, Tracers tracers) {
        this.client = client;
        this.node = new EthereumNode(client);
        this.tracers = tracers;
    }

    void requireMethod(Hash anyBlock) throws InterruptedException {
        try {
            client.requireMethod(EthereumNode.proof(SYSTEM_CONTRACTS.getFirst(), anyBlock));
        } catch (UnknownMethodException e) {
            throw new SetupException(e.getMessage() + ". The follower needs it, " + WHY, e);
        }
    }

    /** Throws a {@link NodeException} unless the published accounts are all that changed. */
    void check(ChangedAccounts changes, List<Account> published) throws InterruptedException {
        BlockHeader block = changes.block().summary();
        Hash before = node.stateRoot(block.parent());
        Hash after = ReplyFields.hash(changes.block().header().json(), "stateRoot");
        Outcome outcome = compare(block, before, after, changes.touched());
        if (!outcome.unexplained().isEmpty()) {
            throw new NodeException(
                    ("by its state root, block %s changed an account that nothing in it names, whose hashed"
                                    + " address begins with 0x%s. The chain has other rules, or the node's traces are wrong")
                            .formatted(block, outcome.unexplained().getFirst()));
        }
        outcome.changed().removeAll(new HashSet<>(published));
        if (!outcome.changed().isEmpty()) {
            throw new NodeException("by its state root, block " + block + " left "
                    + outcome.changed().getFirst()
                    + ", which its transactions and the node's other answers do not give");
        }
        if (!outcome.complete()) {
            throw new NodeException("the node's proofs do not lead to the state roots of " + block
                    + " and its parent: its state was edited, or is damaged");
        }
    }

    /** Compares the states of a block's parent and of the block, which should have those roots. */
    Outcome compare(BlockHeader block, Hash before, Hash after, Set<Address> touched) throws InterruptedException {
        Set<Address> addresses = new HashSet<>(touched);
        addresses.addAll(SYSTEM_CONTRACTS);
        List<byte[]> nodes = new ArrayList<>(proofNodes(addresses, block));
        Outcome outcome = TrieComparison.of(before, after, addresses, nodes);
        if (outcome.unexplained().isEmpty()) {
            return outcome;
        }
        // Anvil keeps an empty account where a creation has failed, and the call tracer does not say where.
        Set<Address> read = new HashSet<>(tracers.accountsRead(block));
        read.removeAll(addresses);
        nodes.addAll(proofNodes(read, block));
        addresses.addAll(read);
        return TrieComparison.of(before, after, addresses, nodes);
    }

    /** Proofs share most of their nodes, so a full block's are asked for in parts, and each node is kept once. */
    private List<byte[]> proofNodes(Set<Address> addresses, BlockHeader block) throws InterruptedException {
        List<RpcCall> calls = new ArrayList<>();
        for (Hash state : List.of(block.parent(), block.hash())) {
            addresses.forEach(address -> calls.add(EthereumNode.proof(address, state)));
        }
        Set<JsonNode> nodes = new HashSet<>();
        try {
            for (List<RpcCall> part :
                    calls.stream().gather(Gatherers.windowFixed(PROOFS_AT_ONCE)).toList()) {
                client.batch(part).forEach(proof -> proof.path("accountProof").forEach(nodes::add));
            }
        } catch (NodeBusyException e) {
            throw e;
        } catch (NodeException e) {
            throw new NodeException(
                    "the node must give eth_getProof for " + block + " and its parent, " + WHY + ": " + e.getMessage(),
                    e);
        }
        return nodes.stream()
                .map(encoded -> ReplyFields.parse(encoded, "proof", Hex::parse))
                .toList();
    }
}
