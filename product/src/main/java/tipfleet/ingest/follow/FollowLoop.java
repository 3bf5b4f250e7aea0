package tipfleet.ingest.follow;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.follow.FleetTree.Gap;
import tipfleet.ingest.follow.FleetTree.Missing;
import tipfleet.ingest.follow.FleetTree.NodeFarBehind;
import tipfleet.ingest.follow.FleetTree.Returned;
import tipfleet.ingest.follow.FleetTree.Unrelated;
import tipfleet.ingest.follow.FollowerStatus.NodeStatus;
import tipfleet.ingest.follow.Sighting.Stance;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.nodeclient.UnknownMethodException;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.ingest.reader.EthereumNode;
import tipfleet.ingest.reader.EthereumNode.Status;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.SetupException;

/**
 * Keeps the fleet's head at one node's. It stores nothing: each round compares what the feed knows with what the node
 * has, so a restart, a wiped feed and a second follower are all the ordinary case. {@link BranchChoice} says whether
 * a fork is true, and {@link ChainCopier} publishes.
 */
final class FollowLoop implements Runnable {
    private static final long LONGEST_PAUSE_MILLIS = 2_000;

    /** How long a block may stay unpublished before a standby reads it too. Tracing is dear, so one node does it. */
    private static final long STANDBY_NANOS = SECONDS.toNanos(1);

    /** Blocks of one height whose times are further apart than this are of two chains, and no rivals in a fork. */
    private static final long RIVALS_WITHIN_SECONDS = 3_600;

    private static final String NEEDS_EMPTY_FLEET =
            ". Another chain needs an empty fleet, as from `tipfleet up --ledger none`";

    private enum Round {
        PUBLISHED,
        IDLE,
        /** The node is well, but on a branch that the fleet does not follow now. */
        ELSEWHERE
    }

    /** A block that a standby has seen to be unpublished, and since when. */
    private record Overdue(long height, long sinceNanos) {}

    private final FollowSettings settings;
    private final NodeClient client;
    private final EthereumNode node;
    private final FleetSide fleet;
    private final BranchChoice.Node sightings;
    private final NodeStatus status;
    private final LostBlocks lost;

    private @Nullable ChainCopier copier;
    private @Nullable Overdue overdue;

    /** A block that the fleet would not return to. Asking again would only report the loss, whatever other nodes say. */
    private @Nullable BlockHeader refusedReturn;

    /** The latest tip at which the fleet's accounts should be this node's. Anvil's change after their block. */
    private volatile @Nullable Hash auditable;

    private @Nullable Hash audited;

    FollowLoop(
            FollowSettings settings,
            NodeClient client,
            FleetSide fleet,
            BranchChoice.Node sightings,
            NodeStatus status) {
        this.settings = settings;
        this.client = client;
        this.node = new EthereumNode(client);
        this.fleet = fleet;
        this.sightings = sightings;
        this.status = status;
        lost = new LostBlocks(fleet, status);
    }

    /** Returns when interrupted. */
    @Override
    public void run() {
        long pollMillis = settings.pollInterval().toMillis();
        try {
            for (long pauseMillis = 0; ; Thread.sleep(pauseMillis)) {
                try {
                    Round round = round();
                    pauseMillis = round == Round.PUBLISHED ? 0 : pollMillis;
                    if (round != Round.ELSEWHERE) {
                        status.succeeded();
                    }
                } catch (NodeException | IOException | SetupException e) {
                    status.failed(explained(e));
                    pauseMillis = Math.max(pollMillis, Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS));
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Compares some of the fleet's accounts with the node's, once for each tip. For one thread beside the loop's. */
    void audit() throws InterruptedException {
        Hash block = auditable;
        if (block != null && !block.equals(audited)) {
            audited = block;
            try {
                fleet.audit().compare(block, fleet.chain()::accounts, node::accounts);
            } catch (NodeException e) {
                status.warn("cannot compare the fleet's accounts with the node's: " + e.getMessage());
            }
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
        LedgerView ledger = ledger();
        if (ledger.rewinding()) {
            fleet.choice().missedFleet();
            return Round.IDLE;
        }
        fleet.posted().forgetUpTo(ledger.finalHeight());
        lost.restoreKept(ledger);
        Status now = node.status();
        BlockHeader head = ledger.head();
        if (head == null || (ledger.tip() == null && ledger.blocks().size() == 1)) {
            // Posting it again restores it, if the only feed that had it is gone.
            if (head == null || !ledger.missing().isEmpty()) {
                copier(now.chainId()).publishFirst(now, settings.startHeight());
            }
            return Round.IDLE;
        }
        if (now.chainId() != fleet.chain().chainId()) {
            throw new SetupException(client + " is on chain " + now.chainId() + ", but the fleet holds chain "
                    + fleet.chain().chainId() + NEEDS_EMPTY_FLEET);
        }
        ChainCopier blocks = copier(now.chainId());
        if (head.height() < ledger.stateFrom() && !blocks.isAnvil()) {
            fleet.startState().requireFile(ledger.stateFrom());
        } else if (ledger.finalHeight() >= ledger.stateFrom()) {
            fleet.startState().release();
        }
        BlockHeader tip = ledger.tip();
        if (settings.reading().trustTraces()
                && tip != null
                && tip.height() >= ledger.stateFrom()
                && !blocks.isAnvil()
                && !status.isStandby()) {
            auditable = tip.hash();
        }
        status.heights(now.head().height(), head.height());
        lost.restoreFromNode(ledger, hash -> blocks.asPosted(node.header(hash), ledger));
        FleetTree tree = new FleetTree(head, ledger.blocks());
        if (head.equals(refusedReturn)) {
            refusedReturn = null;
        }
        Gap gap = look(now.head(), tree, blocks.isAnvil());
        try {
            return switch (gap) {
                case Missing(List<BlockHeader> next) when next.isEmpty() -> idle(now.head(), head);
                case Missing(List<BlockHeader> next) -> close(next, tree, now.head(), ledger, blocks);
                case Returned() -> returned(now.head(), tree, ledger, blocks);
                case NodeFarBehind() -> throw new NodeException(client + " is far behind the fleet's head " + head);
                case Unrelated _ -> rewind(now.head(), head, ledger, blocks);
            };
        } catch (AbandonedBranchException e) {
            if (gap instanceof Missing && now.head().height() > e.height()) {
                return rewind(now.head(), head, ledger, blocks);
            }
            throw e;
        } catch (RefusedException e) {
            if (e.code().equals("head_moved")) {
                // Another follower was first.
                return Round.IDLE;
            } else if (e.needsRewind() && gap instanceof Missing) {
                // It replaces a finalized block, or one that has become final meanwhile.
                return rewind(now.head(), head, ledger, blocks);
            }
            throw e;
        }
    }

    private LedgerView ledger() throws IOException, InterruptedException {
        long askedNanos = System.nanoTime();
        try {
            LedgerView ledger = fleet.feed().ledger();
            BlockHeader head = ledger.head();
            if (head != null) {
                fleet.choice().fleetAt(head, ledger.blocks(), askedNanos);
            }
            return ledger;
        } catch (IOException e) {
            fleet.choice().missedFleet();
            throw e;
        }
    }

    /** Finds where the node is, and tells the {@link BranchChoice}. A node on another chain says nothing about this one. */
    private Gap look(BlockHeader nodeHead, FleetTree tree, boolean peerless) throws InterruptedException {
        BlockHeader head = tree.head();
        Gap gap;
        try {
            gap = gapTo(nodeHead, tree);
        } catch (NodeException e) {
            // One header by height shows that the node has forked, though not where.
            if (tree.hasRivalOf(node.header(Math.min(head.height(), nodeHead.height()))) && !isOnAnotherChain()) {
                sightings.saw(new Sighting(head, nodeHead, Stance.ELSEWHERE, peerless, System.nanoTime()));
            }
            throw e;
        }
        if (gap instanceof Unrelated && isOnAnotherChain()) {
            throw new SetupException(
                    client + " has none of the fleet's recent blocks, nor its first" + NEEDS_EMPTY_FLEET);
        }
        Stance stance = tree.stance(nodeHead, gap);
        sightings.saw(new Sighting(head, nodeHead, stance, peerless, System.nanoTime()));
        if (stance == Stance.ELSEWHERE
                && !peerless
                && !sightings.wasSeenToLeave(head)
                && node.storesBeside(nodeHead, head)) {
            sightings.hasLeft(head.hash());
        }
        return gap;
    }

    private ChainCopier copier(long chainId) throws InterruptedException {
        if (copier == null || copier.chainId() != chainId) {
            ChainRules rules = ChainRules.choose(settings.reading().rules(), chainId);
            copier =
                    new ChainCopier(client, chainId, rules, settings.reading().trustTraces(), fleet, sightings, status);
        }
        return copier;
    }

    /** A node below the recent blocks may be catching up, or may be on another branch or chain. */
    private Gap gapTo(BlockHeader nodeHead, FleetTree tree) throws InterruptedException {
        boolean differs = !tree.covers(nodeHead.height())
                && fleet.chain()
                        .blockAt(nodeHead.height())
                        .filter(ours -> !ours.hash().equals(nodeHead.hash()))
                        .isPresent();
        return differs ? new Unrelated(nodeHead) : tree.gapTo(nodeHead, node);
    }

    private Round idle(BlockHeader nodeHead, BlockHeader head) {
        overdue = null;
        long now = System.nanoTime();
        if (fleet.choice().verdict(now) instanceof BranchVerdict.Lost) {
            return elsewhere("is at " + nodeHead + ", and the ledger has left the fleet's head " + head);
        } else if (!nodeHead.equals(head) && fleet.choice().isNextBlockOverdue(now)) {
            return elsewhere("is at " + nodeHead + ", below the fleet's head " + head
                    + ": the node is behind or stuck, or the ledger has rolled back");
        }
        return Round.IDLE;
    }

    private Round close(
            List<BlockHeader> gap, FleetTree tree, BlockHeader nodeHead, LedgerView ledger, ChainCopier blocks)
            throws IOException, InterruptedException {
        sightings.has(gap.getFirst().parent());
        gap.forEach(block -> sightings.has(block.hash()));
        boolean forks = !gap.getFirst().parent().equals(tree.head().hash());
        if (forks && tree.forkHeight(gap.getFirst()) < ledger.finalHeight()) {
            return rewind(nodeHead, tree.head(), ledger, blocks);
        } else if (forks && !hasWon()) {
            return undecided(tree.head());
        } else if (awaitsAnotherNode(gap.getLast(), tree.head())) {
            return Round.IDLE;
        }
        blocks.publish(gap, nodeHead.height(), tree, ledger);
        overdue = null;
        return Round.PUBLISHED;
    }

    /** Follows a fork below the fleet's final height. */
    private Round rewind(BlockHeader nodeHead, BlockHeader head, LedgerView ledger, ChainCopier blocks)
            throws IOException, InterruptedException {
        if (!hasWon()) {
            return undecided(head);
        } else if (ledger.headOrder() == null) {
            throw new NodeException(
                    client + " has forked below the final height, and a fleet cannot rewind until it is upgraded");
        }
        long highest = Math.min(nodeHead.height(), head.height());
        long firstHeight = fleet.chain().firstBlock().height();
        // No hash covers the state of anvil's first block, so an anvil that shares only that one may have other
        // accounts.
        BlockHeader base = ForkPoint.find(fleet.chain(), node, highest)
                .filter(shared -> !blocks.isAnvil() || shared.height() > firstHeight)
                .orElseThrow(
                        () -> new NodeException(client + " has forked at the fleet's first block" + NEEDS_EMPTY_FLEET));
        if (base.height() >= highest || fleet.chain().has(node.header(base.height() + 1))) {
            throw new NodeException(client + " has changed its branch again");
        }
        ForkPoint.requireAllowed(base, head, ledger);
        // A payment of the old branch may be a little higher on the new one.
        try {
            blocks.rewind(base, Math.min(nodeHead.height(), head.height() + FleetTree.WHOLE_BRANCH), head, ledger);
        } catch (AbandonedBranchException e) {
            if (e.height() == nodeHead.height()) {
                throw e;
            }
            // A rewind must end on a block that was never served.
            blocks.rewind(base, nodeHead.height(), head, ledger);
        }
        return Round.PUBLISHED;
    }

    private boolean awaitsAnotherNode(BlockHeader wanted, BlockHeader head) {
        long now = System.nanoTime();
        if (overdue == null || (head.height() >= overdue.height() && wanted.height() > head.height())) {
            overdue = new Overdue(wanted.height(), now);
        }
        return status.isStandby() && now - overdue.sinceNanos() < STANDBY_NANOS;
    }

    private Round returned(BlockHeader rival, FleetTree tree, LedgerView ledger, ChainCopier blocks)
            throws IOException, InterruptedException {
        if (tree.forkHeight(rival) < ledger.finalHeight() || tree.hasChildOf(rival) || rival.equals(refusedReturn)) {
            return elsewhere("is at " + rival + ", which the fleet has left and cannot return to; it can follow only"
                    + " that branch's next new block");
        } else if (!hasWon()) {
            return undecided(tree.head());
        } else if (blocks.returnTo(rival, tree.head(), ledger)) {
            return Round.PUBLISHED;
        }
        refusedReturn = rival;
        return Round.ELSEWHERE;
    }

    private boolean hasWon() {
        return fleet.choice().verdict(System.nanoTime()).winners().contains(sightings);
    }

    private Round undecided(BlockHeader head) {
        return elsewhere("is on another branch than the fleet's head " + head
                + "; waiting to see which of them the ledger has left");
    }

    private Round elsewhere(String where) {
        status.elsewhere(client + " " + where);
        return Round.ELSEWHERE;
    }

    /** False if either side cannot give so old a block. The chain id is the same, and a fork must not go unreported. */
    private boolean isOnAnotherChain() throws InterruptedException {
        try {
            BlockHeader first = fleet.chain().firstBlock();
            BlockHeader theirs = node.header(first.height());
            boolean rival = first.height() > 0
                    && (theirs.parent().equals(first.parent())
                            || Math.abs(theirs.time() - first.time()) <= RIVALS_WITHIN_SECONDS);
            return !rival && !theirs.hash().equals(first.hash());
        } catch (NodeException e) {
            return false;
        }
    }
}
