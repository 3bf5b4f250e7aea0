package tipfleet.load;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tipfleet.record.Reply;

/**
 * Chooses replicas as a load balancer would. One that refuses, fails or is slow leaves the rotation at once, and
 * returns when its health check passes. Of two drawn from the rotation, the one with less outstanding is used, so a
 * paused replica collects few requests even before it is found out.
 */
final class Balancer {
    private static final long PROBE_EVERY_MICROS = 50_000;
    private static final long SILENCE_MICROS = 1_000_000;

    private final List<Target> targets;
    private final List<Target> rotation = new ArrayList<>();
    private final Exchanges exchanges;
    private final RandomGenerator random;

    Balancer(List<Target> targets, Exchanges exchanges, RandomGenerator random) {
        this.targets = targets;
        this.exchanges = exchanges;
        this.random = random;
    }

    /** Null when no replica in the rotation has room. */
    @Nullable
    Target choose() {
        int size = rotation.size();
        if (size == 0) {
            return null;
        }
        int drawn = random.nextInt(size);
        Target first = rotation.get(drawn);
        Target second = size == 1 ? first : rotation.get((drawn + random.nextInt(1, size)) % size);
        Target better = second.outstanding() < first.outstanding() ? second : first;
        return better.hasRoom()
                ? better
                : rotation.stream().filter(Target::hasRoom).findFirst().orElse(null);
    }

    void eject(Target target) {
        if (target.inRotation) {
            target.inRotation = false;
            rotation.remove(target);
        }
    }

    int serving() {
        return rotation.size();
    }

    int size() {
        return targets.size();
    }

    /** Checks the health of replicas that are out of the rotation, or that traffic has told nothing about lately. */
    void probe(long nowMicros) {
        for (Target target : targets) {
            boolean doubtful = !target.inRotation || nowMicros - target.heardMicros > SILENCE_MICROS;
            if (doubtful && !target.probing && nowMicros - target.probedMicros >= PROBE_EVERY_MICROS) {
                target.probing = true;
                target.probedMicros = nowMicros;
                exchanges.send(new Probe(target, nowMicros));
            }
        }
    }

    private final class Probe extends Exchange {
        Probe(Target target, long nowMicros) {
            super(target, "/health/ready", nowMicros);
        }

        @Override
        void responded(Response response, long nowMicros) {
            target.probing = false;
            target.heardMicros = nowMicros;
            if (response.status() != 200) {
                eject(target);
            } else if (!target.inRotation) {
                target.inRotation = true;
                rotation.add(target);
            }
        }

        @Override
        void unanswered(Reply.None reason, long nowMicros) {
            target.probing = false;
            eject(target);
        }

        @Override
        void slow(long nowMicros) {
            eject(target);
        }
    }
}
