package tipfleet.storage.search;

import java.util.List;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.run.Head;

/** What a {@link Need} is met with. */
public sealed interface Supply {
    /** The result of a search. Only findings that are complete prove that there is nothing more. */
    record Entries(Findings findings, Extras extras) implements Supply {}

    /** What a base has for a search. */
    record BaseHead(Head head, Extras extras) implements Supply {}

    /** The owners' findings, and what the base below them has for {@link Need.AtOwners#ahead}. */
    record WithHead(Entries entries, BaseHead ahead) implements Supply {}

    /** Bytes that the replica has yet to check. */
    record Content(Bytes bytes) implements Supply {}

    /** Why a need was not met. None of these means that the ledger lacks anything. */
    enum Failure implements Supply {
        /** The archive or the owners were away, busy or too slow. */
        UNAVAILABLE,
        /** The archive answered that it has no such part or block. The replica may know only of runs that have been replaced. */
        MISSING,
        /** The part failed its checks, or the archive answered the read with an error. The replica has the object examined. */
        SUSPECT,
        /** A gateway cannot read the archive, or finds the object missing or damaged there. The replica meets it by itself. */
        DECLINED
    }

    /**
     * What a {@link Need.Sequel} has brought.
     *
     * @param headers the records of final blocks
     */
    record Extras(List<Settled> headers, List<Span> spans) {
        public static final Extras NONE = new Extras(List.of(), List.of());
    }

    /** Unchecked bytes from that position in the file of a block, which is among the headers beside them. */
    record Span(BlockInfo block, long position, Bytes bytes) {}
}
