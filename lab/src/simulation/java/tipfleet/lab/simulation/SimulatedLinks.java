package tipfleet.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import tipfleet.protocol.Outbox;

/** Links with round trips of 1.3 to 4 ms. In a storm they also lose, repeat, delay and reorder messages. */
final class SimulatedLinks {
    private static final long SENDING_NANOS = 10_000;

    private final Scheduler scheduler;
    private final List<BiPredicate<String, String>> cuts = new ArrayList<>();
    private int storms;
    private long messages;

    SimulatedLinks(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    <M> Outbox<M> link(Host from, Host to, Consumer<M> receiver) {
        return new Outbox<>() {
            private long lastArrival;

            @Override
            public void send(M message) {
                messages++;
                if (isCut(from.name, to.name) || (storms > 0 && scheduler.chance(0.1))) {
                    scheduler.trace(() -> from.name + " -x " + to.name + " " + message);
                    return;
                }
                scheduler.trace(() -> from.name + " -> " + to.name + " " + message);
                Runnable arrival = () -> to.run(() -> receiver.accept(message));
                from.sendingUntil = Math.max(from.sendingUntil, scheduler.now()) + SENDING_NANOS;
                lastArrival = Math.max(lastArrival, from.sendingUntil + scheduler.millis(0.65, 2));
                boolean late = storms > 0 && scheduler.chance(0.25);
                if (late) {
                    scheduler.after(scheduler.millis(0, scheduler.chance(0.7) ? 80 : 1_000), arrival);
                }
                if (!late || scheduler.chance(0.2)) {
                    scheduler.at(lastArrival, arrival);
                }
            }
        };
    }

    /** Drops what matches, by the names of sender and receiver. Returns the cure. */
    Runnable cut(BiPredicate<String, String> fromTo) {
        cuts.add(fromTo);
        return () -> cuts.remove(fromTo);
    }

    Runnable storm() {
        storms++;
        return () -> storms--;
    }

    long messages() {
        return messages;
    }

    private boolean isCut(String from, String to) {
        for (BiPredicate<String, String> cut : cuts) {
            if (cut.test(from, to)) {
                return true;
            }
        }
        return false;
    }
}
