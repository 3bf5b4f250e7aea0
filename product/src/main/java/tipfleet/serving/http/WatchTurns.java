package tipfleet.serving.http;

import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.EventStream;
import tipfleet.serving.api.JsonOut;
import tipfleet.serving.api.Route;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.api.WatchAnswer;
import tipfleet.serving.query.AccountSet;

/**
 * Gives streams that watch accounts their turns. Those at one position make one call with all of their accounts, and each gets its own
 * items of the answer. A watcher moves on only by an answer that was asked with its accounts, so it cannot miss a block. The event loop
 * owns it.
 */
final class WatchTurns implements SharedTurns.Sharing {
    /** A megabyte. With more, the call asks for every payment, which costs a replica no more than looking them all up. */
    private static final int MOST_LISTED = 50_000;

    /** With whom a watcher shares its turns. */
    private enum Lane {
        /** Until it has reached the tip, since its histories are its own. */
        ALONE,
        LIGHT,
        /** It had a large share of the last block. The others need not wait for that to be read. */
        HEAVY
    }

    /**
     * A watcher's position.
     *
     * @param midEvent whether its last turn ended inside an event
     * @param shared what a replica is told
     */
    private record Place(Lane lane, boolean midEvent, String shared) {
        private static final String MID_EVENT = "+";

        static Place parse(String text) {
            int space = text.indexOf(' ');
            return new Place(
                    Lane.valueOf(text.substring(1, space)), text.startsWith(MID_EVENT), text.substring(space + 1));
        }

        @Override
        public String toString() {
            return (midEvent ? MID_EVENT : "=") + lane + " " + shared;
        }
    }

    private final Backend backend;
    private final SharedTurns turns;

    WatchTurns(Backend backend, EventLoop loop) {
        this.backend = backend;
        turns = new SharedTurns(this, loop);
    }

    static String firstPosition(Route.Stream route) {
        return new Place(Lane.ALONE, false, EventStream.firstPosition(route)).toString();
    }

    /** Whether a stream at that position has been sent only a part of an event. */
    static boolean isMidEvent(String position) {
        return position.startsWith(Place.MID_EVENT);
    }

    void answer(Call call, Recipient recipient) {
        Place place = Place.parse(call.position());
        turns.answer(place.lane() == Lane.ALONE ? accountsOf(call) : place.lane(), place.shared(), call, recipient);
    }

    /** Most turns only confirm the tip. So a crowd first asks with no accounts, and sends them only if there is a block to search. */
    @Override
    public void ask(Call payer, List<Call> calls, Recipient recipient) {
        String position = Place.parse(payer.position()).shared();
        AccountSet few = union(calls, AccountSet.MOST_WATCHED);
        if (!few.isEvery()) {
            backend.answer(payer.watching(few, position), recipient);
            return;
        }
        backend.answer(payer.watching(AccountSet.NONE, position), new Recipient() {
            @Override
            public boolean isWaiting() {
                return recipient.isWaiting();
            }

            @Override
            public void answered(@Nullable TipName tip, Answer answer) {
                if (WatchAnswer.Gap.NEAR.is(answer)) {
                    backend.answer(payer.watching(union(calls, MOST_LISTED), position), recipient);
                } else {
                    recipient.answered(tip, answer);
                }
            }

            @Override
            public void refused(Refused refused) {
                recipient.refused(refused);
            }
        });
    }

    @Override
    public Function<Call, Answer> divide(Answer answer) {
        if (WatchAnswer.Gap.FAR.is(answer)) {
            return call -> {
                Place place = Place.parse(call.position());
                return turn(new JsonOut(), new Place(Lane.ALONE, place.midEvent(), place.shared()), true);
            };
        }
        WatchAnswer all = new WatchAnswer(answer);
        return call -> {
            Place place = Place.parse(call.position());
            WatchAnswer.Share share = all.shareOf(accountsOf(call), place.midEvent());
            Lane lane = nextLane(place, all, share.bytes().length());
            return turn(share.bytes(), new Place(lane, share.midEvent(), all.position), all.behind);
        };
    }

    private static Lane nextLane(Place place, WatchAnswer all, int shareBytes) {
        if (place.lane() == Lane.ALONE && all.behind) {
            return Lane.ALONE;
        }
        boolean stillHeavy = place.lane() == Lane.HEAVY && (place.midEvent() || !all.endsBlock());
        return stillHeavy || shareBytes > Recipient.PIECE_BYTES ? Lane.HEAVY : Lane.LIGHT;
    }

    private static Answer turn(JsonOut bytes, Place next, boolean behind) {
        return new Answer(Status.OK, Turn.end(bytes, next.toString(), behind).finish());
    }

    /** Every account, if the calls watch more than so many. */
    private static AccountSet union(List<Call> calls, int most) {
        Set<Address> all = new HashSet<>();
        for (Call call : calls) {
            all.addAll(accountsOf(call).listed());
            if (all.size() > most) {
                return AccountSet.EVERY;
            }
        }
        return AccountSet.of(all);
    }

    private static AccountSet accountsOf(Call call) {
        return Objects.requireNonNull(((Route.Stream) call.route()).accounts());
    }
}
