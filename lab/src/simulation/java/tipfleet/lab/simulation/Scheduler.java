package tipfleet.lab.simulation;

import static tipfleet.protocol.Timing.MILLISECOND;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** True time, the queue of events, and the only source of randomness. */
final class Scheduler {
    private record Event(long time, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(sequence, other.sequence);
        }
    }

    final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final boolean tracing;
    private long now;
    private long sequence;

    Scheduler(long seed, boolean tracing) {
        this.random = new SplittableRandom(seed);
        this.tracing = tracing;
    }

    long now() {
        return now;
    }

    void at(long time, Runnable action) {
        events.add(new Event(Math.max(time, now), sequence++, action));
    }

    void after(long delay, Runnable action) {
        at(now + delay, action);
    }

    void runFor(long nanos) {
        long end = now + nanos;
        while (!events.isEmpty() && events.peek().time() <= end) {
            Event event = events.remove();
            now = event.time();
            event.action().run();
        }
        now = end;
    }

    /** Returns whether the condition came true in time. */
    boolean runUntil(BooleanSupplier condition, long limit) {
        long end = now + limit;
        while (!condition.getAsBoolean() && now < end) {
            runFor(50 * MILLISECOND);
        }
        return condition.getAsBoolean();
    }

    /** A uniform time between two numbers of milliseconds. */
    long millis(double least, double most) {
        return (long) ((least + random.nextDouble() * (most - least)) * MILLISECOND);
    }

    long exponential(long mean) {
        return (long) (random.nextExponential() * mean);
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void trace(Supplier<String> line) {
        if (tracing) {
            System.out.printf("%10.3f ms  %s%n", now / (double) MILLISECOND, line.get());
        }
    }
}
