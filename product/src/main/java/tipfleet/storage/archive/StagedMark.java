package tipfleet.storage.archive;

import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Finality;

/**
 * How a block of a deep branch was posted. The archive keeps it, since any feed may take the branch's next block.
 *
 * @param awaitsHead whether its post had {@code head=false} alone, so that a plain post of it or its child ends the branch
 * @param unconfirmed whether it was posted only as the branch's end. That gets no 202 by itself, so a later post decides anew
 */
public record StagedMark(
        @Nullable Long safe, @Nullable Long finalized, long stateFrom, boolean awaitsHead, boolean unconfirmed) {
    public static final StagedMark PLAIN = of(Finality.NONE, false, false);

    public static StagedMark of(Finality given, boolean awaitsHead, boolean unconfirmed) {
        return new StagedMark(given.safe(), given.finalized(), given.stateFrom(), awaitsHead, unconfirmed);
    }

    public Finality finality() {
        return new Finality(safe, finalized, stateFrom);
    }
}
