package tipfleet.ingest.reader;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.CallTrace;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.blockcheck.CheckedBlock;
import tipfleet.ingest.blockcheck.CheckedBlock.FeeMembers;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.ReplyFields;
import tipfleet.ingest.reader.AnvilEdits.Reach;
import tipfleet.ingest.reader.ChangedAccounts.Explained;
import tipfleet.ingest.reader.EthereumNode.AccountAt;
import tipfleet.ingest.reader.Tracers.Traced;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Hex;
import tipfleet.runtime.jsonrpc.RpcEndpoint.RpcCall;
import tipfleet.storage.ethereum.Quantity;
import tools.jackson.databind.JsonNode;

/**
 * Reads blocks whole and checked. Several go in the same three batches: blocks and receipts, traces, and accounts. Every
 * call names its block by hash, so that a fork between two calls gives an error and not a mix. Safe for any thread.
 */
public final class BranchReader {
    private static final int TRIES = 3;
    private static final int REMEMBERED = 64;
    private static final long MAINNET = 1;

    /** Below it, mainnet hashed a state root in the place of a receipt's status. Some nodes show both. */
    private static final long BYZANTIUM_HEIGHT = 4_370_000;

    private final NodeClient client;
    private final EthereumNode node;
    private final Tracers tracers;
    private final long chainId;
    private final ChainRules rules;
    private final FeeMembers fees;

    /** Null unless the node is anvil. */
    private final @Nullable AnvilEdits edits;

    private final boolean findsEditsWhileMining;

    /** Of anvil's latest blocks, so that each need not be traced again with its child. */
    private final Cache<Hash, Reach> reaches =
            Caffeine.newBuilder().maximumSize(REMEMBERED).build();

    /** Null for anvil, or if the operator trusts the traces. */
    private final @Nullable StateProofs proofs;

    public BranchReader(NodeClient client, long chainId, ChainRules rules, StateCheck check) {
        this(client, chainId, rules, check, FeeMembers.FROM_BLOCK);
    }

    public BranchReader(NodeClient client, long chainId, ChainRules rules, StateCheck check, FeeMembers fees) {
        this.fees = fees;
        this.tracers = new Tracers(client);
        this.edits = check == StateCheck.ANVIL || check == StateCheck.ANVIL_TRUSTED ? new AnvilEdits(client) : null;
        this.findsEditsWhileMining = check == StateCheck.ANVIL;
        this.proofs = check == StateCheck.PROOFS ? new StateProofs(client, tracers) : null;
        this.client = client;
        this.node = new EthereumNode(client);
        this.chainId = chainId;
        this.rules = rules;
    }

    /** Throws {@code UnknownMethodException} if the node lacks one that is seldom offered. */
    public void requireMethods() throws InterruptedException {
        Hash noBlock = new Hash(0, 0, 0, 0);
        client.requireMethod(RpcCall.of("eth_getBlockReceipts", noBlock.toString()));
        tracers.requireMethod(noBlock);
        if (proofs != null) {
            proofs.requireMethod(noBlock);
        }
    }

    public Block read(Hash hash) throws InterruptedException {
        return read(List.of(hash)).getFirst();
    }

    /** The blocks, each with the accounts that it changed. One that fails a check is asked for again. */
    public List<Block> read(List<Hash> hashes) throws InterruptedException {
        Map<Hash, Block> blocks = new HashMap<>();
        for (int tries = 1; blocks.size() < hashes.size(); tries++) {
            List<Hash> missing =
                    hashes.stream().filter(hash -> !blocks.containsKey(hash)).toList();
            List<NodeException> failedChecks = new ArrayList<>();
            readOnce(missing, failedChecks).forEach(block -> blocks.put(block.hash(), block));
            if (tries == TRIES && !failedChecks.isEmpty()) {
                throw failedChecks.getFirst();
            }
        }
        return hashes.stream()
                .map(hash -> Objects.requireNonNull(blocks.get(hash)))
                .toList();
    }

    /** A ledger's first block, which has accounts of the starting state in place of those that it changed. */
    public Block readFirst(Hash hash, List<Account> accounts) throws InterruptedException {
        List<JsonNode> body = client.batch(bodyCalls(hash));
        CheckedBlock block = check(hash, body.get(0), body.get(1));
        List<NodeException> failedChecks = new ArrayList<>();
        Traced traced =
                tracers.trace(List.of(block), failedChecks).stream().findFirst().orElseThrow(failedChecks::getFirst);
        return block.toBlock(chainId, TracedBlock.of(traced, tracers).readings().getFirst(), accounts);
    }

    /** Returns the blocks that pass every check. */
    List<Block> readOnce(List<Hash> hashes, List<NodeException> failedChecks) throws InterruptedException {
        List<CheckedBlock> checked = checked(hashes, failedChecks);
        if (edits == null || checked.isEmpty()) {
            return withAccounts(checked, failedChecks);
        }
        BlockHeader last = checked.getLast().summary();
        Optional<List<Block>> blocks = edits.unlessReverted(last, () -> withAccounts(checked, failedChecks));
        if (blocks.isEmpty()) {
            failedChecks.add(AnvilEdits.reverted(last));
        }
        return blocks.orElse(List.of());
    }

    private List<Block> withAccounts(List<CheckedBlock> checked, List<NodeException> failedChecks)
            throws InterruptedException {
        List<ChangedAccounts> traced = traced(checked, failedChecks);
        Set<AccountAt> questions = new LinkedHashSet<>();
        traced.forEach(changes -> questions.addAll(changes.questions()));
        Map<AccountAt, Account> answers = node.accounts(questions);
        List<Block> blocks = new ArrayList<>();
        for (ChangedAccounts changes : traced) {
            try {
                Explained explained = explain(changes, answers);
                if (proofs != null) {
                    proofs.check(changes, explained.accounts());
                }
                Block block = changes.block().toBlock(chainId, explained.calls(), explained.accounts());
                if (edits != null) {
                    reaches.put(block.hash(), new Reach(changes, explained.accounts()));
                    block = edits.completed(block, findsEditsWhileMining ? this::reach : null);
                }
                blocks.add(block);
            } catch (NodeException e) {
                failedChecks.add(e);
            }
        }
        return blocks;
    }

    private Reach reach(Hash hash) throws InterruptedException {
        Reach known = reaches.getIfPresent(hash);
        if (known != null) {
            return known;
        }
        List<NodeException> failedChecks = new ArrayList<>();
        ChangedAccounts changes = traced(checked(List.of(hash), failedChecks), failedChecks).stream()
                .findFirst()
                .orElseThrow(failedChecks::getFirst);
        return new Reach(
                changes, explain(changes, node.accounts(changes.questions())).accounts());
    }

    /** If anvil's state was edited after a block or while it was mined, only the prestate tracer says what the block did. */
    private Explained explain(ChangedAccounts changes, Map<AccountAt, Account> answers) throws InterruptedException {
        if (edits == null) {
            return changes.explain(answers, node);
        }
        Map<AccountAt, Account> traced = changes.asTraced(answers);
        boolean edited = edits.isEdited(changes.block().summary().hash());
        Optional<List<CallTrace>> mined = edited && !traced.equals(answers)
                ? MinedTraces.ifDifferent(changes.traced(), client)
                : Optional.empty();
        if (mined.isEmpty()) {
            try {
                return changes.explain(edited ? traced : answers, node);
            } catch (NodeException doesNotAddUp) {
                mined = edited ? mined : MinedTraces.ifDifferent(changes.traced(), client);
            }
        }
        return mined.isEmpty()
                ? changes.explain(edited ? answers : traced, node)
                : edits.asMined(changes.block().summary(), mined.get());
    }

    private List<CheckedBlock> checked(List<Hash> hashes, List<NodeException> failedChecks)
            throws InterruptedException {
        Iterator<JsonNode> replies = client.batch(hashes.stream()
                        .flatMap(hash -> bodyCalls(hash).stream())
                        .toList())
                .iterator();
        List<CheckedBlock> blocks = new ArrayList<>();
        for (Hash hash : hashes) {
            try {
                blocks.add(check(hash, replies.next(), replies.next()));
            } catch (NodeException e) {
                failedChecks.add(e);
            }
        }
        return blocks;
    }

    private List<ChangedAccounts> traced(List<CheckedBlock> blocks, List<NodeException> failedChecks)
            throws InterruptedException {
        List<ChangedAccounts> traced = new ArrayList<>();
        for (Traced block : tracers.trace(blocks, failedChecks)) {
            try {
                traced.add(new ChangedAccounts(TracedBlock.of(block, tracers)));
            } catch (NodeException e) {
                failedChecks.add(e);
            }
        }
        return traced;
    }

    private CheckedBlock check(Hash hash, JsonNode block, JsonNode receipts) throws InterruptedException {
        EthereumNode.requireBlock(hash, block);
        if (chainId == MAINNET && ReplyFields.number(block, "number") < BYZANTIUM_HEIGHT) {
            for (JsonNode receipt : receipts) {
                if (!receipt.hasNonNull("root")) {
                    throw new NodeException(
                            "the receipts of block " + hash + " cannot be checked: it is from before"
                                    + " the Byzantium fork, and the node leaves out their root. Use geth, or start from a later block");
                }
                receipt.asObject().remove("status");
            }
        }
        List<JsonNode> uncles = new ArrayList<>();
        for (int i = 0; i < block.path("uncles").size(); i++) {
            uncles.add(client.call("eth_getUncleByBlockHashAndIndex", hash.toString(), Quantity.format(i)));
        }
        return new CheckedBlock(block, receipts, uncles, rules, fees, this::rawTransaction);
    }

    private Optional<byte[]> rawTransaction(Hash hash) throws InterruptedException {
        try {
            JsonNode raw = client.call("eth_getRawTransactionByHash", hash.toString());
            return Optional.of(ReplyFields.parse(raw, "raw transaction", Hex::parse));
        } catch (NodeException e) {
            // The block then fails its check, which says more than this does.
            return Optional.empty();
        }
    }

    private static List<RpcCall> bodyCalls(Hash hash) {
        return List.of(
                RpcCall.of("eth_getBlockByHash", hash.toString(), true),
                RpcCall.of("eth_getBlockReceipts", hash.toString()));
    }
}
