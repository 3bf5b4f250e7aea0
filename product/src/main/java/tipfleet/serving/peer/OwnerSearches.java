package tipfleet.serving.peer;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.hedge.Hedging;
import tipfleet.protocol.hedge.RetryBudget;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.link.CallLink;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

/**
 * Asks a key's owners in turn, for a gateway or a replica. One that is unreachable or silent, or has only the newer runs, hands on to the next
 * at once. One that is slow gets a hedge beside it, by the same rules as a call does. The archive must give whatever they leave.
 *
 * <p>When a whole fleet is short of time, every owner is slow, and more searches would only make it slower. So every attempt beside a slow one
 * is paid for from a {@link RetryBudget}.
 */
public final class OwnerSearches {
    private static final int MOST_ASKED = 3;

    /** An owner that still answers others but has left a search for this long has a disk that hangs, and is given up. */
    private static final long PATIENCE_NANOS = 250_000_000;

    /** How often a late search looks whether its owners have fallen silent. */
    private static final long LOOK_NANOS = CallLink.DEAD_SILENCE_NANOS / 6;

    private final EventLoop loop;
    private final OwnerLinks links;
    private final RetryBudget budget;
    private final Hedging hedging = new Hedging();
    private final LongAdder sent = new LongAdder();

    /** That loop owns the links and the budget. */
    public OwnerSearches(EventLoop loop, OwnerLinks links, RetryBudget budget) {
        this.loop = loop;
        this.links = links;
        this.budget = budget;
    }

    /** Searches sent, hedges included. */
    public long sent() {
        return sent.sum();
    }

    /** Any thread may call it, and it never blocks. Within a second the result has all that those replicas could give. It never fails. */
    public CompletableFuture<Findings> ask(List<String> owners, String askingReplica, Search search) {
        Race race = new Race(search);
        if (loop.inEventLoop()) {
            race.start(owners, askingReplica);
        } else if (!Loops.offer(loop, () -> race.start(owners, askingReplica))) {
            race.end();
        }
        return race.result;
    }

    /** One owner's part in a race, which goes on from those findings. */
    private record Asked(String owner, Findings from, long sentNanos) {}

    private final class Race {
        private final CompletableFuture<Findings> result = new CompletableFuture<>();
        private final Queue<String> unasked = new ArrayDeque<>();
        private final List<Asked> awaited = new ArrayList<>();
        private final Search search;
        private Findings best;
        private int asked;
        private @Nullable Future<?> timer;

        Race(Search search) {
            this.search = search;
            best = Findings.none(search);
        }

        void start(List<String> owners, String askingReplica) {
            unasked.addAll(links.inOrder(owners, askingReplica));
            goOn(askNext());
        }

        void end() {
            cancelTimer();
            result.complete(best);
        }

        /** Returns whether there was another owner to ask. */
        private boolean askNext() {
            long nowNanos = System.nanoTime();
            while (asked < MOST_ASKED && !unasked.isEmpty()) {
                Asked next = new Asked(unasked.remove(), best, nowNanos);
                if (!isSilent(next, nowNanos)
                        && links.search(next.owner(), best.rest(search), found -> answered(next, found))) {
                    asked++;
                    sent.increment();
                    return awaited.add(next);
                }
            }
            return false;
        }

        /** Findings count even from an owner that was given up. */
        private void answered(Asked attempt, @Nullable Findings found) {
            awaited.remove(attempt);
            if (found != null) {
                budget.earn(1);
                hedging.answered(System.nanoTime() - attempt.sentNanos());
            }
            if (result.isDone()) {
                return;
            }
            best = found != null && found.reachFurther(best, search)
                    ? attempt.from().followedBy(found)
                    : best;
            if (best.complete(search)) {
                end();
            } else {
                goOn(askNext());
            }
        }

        private void late() {
            long nowNanos = System.nanoTime();
            boolean silent = awaited.removeIf(each -> isSilent(each, nowNanos));
            boolean overdue = awaited.removeIf(each -> nowNanos - each.sentNanos() > PATIENCE_NANOS);
            if (silent) {
                goOn(askNext());
            } else if (budget.canPay(overdue) && askNext()) {
                budget.pay();
                hedging.hedged();
                goOn(true);
            } else {
                goOn(false);
            }
        }

        private void goOn(boolean hasJustAsked) {
            if (awaited.isEmpty()) {
                end();
                return;
            }
            cancelTimer();
            long delayNanos =
                    hasJustAsked && !unasked.isEmpty() ? Math.min(hedging.delayNanos(), PATIENCE_NANOS) : LOOK_NANOS;
            timer = loop.schedule(this::late, delayNanos, TimeUnit.NANOSECONDS);
        }

        private boolean isSilent(Asked attempt, long nowNanos) {
            return links.silenceNanos(attempt.owner(), nowNanos) >= CallLink.DEAD_SILENCE_NANOS;
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }
    }
}
