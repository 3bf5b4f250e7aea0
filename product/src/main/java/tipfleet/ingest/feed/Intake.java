package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Placement;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.Verdict;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.relay.Relay;

/** Takes an encoded block into the fleet: checks it against history, stores it, offers it and registers it. */
final class Intake {
    private static final Logger LOG = LoggerFactory.getLogger(Intake.class);

    private final Registrar registrar;
    private final MemoryFile memory;
    private final History history;
    private final Spool spool;
    private final Relay relay;

    Intake(Registrar registrar, MemoryFile memory, History history, Spool spool, Relay relay) {
        this.registrar = registrar;
        this.memory = memory;
        this.history = history;
        this.spool = spool;
        this.relay = relay;
    }

    /** Returns {@code TIP} for a block that was settled before, or throws the {@link ApiException} to answer with. */
    Receipt.Status accept(EncodedBlock encoded, Placement placement) throws InterruptedException {
        BlockInfo block = encoded.info();
        if (isSettled(block, registrar.awaitChain())) {
            offerAgain(encoded);
            return Receipt.Status.TIP;
        }
        Verdict verdict = storeAndRegister(encoded, placement);
        if (!accepts(verdict)) {
            Chain chain = registrar.awaitChain();
            spool.sweep(chain);
            throw refusal(verdict, block, chain);
        }
        return registrar.awaitChain().findStaged(block.hash()) == null
                ? Receipt.Status.ACCEPTED
                : Receipt.Status.STAGED;
    }

    /** Also refuses a hash that names other content, however old. */
    private boolean isSettled(BlockInfo block, Chain chain) throws InterruptedException {
        BlockInfo remembered = chain.known(block.hash());
        boolean forgetsSome = chain.settledCount() > chain.recentSettled().size();
        Optional<BlockInfo> earlier = remembered == null && forgetsSome
                ? history.find(block.hash(), registrar.replicas())
                : Optional.ofNullable(remembered);
        if (earlier.isPresent() && !earlier.get().equals(block)) {
            throw refusal(Verdict.CONFLICTING_BLOCK, block, chain);
        }
        // A replica may still have a block that was never served and that the coordinator has dropped. That one hangs
        // from the tree, as no settled block does, and must be registered again.
        Chain.Root root = chain.root();
        boolean hangsFromTree = chain.find(block.parent()) != null
                || chain.findStaged(block.parent()) != null
                || chain.findStaged(block.hash()) != null
                || (root != null && root.hash().equals(block.parent()));
        return earlier.isPresent() && !hangsFromTree;
    }

    /** Every replica may have lost a settled block's file. Those that are asking for it get it now. */
    private void offerAgain(EncodedBlock encoded) {
        store(encoded);
        try {
            offer(encoded, () -> true);
        } finally {
            spool.release(encoded.info().digest(), false);
        }
    }

    private Verdict storeAndRegister(EncodedBlock encoded, Placement placement) throws InterruptedException {
        BlockInfo block = encoded.info();
        boolean had = spool.has(block.digest());
        store(encoded);
        boolean mayBeRegistered = true;
        try {
            // Replicas ask for the bytes the moment they hear of the block, so the offer comes first.
            if (!had) {
                offer(encoded, () -> memory.remembered(block.hash()).isPresent());
            }
            Verdict verdict = registrar.register(block, placement);
            mayBeRegistered = accepts(verdict);
            return verdict;
        } finally {
            spool.release(block.digest(), mayBeRegistered);
        }
    }

    private void store(EncodedBlock encoded) {
        try {
            spool.put(encoded);
        } catch (IOException e) {
            throw diskFailure(encoded.info(), e);
        }
    }

    private void offer(EncodedBlock encoded, BooleanSupplier released) {
        BlockInfo block = encoded.info();
        try {
            relay.seed(block, encoded.chunks(), spool.path(block.digest()), released);
        } catch (IOException e) {
            throw diskFailure(block, e);
        }
    }

    private static boolean accepts(Verdict verdict) {
        return verdict == Verdict.REGISTERED || verdict == Verdict.KNOWN;
    }

    private static ApiException diskFailure(BlockInfo block, IOException cause) {
        LOG.error("cannot store block {}: {}", block, cause.toString());
        return new ApiException(503, "feed_disk", "the feed cannot write to its disk (" + cause + "); retry");
    }

    private static ApiException refusal(Verdict verdict, BlockInfo block, Chain chain) {
        return switch (verdict) {
            case REGISTERED, KNOWN -> throw new IllegalArgumentException(verdict + " is no refusal");
            case WRONG_HEIGHT ->
                ApiException.badRequest(
                        "height: " + block.height() + " is not one above the height of the parent, " + block.parent());
            case UNKNOWN_PARENT ->
                new ApiException(
                        409, "unknown_parent", "the parent " + block.parent() + " is not known; publish it first");
            case CONFLICTING_BLOCK ->
                new ApiException(
                        409,
                        "conflicting_block",
                        "the hash " + block.hash() + " already names a block with other content");
            case FORK_TOO_DEEP ->
                new ApiException(
                        409,
                        "fork_too_deep",
                        "block %s does not descend from the blocks that are final, up to height %d"
                                .formatted(block, ChainViews.finalHeight(chain)));
            case WRONG_MARKS ->
                ApiException.badRequest(
                        "safe, finalized: neither may be above the block, nor finalized above safe; a mark that is left out is the parent's");
            case HEAD_MOVED ->
                new ApiException(
                        409,
                        "head_moved",
                        "the head is not the block that after names; read /v1/ledger, and decide again");
            case TOO_MANY_STAGED ->
                new ApiException(
                        409,
                        "too_many_staged",
                        "block %s would make a run of more than %d staged blocks, or one too large for the replicas' disks; post it as the head"
                                .formatted(block, PostRules.MAX_STAGED_RUN));
            case TOO_FAR_AHEAD ->
                new ApiException(
                        429,
                        "too_far_ahead",
                        "block " + block + " is too far ahead of the tip; retry once the tip moves");
        };
    }
}
