package tipfleet.ingest.feed;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.Receipt.Status;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Dropped;
import tipfleet.protocol.chain.Registered;
import tipfleet.runtime.net.ApiException;

/**
 * Says what became of a block. "Tip" and "abandoned" each need an entry that says so, in a chain whose tip has been
 * served or in a replica's settled log. That the chain lacks a block proves nothing: it forgets final blocks too.
 */
final class Fates {
    /** @param status null if the chain has no entry for the block */
    private record Reading(Chain chain, @Nullable Status status) {}

    /** A chosen tip is served within this time, as a rule. It is less than the silence after which a publisher asks another feed. */
    private static final Duration NEXT_START = Duration.ofMillis(400);

    private final Registrar registrar;
    private final OldBlocks oldBlocks;

    Fates(Registrar registrar, OldBlocks oldBlocks) {
        this.registrar = registrar;
        this.oldBlocks = oldBlocks;
    }

    /** The status of a block that has just been accepted. One that the tip may still come to is not waited for. */
    Status now(BlockInfo block, boolean repeat) throws InterruptedException {
        Chain chain = registrar.lastKnown();
        if (chain.findStaged(block.hash()) != null) {
            return Status.STAGED;
        }
        if (chain.find(block.hash()) == null) {
            return await(block, Registrar.PATIENCE);
        }
        Reading reading = repeat && read(block, chain) != null
                ? registrar.awaitServed(NEXT_START, seen -> read(block, seen))
                : null;
        return reading == null || reading.status() == null ? Status.ACCEPTED : reading.status();
    }

    /** Returns {@code TIP} or {@code ABANDONED}, or throws the 503 to answer with. */
    Status await(BlockInfo block, Duration timeout) throws InterruptedException {
        Reading reading = registrar.awaitServed(timeout, chain -> read(block, chain));
        if (reading == null) {
            throw notReached(
                    "the block is registered, but the tip has not reached it in %d s; post it again to wait longer"
                            .formatted(timeout.toSeconds()));
        } else if (reading.status() != null) {
            return reading.status();
        }
        Optional<OldBlocks.Stored> old =
                oldBlocks.lookUp(block.hash(), reading.chain()).await();
        return old.filter(entry -> entry.info().equals(block))
                .map(OldBlocks.Stored::fate)
                .orElseThrow(() -> notReached("the fleet has forgotten the block without serving it; post it again"));
    }

    /** Null while the tip may still come to the block. */
    private static @Nullable Reading read(BlockInfo block, Chain chain) {
        BlockInfo known = chain.known(block.hash());
        Registered entry = chain.find(block.hash());
        if (chain.rewind() != null) {
            return null;
        } else if (!block.equals(known)) {
            Dropped dropped = chain.findDropped(block.hash());
            return new Reading(chain, dropped != null && dropped.is(block) ? Status.ABANDONED : null);
        } else if (entry == null) {
            return chain.recentSettled().reversed().stream()
                    .filter(settled -> settled.block().equals(block))
                    .findFirst()
                    .map(settled -> new Reading(chain, settled.abandoned() ? Status.ABANDONED : Status.TIP))
                    .orElse(null);
        } else if (chain.tipBranch().contains(entry)) {
            return new Reading(chain, Status.TIP);
        }
        // A return to its branch has made it wanted again, even though the tip is newer.
        boolean passedOver = (chain.tipOrder() > entry.order() || chain.tipOrder() == chain.headOrder())
                && !chain.headBranch().contains(entry);
        return passedOver ? new Reading(chain, Status.ABANDONED) : null;
    }

    private static ApiException notReached(String message) {
        return new ApiException(503, "tip_not_reached", message);
    }
}
