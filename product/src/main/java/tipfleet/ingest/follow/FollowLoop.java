package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.follow.CatchUp.Stride;
import tipfleet.ingest.follow.EthereumNode.Status;
import tipfleet.ingest.follow.FleetChain.Origin;
import tipfleet.ingest.follow.FleetTree.Missing;
import tipfleet.ingest.follow.FleetTree.NodeFarBehind;
import tipfleet.ingest.follow.FleetTree.Unrelated;
import tipfleet.ingest.follow.FollowerStatus.NodeStatus;
import tipfleet.ingest.follow.StartState.FirstPart;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/**
 * Keeps the fleet's head at one node's. It stores nothing: each round compares what the feed knows with what the node
 * has, so a restart, a wiped feed and a second follower are all the ordinary case.
 */
final class FollowLoop implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long LONGEST_PAUSE_MILLIS = 2_000;

    /** How long a block may stay unpublished before a standby reads it too. Tracing is dear, so one node does it. */
    private static final long STANDBY_NANOS = SECONDS.toNanos(1);

    private static final String NEEDS_EMPTY_FLEET =
            ". Another chain needs an empty fleet, as from `tipfleet up --ledger none`";

    private enum Round {
        PUBLISHED,
        IDLE
    }

    /** A block that a standby has seen to be unpublished, and since when. */
    private record Overdue(long height, long sinceNanos) {}

    private final FollowSettings settings;
    private final NodeClient client;
    private final EthereumNode node;
    private final FeedClient feed;
    private final FleetChain fleet;
    private final StartState startState;
    private final NodeStatus status;
    private final ForkGuard guard = new ForkGuard();

    private @Nullable Overdue overdue;
    private @Nullable Hash reportedDeadHead;

    FollowLoop(
            FollowSettings settings,
            NodeClient client,
            FeedClient feed,
            FleetChain fleet,
            StartState startState,
            NodeStatus status) {
        this.settings = settings;
        this.client = client;
        this.node = new EthereumNode(client);
        this.feed = feed;
        this.fleet = fleet;
        this.startState = startState;
        this.status = status;
    }

    /** Returns when interrupted. */
    @Override
    public void run() {
        long pollMillis = settings.pollInterval().toMillis();
        try {
            for (long pauseMillis = 0; ; Thread.sleep(pauseMillis)) {
                try {
                    pauseMillis = round() == Round.PUBLISHED ? 0 : pollMillis;
                    status.succeeded();
                } catch (NodeException | IOException | SetupException e) {
                    status.failed(explained(e));
                    pauseMillis = Math.max(pollMillis, Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Marks the failures that a wrong setting would cause. */
    private static Exception explained(Exception failure) {
        return switch (failure) {
            case UnknownMethodException e ->
                new SetupException(e.getMessage() + "; following needs the node's eth and debug APIs", e);
            case RefusedException e when e.status() != 409 -> new SetupException(String.valueOf(e.getMessage()), e);
            default -> failure;
        };
    }

    private Round round() throws IOException, InterruptedException {
        LedgerView ledger = feed.ledger();
        Status now = node.status();
        BlockHeader head = ledger.head();
        if (head == null || ledger.tip() == null) {
            // Posting it again restores it, if the only feed that had it is gone.
            if (head == null || !ledger.missing().isEmpty()) {
                publishFirst(now);
            }
            return Round.IDLE;
        }
        if (head.height() < ledger.stateFrom()) {
            startState.requireFile(ledger.stateFrom());
        } else if (ledger.finalHeight() >= ledger.stateFrom()) {
            startState.release();
        }
        Origin origin = fleet.origin();
        if (now.chainId() != origin.chainId()) {
            throw new SetupException(client + " is on chain " + now.chainId() + ", but the fleet holds chain "
                    + origin.chainId() + NEEDS_EMPTY_FLEET);
        }
        BranchReader reader = reader(origin.chainId());
        status.heights(now.head().height(), head.height());
        guard.fleetHeadIs(head.hash(), System.nanoTime());
        guard.nodeHas(now.head().hash());
        restore(ledger, reader);
        FleetTree tree = new FleetTree(head, ledger.blocks());
        return switch (tree.gapTo(now.head(), node)) {
            case Missing(List<BlockHeader> blocks) -> close(blocks, tree, now.head(), ledger.stateFrom(), reader);
            case NodeFarBehind() -> throw new NodeException(client + " is far behind the fleet's head " + head);
            case Unrelated(BlockHeader lowest) -> throw unrelated(lowest, tree, origin, reader);
        };
    }

    private BranchReader reader(long id) {
        return new BranchReader(
                client,
                id,
                Optional.ofNullable(settings.rules())
                        .or(() -> ChainRules.of(id))
                        .orElseThrow(
                                () -> new SetupException(
                                        "the rules of chain " + id + " are unknown, and a balance"
                                                + " that it changes outside any transaction would be wrong for good. If it changes"
                                                + " balances only as Ethereum or the OP Stack does, give --rules ethereum or op-stack")));
    }

    private void publishFirst(Status now) throws IOException, InterruptedException {
        BranchReader reader = reader(now.chainId());
        if (now.head().height() < settings.startHeight()) {
            throw new NodeException(client + " has not reached the start block " + settings.startHeight());
        }
        BlockHeader first = node.header(settings.startHeight());
        FirstPart part = startState.firstPart(first, client);
        Block block = reader.readFirst(first.hash(), part.accounts());
        node.requireCanonical(first);
        LOG.info(
                "Starting chain {} at {} with {} accounts",
                now.chainId(),
                first,
                block.accounts().size());
        feed.publish(block, Placement.HEAD.with(new Finality(null, null, part.stateFrom())));
        guard.nodeHas(first.hash());
        fleet.started(new Origin(now.chainId(), first));
    }

    private Round close(
            List<BlockHeader> gap, FleetTree tree, BlockHeader nodeHead, long stateFrom, BranchReader reader)
            throws IOException, InterruptedException {
        if (gap.isEmpty()) {
            overdue = null;
            return Round.IDLE;
        }
        gap.forEach(block -> guard.nodeHas(block.parent()));
        if (!mayReplaceHead(tree) || awaitsAnotherNode(gap.getLast(), tree.head())) {
            return Round.IDLE;
        }
        // Blocks with parts of the starting state are too large to hold together.
        boolean hasPart = gap.getFirst().height() <= stateFrom;
        List<Block> branch = hasPart
                ? List.of(read(gap.getFirst(), stateFrom, reader))
                : reader.read(gap.stream().map(BlockHeader::hash).toList());
        if (!publish(Stride.confirmed(branch, node), tree.head())) {
            return Round.IDLE;
        }
        if (!hasPart) {
            catchUp(gap.getLast(), nodeHead.height(), reader);
        }
        return Round.PUBLISHED;
    }

    private void catchUp(BlockHeader from, long nodeHeight, BranchReader reader)
            throws IOException, InterruptedException {
        try (CatchUp ahead = new CatchUp(node, reader, from, nodeHeight)) {
            BlockHeader head = from;
            for (Stride stride = ahead.next(); stride != null && publish(stride, head); stride = ahead.next()) {
                head = stride.blocks().getLast().header();
            }
        }
    }

    /** Returns false if another follower has moved the head. */
    private boolean publish(Stride stride, BlockHeader head) throws IOException, InterruptedException {
        guard.nodeHas(stride.blocks().getLast().hash());
        try {
            feed.publishBranch(
                    stride.blocks(), Placement.HEAD.onlyAfter(head.hash()).with(stride.marks()));
        } catch (RefusedException e) {
            if (e.code().equals("head_moved")) {
                return false;
            }
            throw e;
        }
        overdue = null;
        status.succeeded();
        status.published(stride.blocks().stream().map(Block::header).toList(), head);
        return true;
    }

    private Block read(BlockHeader header, long stateFrom, BranchReader reader) throws InterruptedException {
        Block block = reader.read(header.hash());
        return header.height() > stateFrom
                ? block
                : startState.withPart(block, fleet.origin().firstBlock(), stateFrom, node, reader);
    }

    private boolean mayReplaceHead(FleetTree tree) {
        return guard.mayReplaceHead(tree.blockIntervalSeconds(), System.nanoTime());
    }

    private boolean awaitsAnotherNode(BlockHeader wanted, BlockHeader head) {
        long now = System.nanoTime();
        if (overdue == null || (head.height() >= overdue.height() && wanted.height() > head.height())) {
            overdue = new Overdue(wanted.height(), now);
        }
        return status.isStandby() && now - overdue.sinceNanos() < STANDBY_NANOS;
    }

    /** A feed that lost its disk may have held the only copy of a block that is not yet the tip. */
    private void restore(LedgerView ledger, BranchReader reader) throws InterruptedException {
        try {
            // Staged blocks that the node still has are posted again with their branch.
            for (BlockHeader block : ledger.blocks()) {
                if (ledger.missing().contains(block.hash())) {
                    Block read = read(block, ledger.stateFrom(), reader);
                    node.requireCanonical(block);
                    feed.restore(read);
                    LOG.info("Posted {} again, which the fleet had lost", block);
                }
            }
        } catch (NodeException | IOException e) {
            // Carry on: if the node has abandoned these blocks, publishing their rivals frees the tip.
            status.warn("cannot restore a block that the fleet has lost: " + e.getMessage());
        }
    }

    /** Says why the node has none of the fleet's recent blocks. If the ledger has forked, it tells the fleet too. */
    private RuntimeException unrelated(BlockHeader lowest, FleetTree tree, Origin origin, BranchReader reader)
            throws IOException, InterruptedException {
        if (!node.header(origin.firstBlock().height())
                .hash()
                .equals(origin.firstBlock().hash())) {
            return new SetupException(
                    client + " has none of the fleet's recent blocks, nor its first" + NEEDS_EMPTY_FLEET);
        }
        if (mayReplaceHead(tree) && !tree.head().hash().equals(reportedDeadHead)) {
            try {
                // The refusal raises the fleet's alarm, which stands until a block is accepted.
                feed.publish(reader.read(lowest.hash()), Placement.STAGED);
            } catch (RefusedException e) {
                if (!e.code().equals("fork_too_deep")) {
                    throw e;
                }
                reportedDeadHead = tree.head().hash();
            }
        }
        return new NodeException(client + " has forked below the fleet's final height, so the fleet serves a dead"
                + " branch (see \"A fork deeper than the window\" in docs/operations.md)");
    }
}
