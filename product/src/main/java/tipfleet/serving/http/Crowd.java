package tipfleet.serving.http;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.Status;
import tipfleet.serving.api.Turn;
import tipfleet.serving.api.WatchAnswer;
import tipfleet.serving.http.Watch.Lane;
import tipfleet.serving.http.Watch.Place;
import tipfleet.serving.http.Watch.Request;
import tipfleet.serving.query.AccountSet;

/**
 * Watchers that stand at one place, and move on together, one call at a time. Those that an answer names are woken for their items. The rest
 * are sent nothing until their next confirmation, which brings them the {@link News}. So a tip costs a write only for each match.
 *
 * <p>No member can miss a block, by two rules. The crowd passes a block only by a call that named all of its members' accounts. And a member
 * that cannot take its items at once leaves, and stays at the place before them. The event loop owns it.
 */
final class Crowd implements Recipient {
    /** The position of a turn that ends inside an event. That of any other is empty, since the crowd keeps what a replica needs. */
    static final String MID_EVENT = "+";

    /** A megabyte. With more, the call asks for every payment, which costs a replica no more than looking them all up. */
    private static final int MOST_LISTED = 50_000;

    /** A call is made in the name of a member that waits, so a tip wakes this many, whatever it holds. */
    private static final int WOKEN_TO_ASK = 64;

    /** Each of these takes about 0.2 ms, after which the loop looks at its sockets. */
    private static final int ACCOUNTS_IN_A_ROW = 2048;

    private static final int WRITES_IN_A_ROW = 16;
    private static final int BYTES_IN_A_ROW = 256 << 10;

    /** What one move of the crowd has for every member: a fork, the id and the marks. Only members that have not heard it keep it alive. */
    static final class News {
        final String text;

        @Nullable
        News next;

        News(String text) {
            this.text = text;
        }
    }

    private final Crowds crowds;
    private final Set<Watch> members = new LinkedHashSet<>();
    private final Map<Watch, Request> waiting = new LinkedHashMap<>();
    private Place place;
    private News latest = new News("");
    private int accounts;

    /** Whether there may be blocks that no call has asked for. */
    private boolean due;

    private boolean busy;

    /** Only this cancels a call, since the members that remain must get its outcome. */
    private volatile boolean dissolved;

    Crowd(Crowds crowds, Place place) {
        this.crowds = crowds;
        this.place = place;
    }

    int size() {
        return members.size();
    }

    void add(Watch watch) {
        members.add(watch);
        accounts += watch.accounts.size();
        watch.crowd = this;
        watch.heard = latest;
    }

    /** Leaves the member at the crowd's place, and returns the turn that it was waiting for. */
    @Nullable
    Request remove(Watch watch) {
        members.remove(watch);
        accounts -= watch.accounts.size();
        watch.crowd = null;
        watch.place = place;
        watch.owed = watch.takeNews();
        watch.heard = new News("");
        if (members.isEmpty()) {
            dissolved = true;
            crowds.close(place, this);
        }
        return waiting.remove(watch);
    }

    /** Hands all members to a crowd at the same place. */
    void join(Crowd other) {
        for (Watch watch : List.copyOf(members)) {
            Request request = remove(watch);
            other.add(watch);
            if (request != null) {
                other.answer(watch, request);
            }
        }
        if (due || busy) {
            other.makeDue();
        }
    }

    void answer(Watch watch, Request request) {
        waiting.put(watch, request);
        start();
    }

    void makeDue() {
        due = true;
        start();
    }

    @Override
    public boolean isWaiting() {
        return !dissolved;
    }

    @Override
    public void answered(@Nullable TipName tip, Answer answer) {
        crowds.close(place, this);
        if (!WatchAnswer.Gap.FAR.is(answer)) {
            new Deal(tip, new WatchAnswer(answer)).run();
            return;
        }
        place = new Place(Lane.ALONE, place.position());
        for (Watch watch : List.copyOf(members)) {
            Request request = remove(watch);
            if (request != null) {
                crowds.answer(watch, request);
            }
        }
    }

    /** The other members stay where they are, and ask at their next confirmation. */
    @Override
    public void refused(Refused refused) {
        List<Request> ended = List.copyOf(waiting.values());
        waiting.clear();
        ended.forEach(request -> request.recipient().refused(refused));
        rest();
    }

    /** The call begins after the loop's present task, so that all whom that wakes can share it. */
    private void start() {
        if (!busy) {
            busy = true;
            Loops.offer(crowds.loop, this::begin);
        }
    }

    private void begin() {
        if (due) {
            due = false;
            members.stream().limit(WOKEN_TO_ASK).toList().forEach(this::wake);
        }
        if (waiting.isEmpty()) {
            busy = false;
        } else {
            new SharedCall(
                            crowds.loop,
                            waiting.values().stream().map(Request::call).toList(),
                            this::ask,
                            this)
                    .make();
        }
    }

    private void wake(Watch watch) {
        if (!waiting.containsKey(watch)) {
            watch.wake.run();
        }
    }

    /** Most calls only confirm the tip. So a large crowd first asks with no accounts, and sends them only if there is a block to search. */
    private void ask(Call payer, Recipient recipient) {
        if (accounts <= AccountSet.MOST_WATCHED) {
            search(payer, recipient);
            return;
        }
        crowds.backend.answer(payer.watching(AccountSet.NONE, place.position()), new Recipient() {
            @Override
            public boolean isWaiting() {
                return recipient.isWaiting();
            }

            @Override
            public void answered(@Nullable TipName tip, Answer answer) {
                if (WatchAnswer.Gap.NEAR.is(answer)) {
                    search(payer, recipient);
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

    private void search(Call payer, Recipient recipient) {
        crowds.close(place, this);
        if (!dissolved) {
            AccountSet all = accounts > MOST_LISTED
                    ? AccountSet.EVERY
                    : AccountSet.union(
                            members.stream().map(watch -> watch.accounts).toList());
            crowds.backend.answer(payer.watching(all, place.position()), recipient);
        }
    }

    private void rest() {
        busy = false;
        if (!dissolved && place.lane() != Lane.ALONE) {
            crowds.open(place, this);
        }
        if (due || !waiting.isEmpty()) {
            start();
        }
    }

    /** Gives out one answer, a little in each round of the loop, and then moves the crowd. */
    private final class Deal implements Runnable {
        private final @Nullable TipName tip;
        private final WatchAnswer answer;
        private final Iterator<Watch> unchecked;
        private final Set<Watch> named = new LinkedHashSet<>();
        private News news = latest;
        private @Nullable Iterator<Watch> untold;

        Deal(@Nullable TipName tip, WatchAnswer answer) {
            this.tip = tip;
            this.answer = answer;
            unchecked = (moves() ? new ArrayList<>(members) : List.<Watch>of()).iterator();
        }

        @Override
        public void run() {
            if (answer.readSome() && checkSome() && tellSome()) {
                if (moves()) {
                    latest.next = news;
                    latest = news;
                    place = new Place(place.lane(), answer.position);
                }
                due |= answer.behind;
                rest();
            } else if (!crowds.loop.isShuttingDown()) {
                Loops.afterNextPoll(crowds.loop, this);
            }
        }

        private boolean moves() {
            return !answer.position.equals(place.position());
        }

        private boolean checkSome() {
            for (int checked = 0; checked < ACCOUNTS_IN_A_ROW && unchecked.hasNext(); ) {
                Watch watch = unchecked.next();
                checked += watch.accounts.size();
                if (watch.midEvent || answer.names(watch.accounts)) {
                    named.add(watch);
                }
            }
            return !unchecked.hasNext();
        }

        private boolean tellSome() {
            if (untold == null) {
                news = moves() ? new News(answer.forAll()) : latest;
                Set<Watch> all = new LinkedHashSet<>(named);
                all.addAll(answer.hasFork() ? members : waiting.keySet());
                untold = all.iterator();
            }
            for (int told = 0, bytes = 0;
                    told < WRITES_IN_A_ROW && bytes < BYTES_IN_A_ROW && untold.hasNext();
                    told++) {
                bytes += tell(untold.next());
            }
            return !untold.hasNext();
        }

        /** Returns how many bytes it was sent. */
        private int tell(Watch watch) {
            wake(watch);
            Request request = waiting.remove(watch);
            if (request == null) {
                if (members.contains(watch)) {
                    remove(watch);
                }
                return 0;
            }
            WatchAnswer.Share share = answer.shareOf(
                    watch.takeNews(), named.contains(watch) ? watch.accounts : AccountSet.NONE, watch.midEvent);
            int bytes = share.bytes().length();
            Lane lane = nextLane(watch, bytes);
            watch.heard = news;
            watch.midEvent = share.midEvent();
            if (place.lane() == Lane.ALONE) {
                request.call().trace().searchedFor(watch.accounts.size());
            }
            boolean leaves = lane != place.lane() || lane == Lane.ALONE;
            if (leaves) {
                remove(watch);
                watch.place = new Place(lane, answer.position);
            }
            Turn.end(share.bytes(), watch.midEvent ? MID_EVENT : "", leaves && (answer.behind || due));
            request.recipient()
                    .answered(tip, new Answer(Status.OK, share.bytes().finish()));
            return bytes;
        }

        private Lane nextLane(Watch watch, int shareBytes) {
            if (place.lane() == Lane.ALONE && answer.behind) {
                return Lane.ALONE;
            }
            boolean stillHeavy = place.lane() == Lane.HEAVY && (watch.midEvent || !answer.endsBlock());
            return stillHeavy || shareBytes > PIECE_BYTES ? Lane.HEAVY : Lane.LIGHT;
        }
    }
}
