package tipfleet.serving.answer;

import tipfleet.protocol.poll.TipId;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.query.BlockName;

/**
 * The tip that an answer comes from, as its headers name it.
 *
 * @param issuer the {@link TipId#issuer} of the poll that proved it
 */
public record TipName(long epoch, BlockName block, long issuer) {
    public TipName(long epoch, BlockName block) {
        this(epoch, block, TipId.NO_ISSUER);
    }

    public static TipName of(Admitted at) {
        return new TipName(at.tip().epoch(), BlockName.of(at.tip().block().header()), at.issuer());
    }

    public static TipName of(TipId tip) {
        return new TipName(tip.epoch(), new BlockName(tip.height(), tip.hash()), tip.issuer());
    }
}
