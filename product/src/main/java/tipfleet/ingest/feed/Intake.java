package tipfleet.ingest.feed;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.feed.PostReader.Posted;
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

/** Takes posted blocks into the fleet: stores them, offers them and registers them. */
final class Intake {
    private static final Logger LOG = LoggerFactory.getLogger(Intake.class);

    /** Less than the silence after which a publisher asks another feed too. */
    private static final Duration WAIT_FOR_ROOM = Duration.ofMillis(400);

    /** @param settled what became of it, if it has settled; the log then has nothing to decide */
    private record Prepared(EncodedBlock encoded, boolean pushed, Receipt.@Nullable Status settled) {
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
    Receipt accept(List<Posted> line, Placement placement) throws IOException, InterruptedException {
        Chain chain = registrar.awaitChain();
        boolean attached = hangsFromTree(line.getFirst().block(), chain);
        List<Prepared> blocks = InParallel.map(line, block -> prepare(block, attached, chain));
        List<FromFeed.Register> posts = new ArrayList<>();
        for (Prepared block : blocks) {
            if (block.settled() == null) {
                boolean last = block.info().hash().equals(line.getLast().block().hash());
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
    private Prepared prepare(Posted posted, boolean attached, Chain chain) throws InterruptedException {
        Block block = posted.block();
        BlockInfo known = chain.known(block.hash());
        if (known != null) {
            boolean settled = chain.find(block.hash()) == null && chain.findStaged(block.hash()) == null;
            return matching(posted, known, chain, settled ? ChainViews.fate(block.hash(), chain) : null);
        } else if (chain.settledCount() == chain.recentSettled().size()) {
            return new Prepared(posted.file(), posted.pushed(), null);
        } else if (!attached && block.height() - 1 <= ChainViews.finalHeight(chain)) {
            OldBlocks.Stored old = oldBlocks.find(block.hash()).orElse(null);
            if (old != null) {
                Receipt.Status fate =
                        Boolean.TRUE.equals(old.abandoned()) ? Receipt.Status.ABANDONED : Receipt.Status.TIP;
                return matching(posted, old.info(), chain, fate);
            }
        }
        EncodedBlock encoded = posted.file();
        List<Hash> digests = posted.earlierUses().join();
        if (!digests.isEmpty() && !digests.contains(encoded.info().digest())) {
            throw PostRefusals.of(Verdict.CONFLICTING_BLOCK, encoded.info(), chain);
        }
        return new Prepared(encoded, posted.pushed(), null);
    }

    private static Prepared matching(Posted posted, BlockInfo known, Chain chain, Receipt.@Nullable Status settled) {
        EncodedBlock file = posted.file()
                .orInFormatOf(known, posted.block())
                .orElseThrow(() -> PostRefusals.of(Verdict.CONFLICTING_BLOCK, known, chain));
        return new Prepared(file, false, settled);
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
            storeAndOffer(blocks);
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

    private void storeAndOffer(List<Prepared> blocks) throws InterruptedException {
        List<EncodedBlock> files = blocks.stream().map(Prepared::encoded).toList();
        try {
            spool.put(files, (file, path) -> {
                if (blocks.get(files.indexOf(file)).pushed()) {
                    relay.announce(file.info(), file.chunks(), path);
                } else {
                    relay.seed(file.info(), file.chunks(), path);
                }
            });
        } catch (IOException e) {
            LOG.error("cannot store block {}: {}", blocks.getFirst().info(), e.toString());
            throw new ApiException(503, "feed_disk", "the feed cannot write to its disk (" + e + "); retry");
        }
    }

    private static boolean accepts(Verdict verdict) {
        return verdict == Verdict.REGISTERED || verdict == Verdict.KNOWN;
    }
}
