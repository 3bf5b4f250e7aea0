package tipfleet.serving.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.query.AccountSet;
import tipfleet.serving.query.BlockId.Tag;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.ChainView;
import tipfleet.serving.query.Lookup;
import tipfleet.serving.query.PaymentSearch;
import tipfleet.serving.query.PaymentsRead;

/**
 * One {@link Turn} of the server-sent stream: the events that bring a client from its position to the tip.
 *
 * <p>Each turn is admitted like a query, so a query that starts after an event is never older, on any replica (P2). A
 * client that reads slowly is given no turn meanwhile, so nothing queues for it. A turn of streams that watch accounts gives a
 * {@link WatchAnswer}.
 */
public final class EventStream {
    /** So that a turn stays a cheap query, however far behind the client is. */
    static final int MOST_BLOCKS_A_TURN = 128;

    private static final String CONFIRMED = ": confirmed\n\n";
    private static final ByteBuffer CONFIRMED_BYTES =
            new JsonOut().raw(CONFIRMED).finish();
    private static final long NO_MARK = -1;
    private static final String NEXT_INDEX = "@";

    /** What the client has been told about the ledger as a whole. */
    private enum Told {
        NOTHING,
        FOLLOWING,
        LOST
    }

    /**
     * What has been sent, with the heights of the marks.
     *
     * @param searched how far down the client's branch earlier turns have looked for the chain
     * @param nextIndex if above 0, the payments of the locator's last block have been sent only below this transaction
     */
    private record Position(
            Told told,
            long safe,
            long finalized,
            @Nullable BlockLocator locator,
            @Nullable BlockName searched,
            int nextIndex) {
        static Position parse(String text) {
            String[] halves = text.split(NEXT_INDEX, -1);
            String[] words = halves[0].split(" ", -1);
            return new Position(
                    Told.valueOf(words[0]),
                    Long.parseLong(words[1]),
                    Long.parseLong(words[2]),
                    BlockLocator.parse(words[3]),
                    words.length > 4 ? BlockName.parse(words[4]) : null,
                    halves.length > 1 ? Integer.parseInt(halves[1]) : 0);
        }

        Position searchedTo(BlockName block) {
            return new Position(told, safe, finalized, locator, block, 0);
        }

        Position sentTo(PaymentsRead.Part part) {
            return new Position(told, safe, finalized, locator, null, part.endsBlock() ? 0 : part.endIndex());
        }

        @Override
        public String toString() {
            return told + " " + safe + " " + finalized + " " + Objects.toString(locator, "")
                    + (searched == null ? "" : " " + searched)
                    + (nextIndex == 0 ? "" : NEXT_INDEX + nextIndex);
        }
    }

    private final JsonOut out = new JsonOut();
    private final Admitted at;
    private final BlockHeader tip;
    private final Bodies bodies;

    private EventStream(Admitted at, Bodies bodies) {
        this.at = at;
        this.tip = at.snapshot().header();
        this.bodies = bodies;
    }

    public static String firstPosition(Route.Stream route) {
        BlockName after = route.after();
        BlockLocator locator = after == null ? null : new BlockLocator(List.of(after));
        return new Position(Told.NOTHING, NO_MARK, NO_MARK, locator, null, 0).toString();
    }

    /** The ledger is lost when it has left the tip's chain by a fork that the fleet cannot follow. */
    public static Answer turn(Route.Stream route, String position, Admitted at, boolean ledgerLost, Bodies bodies) {
        return new Answer(Status.OK, new EventStream(at, bodies).turn(route, Position.parse(position), ledgerLost));
    }

    /** Whether a turn's bytes at most say that the stream is alive. */
    public static boolean saysNothingNew(ByteBuffer bytes) {
        return !bytes.hasRemaining() || bytes.equals(CONFIRMED_BYTES);
    }

    /** The last event: silence must not pass for a quiet ledger (P3). */
    public static ByteBuffer end(Refused refused, Bodies bodies) {
        return new JsonOut()
                .raw("retry: 1000\nevent: unavailable\ndata: ")
                .raw(bodies.refusal(refused))
                .raw("\n\n")
                .finish();
    }

    private ByteBuffer turn(Route.Stream route, Position from, boolean ledgerLost) {
        AccountSet accounts = route.accounts();
        if (accounts != null && from.nextIndex() > 0) {
            return accounts.equals(AccountSet.NONE) ? WatchAnswer.Gap.of(1) : restOfBlock(accounts, from);
        }
        BlockLocator.Fork fork = fork(from);
        if (fork != null
                && fork.undoesFinalized(Objects.requireNonNull(from.locator()).last(), at)) {
            // A client that went on would credit again what the new branch repeats, so the stream stays where it is.
            lost(BlockLocator.FINALIZED_UNDONE);
            return Turn.end(out, from.toString(), false).finish();
        } else if (fork != null && fork.goesOn()) {
            Position next = from.searchedTo(fork.abandoned().getLast());
            return Turn.end(out.raw(": searching\n\n"), next.toString(), true).finish();
        }
        if (from.told() == Told.LOST && !ledgerLost) {
            event("following", null, bodies.header(tip, tip));
        }
        BlockName known = undoFork(from, fork);
        PaymentsRead.Part reached = null;
        BlockName last;
        if (accounts == null) {
            last = route.everyBlock() ? blocksAfter(known, fork) : tipAfter(from.told() == Told.NOTHING ? null : known);
        } else {
            // After a fork with no known ancestor, any block may be new to the watcher.
            long below = known != null
                    ? known.height()
                    : (fork != null ? at.snapshot().firstHeight() : tip.height()) - 1;
            if (below < tip.height() && accounts.equals(AccountSet.NONE)) {
                return WatchAnswer.Gap.of(tip.height() - below);
            }
            reached = below < tip.height() ? paymentsAbove(below, accounts, from.locator() == null) : null;
            last = BlockName.of(reached == null ? tip : reached.block());
        }
        boolean midBlock = reached != null && !reached.endsBlock();
        boolean behind = midBlock || last.height() < tip.height();
        // A mark must never run ahead of the blocks that the client has. Nor may it have deposits credited on a dead
        // branch.
        boolean holdsMarks = behind || ledgerLost;
        long safe = holdsMarks ? kept(from.safe(), known) : mark(Tag.SAFE, kept(from.safe(), known));
        long finalized =
                holdsMarks ? kept(from.finalized(), known) : mark(Tag.FINALIZED, kept(from.finalized(), known));
        if (ledgerLost && !midBlock) {
            lost("the ledger has left this chain by a fork too deep to follow; do not rely on its newest blocks");
        } else if (out.length() == 0 && !midBlock) {
            out.raw(CONFIRMED);
        }
        BlockLocator locator = from.locator();
        boolean moved = locator == null
                || from.told() == Told.NOTHING
                || !locator.last().equals(last);
        Position next = new Position(
                ledgerLost ? Told.LOST : Told.FOLLOWING,
                safe,
                finalized,
                moved ? BlockLocator.at(last, at) : locator,
                null,
                midBlock ? Objects.requireNonNull(reached).endIndex() : 0);
        return Turn.end(out, next.toString(), behind).finish();
    }

    /** Sends the payments of some blocks above that height, and returns the part that the search ended with. */
    private PaymentsRead.Part paymentsAbove(long height, AccountSet accounts, boolean lacksId) {
        List<PaymentsRead.Part> parts = new PaymentSearch(at.newView(), accounts).above(height, TurnTime::isUp);
        parts.forEach(part -> WatchAnswer.write(part, tip, out));
        PaymentsRead.Part last = parts.getLast();
        if (last.endsBlock() && lacksId) {
            // A client that reconnects with no id starts at a later tip, and some libraries keep only an event's id.
            event("searched", BlockName.of(last.block()), bodies.header(tip, last.block()));
        } else {
            idIfWhole(last);
        }
        return last;
    }

    /** Tells watchers that had no item in the block how far the search has come. */
    private void idIfWhole(PaymentsRead.Part part) {
        if (part.endsBlock()) {
            out.raw(": searched\nid: " + BlockName.of(part.block()) + "\n\n");
        }
    }

    /** An event that has begun is finished before all else, even if a fork has taken its block. The next turn tells of that. */
    private ByteBuffer restOfBlock(AccountSet accounts, Position from) {
        ChainView chain = at.newView();
        BlockHeader block = chain.stored(Objects.requireNonNull(from.locator()).last());
        PaymentsRead.Part part = new PaymentSearch(chain, accounts).inBlock(block, from.nextIndex());
        WatchAnswer.write(part, tip, out);
        idIfWhole(part);
        return Turn.end(out, from.sentTo(part).toString(), true).finish();
    }

    private void lost(String message) {
        event("lost", null, bodies.absence(tip, "ledger_lost", message, null));
    }

    /** While the block that the search has reached is off the chain, so are all that descend from it. */
    private BlockLocator.@Nullable Fork fork(Position from) {
        BlockLocator.Fork rest = from.searched() == null ? null : new BlockLocator(List.of(from.searched())).fork(at);
        return rest != null || from.locator() == null ? rest : from.locator().fork(at);
    }

    /** Tells of a fork, if there was one. Returns the newest block of the tip's chain that the client is known to have. */
    private @Nullable BlockName undoFork(Position from, BlockLocator.@Nullable Fork fork) {
        BlockLocator locator = from.locator();
        if (locator == null) {
            return null;
        }
        if (fork == null) {
            return locator.last();
        }
        if (from.told() == Told.NOTHING && fork.isAhead(at)) {
            // The client has its block from the ledger, and is ahead of the fleet.
            throw new RefusalException(Refusals.AHEAD_OF_TIP);
        }
        event(
                "fork",
                fork.parent(),
                bodies.fork(tip, locator.last(), fork.parent(), fork.parent() == null && !fork.replacesAll(at)));
        return fork.parent();
    }

    private BlockName tipAfter(@Nullable BlockName known) {
        BlockName name = BlockName.of(tip);
        if (!name.equals(known)) {
            event("tip", name, bodies.header(tip, tip));
        }
        return name;
    }

    /** Sends the blocks above that one, or just the tip if there is none to go on from. Returns the last. */
    private BlockName blocksAfter(@Nullable BlockName known, BlockLocator.@Nullable Fork fork) {
        long below = known != null ? known.height() : fork != null && fork.replacesAll(at) ? -1 : tip.height() - 1;
        BlockName last = known;
        for (BlockHeader block : at.newView().headersAbove(below, MOST_BLOCKS_A_TURN)) {
            last = BlockName.of(block);
            event("block", last, bodies.header(tip, block));
        }
        return Objects.requireNonNull(last);
    }

    /** A mark above the client's newest block went with a fork, and another block may have it at the same height. */
    private static long kept(long markHeight, @Nullable BlockName newest) {
        return newest != null && markHeight <= newest.height() ? markHeight : NO_MARK;
    }

    /** Sends the mark if it has moved, and returns the height that the client then knows for it. */
    private long mark(Tag mark, long known) {
        ChainView chain = at.newView();
        if (chain.height(mark).equals(Lookup.of(known))
                || !(chain.block(mark) instanceof Lookup.Found<BlockHeader>(var block))) {
            return known;
        }
        event(mark.name().toLowerCase(Locale.ROOT), null, bodies.header(tip, block));
        return block.height();
    }

    private void event(String name, @Nullable BlockName id, ByteBuffer data) {
        out.raw("event: ").raw(name).raw(id == null ? "" : "\nid: " + id);
        out.raw("\ndata: ").raw(data).raw("\n\n");
    }
}
