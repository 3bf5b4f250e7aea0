package tipfleet.ingest.follow;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.blockcheck.ChainRules;
import tipfleet.ingest.blockcheck.CheckedBlock.FeeMembers;
import tipfleet.ingest.follow.FollowerStatus.NodeStatus;
import tipfleet.ingest.follow.Sighting.Stance;
import tipfleet.ingest.nodeclient.NodeClient;
import tipfleet.ingest.nodeclient.NodeException;
import tipfleet.ingest.publish.BranchPoster;
import tipfleet.ingest.publish.DeepBranch;
import tipfleet.ingest.publish.FeedClient;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.Receipt;
import tipfleet.ingest.publish.RefusedException;
import tipfleet.ingest.reader.AnvilEdits;
import tipfleet.ingest.reader.BranchReader;
import tipfleet.ingest.reader.CatchUp;
import tipfleet.ingest.reader.CatchUp.Stride;
import tipfleet.ingest.reader.EthereumNode;
import tipfleet.ingest.reader.EthereumNode.Status;
import tipfleet.ingest.reader.Marks;
import tipfleet.ingest.reader.StartState;
import tipfleet.ingest.reader.StartState.FirstPart;
import tipfleet.ingest.reader.StateCheck;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;

/** Reads blocks from one node and posts them to the fleet. Belongs to that node's {@link FollowLoop}. */
final class ChainCopier {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final int PIECE_BLOCKS = 4;

    private final NodeClient client;
    private final EthereumNode node;
    private final long chainId;
    private final boolean anvil;
    private final BranchReader reader;

    /** Reads blocks as release 0.5.0 posted them. Null where that makes no difference. */
    private final @Nullable BranchReader earlierReader;

    private final FleetSide fleet;
    private final FeedClient feed;
    private final BranchChoice.Node sightings;
    private final NodeStatus status;

    /** The start of a branch whose reading has failed further up. */
    private final Map<BlockHeader, Block> alreadyRead = new HashMap<>();

    private @Nullable SentPieces sending;

    /** The last head whose rival has been read whole. Reading it again, after a post that failed, is no progress. */
    private @Nullable BlockHeader rivalReadFor;

    /** Throws {@code UnknownMethodException} if the node lacks an API, which empty blocks would not show. */
    ChainCopier(
            NodeClient client,
            long chainId,
            ChainRules rules,
            boolean trustTraces,
            FleetSide fleet,
            BranchChoice.Node sightings,
            NodeStatus status)
            throws InterruptedException {
        this.client = client;
        this.node = new EthereumNode(client);
        this.chainId = chainId;
        this.anvil = node.isAnvil();
        StateCheck check = StateCheck.of(chainId, anvil, trustTraces);
        this.reader = new BranchReader(client, chainId, rules, check);
        this.earlierReader = rules == ChainRules.OP_STACK
                ? new BranchReader(client, chainId, rules, check, FeeMembers.FROM_NODE)
                : null;
        this.fleet = fleet;
        this.feed = fleet.feed();
        this.sightings = sightings;
        this.status = status;
        reader.requireMethods();
    }

    long chainId() {
        return chainId;
    }

    boolean isAnvil() {
        return anvil;
    }

    void publishFirst(Status now, long startHeight) throws IOException, InterruptedException {
        if (now.head().height() < startHeight) {
            throw new NodeException(client + " has not reached the start block " + startHeight);
        }
        BlockHeader first = node.header(startHeight);
        FirstPart part = fleet.startState().firstPart(first, client);
        Block block = reader.readFirst(first.hash(), part.accounts());
        node.requireCanonical(first);
        LOG.info(
                "Starting chain {} at {} with {} accounts",
                chainId,
                first,
                block.accounts().size());
        sightings.has(first.hash());
        feed.publish(block, PostTerms.HEAD.with(new Finality(null, null, part.stateFrom())));
        posted(block);
        fleet.chain().started(chainId, first);
    }

    /** Publishes the gap as one branch, and then the node's chain up to {@code nodeHeight}. */
    void publish(List<BlockHeader> gap, long nodeHeight, FleetTree tree, LedgerView ledger)
            throws IOException, InterruptedException {
        long stateFrom = ledger.stateFrom();
        boolean forks = !gap.getFirst().parent().equals(tree.head().hash());
        // Blocks with parts of the starting state are large, and only a fork needs several in one step.
        boolean onePart = !forks && gap.getFirst().height() <= stateFrom;
        List<BlockHeader> branch = onePart ? gap.subList(0, 1) : gap;
        Finality inherited = marksUpTo(tree.forkHeight(gap.getFirst()), ledger);
        Finality marks = postBranch(branch, tree.head(), inherited, ledger);
        if (branch.getLast().height() > stateFrom) {
            catchUp(branch.getLast(), marks, nodeHeight, ledger);
        }
    }

    /** Sends the node's chain from above {@code base} up to that height as one branch, for which the fleet rewinds. */
    void rewind(BlockHeader base, long lastHeight, BlockHeader head, LedgerView ledger)
            throws IOException, InterruptedException {
        DeepBranch branch = new DeepBranch(feed, ledger);
        SentPieces sent = sending != null && sending.isOf(base, head) ? sending : new SentPieces(base, head);
        sending = sent;
        sent.keepBelow(lastHeight, node);
        // The first block goes alone, to show soon that the branch can be read. So does each with a part of the
        // starting state.
        while (sent.last().height() < Math.min(Math.max(base.height() + 1, ledger.stateFrom()), lastHeight - 1)) {
            send(List.of(readChild(sent.last(), ledger)), branch, sent);
        }
        try (CatchUp ahead = new CatchUp(node, reader, sent.last(), lastHeight - 1)) {
            for (Stride stride = ahead.next(); stride != null; stride = ahead.next()) {
                send(stride.blocks(), branch, sent);
            }
        }
        Stride end = Stride.confirmed(List.of(readChild(sent.last(), ledger)), node);
        Block last = end.blocks().getLast();
        sightings.has(last.hash());
        if (ledger.branchOf(head).contains(last.hash()) || fleet.chain().has(last.header())) {
            // Its post would say that the ledger has rolled back to that block.
            throw new NodeException(client + " has gone back to the fleet's branch");
        }
        try {
            Finality marks = Marks.highest(end.marks(), marksUpTo(base.height(), ledger));
            requireTaken(branch.finish(last, marks, () -> node.requireCanonical(last.header())), last);
        } catch (RefusedException e) {
            if (e.code().equals("unknown_parent")) {
                sent.keepBelow(base.height(), node);
            }
            throw e;
        } finally {
            fleet.losses().mayHaveReported(head, System.nanoTime());
        }
        sending = null;
        LOG.info("The fleet rewinds to {}", base);
        published(List.of(last.header()), head, ledger);
    }

    private void send(List<Block> blocks, DeepBranch branch, SentPieces sent) throws IOException, InterruptedException {
        branch.add(blocks);
        if (sent.add(blocks.getLast().header())) {
            sightings.isBeingFollowed(System.nanoTime());
            status.succeeded();
        }
    }

    private Block readChild(BlockHeader parent, LedgerView ledger) throws IOException, InterruptedException {
        Block child = readConfirmed(reader, node.header(parent.height() + 1), ledger);
        node.requireCanonical(parent);
        return child;
    }

    private static Finality marksUpTo(long height, LedgerView ledger) {
        return Marks.upTo(height, new Finality(ledger.safe(), ledger.finalized()));
    }

    /** Makes an abandoned block the head again. Returns false if the fleet cannot, and then it knows that it has lost the ledger. */
    boolean returnTo(BlockHeader rival, BlockHeader head, LedgerView ledger) throws IOException, InterruptedException {
        Block block = asPosted(rival, ledger);
        node.requireCanonical(rival);
        try {
            feed.publish(block, PostTerms.returning(head.hash(), ledger.headOrder()));
        } finally {
            fleet.losses().mayHaveReported(head, System.nanoTime());
        }
        boolean returned = rival.equals(feed.ledger().head());
        if (returned) {
            published(List.of(rival), head, ledger);
        }
        return returned;
    }

    /** A block that the fleet knows, with the content that it was posted with. */
    Block asPosted(BlockHeader header, LedgerView ledger) throws IOException, InterruptedException {
        Optional<Block> kept = fleet.posted().find(header.hash());
        return kept.isPresent() ? kept.get() : asRegistered(readConfirmed(reader, header, ledger), ledger);
    }

    /**
     * For a block that the fleet knows, maybe from an earlier release. After a failed creation, 0.6.0 gave a block all of
     * anvil's accounts.
     */
    private Block asRegistered(Block block, LedgerView ledger) throws IOException, InterruptedException {
        Block content = anvil && conflicts(block) ? new AnvilEdits(client).whole(block) : block;
        return earlierReader != null && conflicts(content)
                ? readConfirmed(earlierReader, block.header(), ledger)
                : content;
    }

    /** Whether the fleet knows that block with other content. Only a post, which moves nothing, can tell. */
    private boolean conflicts(Block block) throws IOException, InterruptedException {
        try {
            feed.restore(block);
            return false;
        } catch (RefusedException e) {
            if (!e.code().equals("conflicting_block")) {
                throw e;
            }
            return true;
        }
    }

    /** A follower that was stopped in the middle of a branch has left blocks staged, and their content stands. */
    private Block toPost(Block block, LedgerView ledger) throws IOException, InterruptedException {
        return ledger.staged().contains(block.header()) ? asRegistered(block, ledger) : block;
    }

    /** Returns the marks that the last block got. */
    private Finality postBranch(List<BlockHeader> branch, BlockHeader head, Finality inherited, LedgerView ledger)
            throws IOException, InterruptedException {
        BlockHeader last = branch.getLast();
        if (branch.getFirst().height() > ledger.stateFrom()) {
            List<Block> blocks = readInPieces(branch, head);
            blocks.set(0, withLostAccounts(blocks.getFirst(), ledger));
            return postStride(Stride.confirmed(blocks, node), head, inherited, ledger);
        }
        // Blocks with parts are too large to hold together, so each is staged before the next is read.
        Finality marks = Marks.highest(node.marksAsOf(last.height()), inherited);
        BranchPoster poster =
                new BranchPoster(feed, PostTerms.HEAD.onlyAfter(head.hash()).with(marks));
        for (BlockHeader header : branch) {
            Block block = toPost(readConfirmed(reader, header, ledger), ledger);
            if (header.equals(last)) {
                requireTaken(poster.finish(placement -> feed.publish(block, placement)), block);
            } else {
                poster.add(block.height(), placement -> feed.publish(block, placement));
            }
            posted(block);
        }
        published(branch, head, ledger);
        return marks;
    }

    /** A fork of the newest blocks then costs only their piece, however often it comes. */
    private List<Block> readInPieces(List<BlockHeader> branch, BlockHeader head) throws InterruptedException {
        boolean forks = !branch.getFirst().parent().equals(head.hash());
        alreadyRead.keySet().retainAll(branch);
        List<BlockHeader> unread = branch.stream()
                .filter(header -> !alreadyRead.containsKey(header))
                .toList();
        for (List<BlockHeader> piece :
                unread.stream().gather(Gatherers.windowFixed(PIECE_BLOCKS)).toList()) {
            Iterator<Block> blocks =
                    reader.read(piece.stream().map(BlockHeader::hash).toList()).iterator();
            node.requireCanonical(piece.getLast());
            piece.forEach(header -> alreadyRead.put(header, blocks.next()));
            if (forks && !head.equals(rivalReadFor)) {
                sightings.isBeingRead(System.nanoTime());
            }
        }
        rivalReadFor = forks ? head : null;
        return branch.stream().map(alreadyRead::remove).collect(Collectors.toCollection(ArrayList::new));
    }

    private void catchUp(BlockHeader from, Finality inherited, long nodeHeight, LedgerView ledger)
            throws IOException, InterruptedException {
        try (CatchUp ahead = new CatchUp(node, reader, from, nodeHeight)) {
            BlockHeader head = from;
            Finality marks = inherited;
            for (Stride stride = ahead.next(); stride != null; stride = ahead.next()) {
                marks = postStride(stride, head, marks, ledger);
                head = stride.blocks().getLast().header();
            }
        }
    }

    private Finality postStride(Stride stride, BlockHeader head, Finality inherited, LedgerView ledger)
            throws IOException, InterruptedException {
        Finality marks = Marks.highest(stride.marks(), inherited);
        List<Block> blocks = new ArrayList<>();
        for (Block block : stride.blocks()) {
            blocks.add(toPost(block, ledger));
        }
        // A staged block may have to be read again, and must then come out the same.
        if (!ledger.staged().contains(blocks.getLast().header())) {
            blocks.add(fleet.audit().corrected(blocks.removeLast(), node::accounts));
        }
        // Before the post, which may work though it seems to fail.
        blocks.forEach(block -> sightings.has(block.hash()));
        PostTerms terms = PostTerms.HEAD.onlyAfter(head.hash()).with(marks);
        Block first = blocks.getFirst();
        if (blocks.size() > 1
                && first.height() == ledger.finalHeight() + 1
                && !first.parent().equals(head.hash())) {
            // A rewind may have given this block up. Its branch, posted as the head, would then warn every client.
            requireTaken(feed.publish(first, terms.forAncestors()), first);
        }
        requireTaken(feed.publishBranch(blocks, terms), blocks.getLast());
        blocks.forEach(this::posted);
        published(blocks.stream().map(Block::header).toList(), head, ledger);
        return marks;
    }

    private static void requireTaken(Receipt receipt, Block end) {
        if (receipt.status() == Receipt.Status.ABANDONED) {
            throw new AbandonedBranchException(end.header());
        }
    }

    private void posted(Block block) {
        fleet.posted().add(block);
        fleet.audit().published(block);
    }

    private void published(List<BlockHeader> blocks, BlockHeader oldHead, LedgerView ledger) {
        // A round that catches up may last for hours, and polls nothing meanwhile.
        BlockHeader head = blocks.getLast();
        long now = System.nanoTime();
        fleet.choice().fleetAt(head, ledger.blocks(), now);
        sightings.saw(new Sighting(head, head, Stance.HAS_HEAD, anvil, now));
        status.succeeded();
        status.published(blocks, oldHead);
    }

    private Block readConfirmed(BranchReader from, BlockHeader header, LedgerView ledger)
            throws IOException, InterruptedException {
        long stateFrom = ledger.stateFrom();
        Block block = from.read(header.hash());
        if (header.height() <= stateFrom) {
            block = fleet.startState().withPart(block, fleet.chain()::firstBlock, stateFrom, client, reader);
        }
        block = withLostAccounts(block, ledger);
        node.requireCanonical(header);
        return block;
    }

    private Block withLostAccounts(Block block, LedgerView ledger) throws IOException, InterruptedException {
        boolean mayBeSecond = block.height() <= ledger.finalHeight() + 2;
        return anvil && mayBeSecond
                ? StartState.withLostAccounts(block, feed.postedAccounts(block.parent()), node)
                : block;
    }
}
