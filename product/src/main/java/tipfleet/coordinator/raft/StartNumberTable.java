package tipfleet.coordinator.raft;

import java.time.InstantSource;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import tipfleet.protocol.StartNumbers;

/**
 * This process's {@link StartNumbers}. Safe for any thread. {@link MemberLifecycle} syncs the table before it acts on a
 * message that has changed it.
 *
 * <p>A number is above all that are known for the name, and no lower than the date. Safety needs only the first. The
 * date keeps a member on an old disk from taking a number below one that only an absent peer remembers, and then being
 * stopped by that peer's return.
 */
final class StartNumberTable {
    private static final int RANDOM_BITS = 20;

    /** In the year 2109. It leaves room to count on after a start under an absurd date. */
    private static final long LAST_MILLIS = 1L << 42;

    private final Group group;
    private final InstantSource calendar;
    private final RandomGenerator random;
    private final Set<String> acceptedBy = new HashSet<>();
    private volatile StartNumbers known = StartNumbers.NONE;

    /** Kept apart, since the table's entry for this member must be the number that this process took. */
    private volatile long highestForOwnName;

    StartNumberTable(Group group, InstantSource calendar, RandomGenerator random) {
        this.group = group;
        this.calendar = calendar;
        this.random = random;
    }

    StartNumbers known() {
        return known;
    }

    synchronized void learn(StartNumbers heard) {
        for (Map.Entry<String, Long> entry : heard.highest().entrySet()) {
            if (entry.getKey().equals(group.self())) {
                highestForOwnName = Math.max(highestForOwnName, entry.getValue());
            } else if (group.seats().contains(entry.getKey())) {
                known = known.with(entry.getKey(), entry.getValue());
            }
        }
    }

    synchronized void learnFrom(String peer, StartNumbers heard) {
        learn(heard);
        if (!isOutranked()) {
            acceptedBy.add(peer);
        }
    }

    /** Whether each peer has shown this process that it knows no higher number for its name. */
    synchronized boolean isAcceptedByEveryPeer() {
        return acceptedBy.containsAll(group.peers());
    }

    synchronized void takeNewNumber() {
        long above = (Math.max(highestForOwnName, known.of(group.self())) >>> RANDOM_BITS) + 1;
        long count = Math.max(above, Math.min(calendar.millis(), LAST_MILLIS));
        known = known.with(group.self(), count << RANDOM_BITS | random.nextInt(1 << RANDOM_BITS));
    }

    /** Whether another process has taken a higher number for this member's name. */
    boolean isOutranked() {
        return highestForOwnName > known.of(group.self());
    }

    /** Whether what a peer said under this number still counts. */
    boolean isCurrent(String peer, long number) {
        return number >= known.of(peer);
    }
}
