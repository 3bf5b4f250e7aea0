package tipfleet.coordinator.node;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.chain.RewindRules;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedLog;

/** Tells an operator at once of a {@link RewindPermit} that no branch could use. Safe for any thread. */
final class PermitCheck {
    private final ObjectStore archive;

    PermitCheck(ObjectStore archive) {
        this.archive = archive;
    }

    /** Throws the {@link ApiException} to answer with. A repeat for the rewind that is under way passes. */
    void require(RewindPermit permit, Chain chain) {
        Rewind running = chain.rewind();
        if (chain.level() < FeatureLevel.ONE) {
            throw new ApiException(
                    409, "upgrade_unfinished", "the fleet cannot rewind until every node runs release 0.7.0");
        } else if (running != null && !running.base().hash().equals(permit.to())) {
            throw new ApiException(503, "rewinding", "the fleet is rewinding to block " + running.base());
        } else if (running != null) {
            return;
        }
        BlockInfo base = belowTip(permit.to(), chain);
        if (base == null) {
            throw new ApiException(
                    404,
                    "unknown_block",
                    permit.to() + " is no ancestor of the tip, or was imported below the fleet's first block");
        }
        Long finalized = RewindRules.passedFinalized(chain, base);
        if (finalized != null && !permit.pastFinalized()) {
            throw new ApiException(
                    409,
                    "past_finalized",
                    "block %s is below the finalized height, %d, so deposits may have been credited above it; --past-finalized rewinds all the same"
                            .formatted(base, finalized));
        }
    }

    private @Nullable BlockInfo belowTip(Hash hash, Chain chain) {
        Registered spent = chain.find(hash);
        if (spent != null) {
            return chain.tipBranch().stream()
                            .anyMatch(entry -> entry.block().parent().equals(hash))
                    ? spent.block()
                    : null;
        }
        try {
            Settled entry = new ArchivedLog(archive, chain).find(hash);
            return entry == null || entry.abandoned() || entry.sequence() < 0 ? null : entry.block();
        } catch (IOException e) {
            throw new ApiException(503, "archive_away", "a rewind needs the archive: " + e.getMessage());
        }
    }
}
