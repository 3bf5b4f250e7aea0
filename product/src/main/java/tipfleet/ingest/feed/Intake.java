package tipfleet.ingest.feed;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.message.FromFeed;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.relay.Relay;

/** Takes posted blocks into the fleet: encodes them, stores them, offers them and registers them. */
final class Intake {
    private static final Logger LOG = LoggerFactory.getLogger(Intake.class);

    /** Half of the successors that a replica imports by default. */
    private static final int MAX_BACKLOG_TO_PUSH = 8;

    /** Less than the silence after which a publisher asks another feed too. */
    private static final Duration WAIT_FOR_ROOM = Duration.ofMillis(400);

    /** @param settled what became of it, if it has settled; the log then has nothing to decide */
    private record Prepared(EncodedBlock encoded, Receipt.@Nullable Status settled) {
        BlockInfo info() {
            return encoded.info();
        }
    }

    private final Registrar registrar;
    private final OldBlocks oldBlocks;
    private final Spool spool;
    private final Relay relay;

    Intake(Registrar registrar, OldBlocks oldBlocks, Spool spool, Relay relay) {
        this.registrar = registrar;
        this.oldBlocks = oldBlocks;
        this.spool = spool;
        this.relay = relay;
    }

    /**
     * Stages all but the last of a line of blocks, and places that one as asked. Returns its receipt, or throws the
     * {@link ApiException} to answer with.
     */
    Receipt accept(List<Block> line, Placement placement) throws IOException, InterruptedException {
        Chain chain = registrar.awaitChain();
        boolean attached = hangsFromTree(line.getFirst(), chain);
        List<Prepared> blocks = InParallel.map(line, block -> prepare(block, attached, chain));
        List<FromFeed.Register> posts = new ArrayList<>();
        for (Prepared block : blocks) {
            if (block.settled() == null) {
                boolean last = block.info().hash().equals(line.getLast().hash());
                posts.add(new FromFeed.Register(block.info(), last ? placement : placement.forAncestors()));
            }
        }
        List<Verdict> verdicts = storeAndRegister(blocks, posts);
        Chain after = registrar.lastKnown();
        for (int i = 0; i < posts.size(); i++) {
            if (!accepts(verdicts.get(i))) {
                spool.sweep(after);
                throw PostRefusals.of(verdicts.get(i), posts.get(i).block(), after);
            }
        }
        Prepared last = blocks.getLast();
        Receipt.Status open =
                after.findStaged(last.info().hash()) == null ? Receipt.Status.ACCEPTED : Receipt.Status.STAGED;
        return new Receipt(last.info().height(), last.info().hash(), last.settled() == null ? open : last.settled());
    }

    /** A known block gets the file that it was registered with, in whichever format that was. */
    private Prepared prepare(Block block, boolean attached, Chain chain) throws InterruptedException {
        BlockInfo known = chain.known(block.hash());
        if (known != null) {
            boolean settled = chain.find(block.hash()) == null && chain.findStaged(block.hash()) == null;
            return new Prepared(matching(block, known, chain), settled ? ChainViews.fate(block.hash(), chain) : null);
        } else if (chain.settledCount() == chain.recentSettled().size()) {
            return new Prepared(EncodedBlock.of(block), null);
        } else if (!attached && block.height() - 1 <= ChainViews.finalHeight(chain)) {
            OldBlocks.Stored old = oldBlocks.find(block.hash()).orElse(null);
            if (old != null) {
                Receipt.Status fate =
                        Boolean.TRUE.equals(old.abandoned()) ? Receipt.Status.ABANDONED : Receipt.Status.TIP;
                return new Prepared(matching(block, old.info(), chain), fate);
            }
        }
        CompletableFuture<List<Hash>> earlierUses = oldBlocks.earlierUses(block.hash());
        EncodedBlock encoded = EncodedBlock.of(block);
        List<Hash> digests = earlierUses.join();
        if (!digests.isEmpty() && !digests.contains(encoded.info().digest())) {
            throw PostRefusals.of(Verdict.CONFLICTING_BLOCK, encoded.info(), chain);
        }
        return new Prepared(encoded, null);
    }

    private static EncodedBlock matching(Block block, BlockInfo known, Chain chain) {
        return EncodedBlock.matching(block, known)
                .orElseThrow(() -> PostRefusals.of(Verdict.CONFLICTING_BLOCK, known, chain));
    }

    /** No settled block does. */
    private static boolean hangsFromTree(Block block, Chain chain) {
        Chain.Root root = chain.root();
        return chain.find(block.parent()) != null
                || chain.findStaged(block.parent()) != null
                || (root != null && root.hash().equals(block.parent()));
    }

    /** Settled blocks are stored and offered too, since every replica and the archive may have lost them. */
    private List<Verdict> storeAndRegister(List<Prepared> blocks, List<FromFeed.Register> posts)
            throws InterruptedException {
        List<BlockInfo> refused = new ArrayList<>();
        blocks.forEach(block -> spool.retain(block.info()));
        try {
            storeAndOffer(blocks.stream().map(Prepared::encoded).toList());
            List<Verdict> verdicts = register(posts);
            for (int i = 0; i < posts.size(); i++) {
                if (!accepts(verdicts.get(i))) {
                    refused.add(posts.get(i).block());
                }
            }
            return verdicts;
        } finally {
            blocks.forEach(block -> spool.release(block.info(), !refused.contains(block.info())));
        }
    }

    /** A publisher that is catching up is held until the tip makes room. That is sooner than it would post again. */
    private List<Verdict> register(List<FromFeed.Register> posts) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + WAIT_FOR_ROOM.toNanos();
        List<Verdict> verdicts = new ArrayList<>();
        while (true) {
            long epoch = registrar.lastKnown().epoch();
            verdicts.addAll(registrar.register(posts.subList(verdicts.size(), posts.size())));
            int refused = verdicts.indexOf(Verdict.TOO_FAR_AHEAD);
            Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
            if (refused < 0 || registrar.await(left, chain -> chain.epoch() > epoch ? chain : null) == null) {
                return verdicts;
            }
            verdicts.subList(refused, verdicts.size()).clear();
        }
    }

    private void storeAndOffer(List<EncodedBlock> blocks) throws InterruptedException {
        try {
            spool.put(blocks, this::spread);
        } catch (IOException e) {
            LOG.error("cannot store block {}: {}", blocks.getFirst().info(), e.toString());
            throw new ApiException(503, "feed_disk", "the feed cannot write to its disk (" + e + "); retry");
        }
    }

    /**
     * A new block is pushed while it is synced and registered, so it may be one that is then refused. When the fleet is
     * far behind, replicas would have to drop it, and it waits until they ask.
     */
    private void spread(EncodedBlock block, Path file) throws IOException {
        Chain chain = registrar.lastKnown();
        BlockInfo info = block.info();
        boolean isNew = chain.known(info.hash()) == null && info.height() > ChainViews.finalHeight(chain);
        if (isNew && chain.successors().size() < MAX_BACKLOG_TO_PUSH) {
            relay.push(
                    info,
                    block.chunks(),
                    file,
                    RepeatedPayments.deltas(block, chain, rival -> spool.has(rival) ? spool.path(rival) : null));
        } else {
            relay.seed(info, block.chunks(), file);
        }
    }

    private static boolean accepts(Verdict verdict) {
        return verdict == Verdict.REGISTERED || verdict == Verdict.KNOWN;
    }
}
