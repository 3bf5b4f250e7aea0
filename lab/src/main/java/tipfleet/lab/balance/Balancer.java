package tipfleet.lab.balance;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rotation of replicas that pass their health checks, and chooses from it. Of two drawn, the one with less
 * outstanding is used, so a paused replica collects few requests even before it is found out.
 */
public final class Balancer {
    private static final long PROBE_EVERY_MICROS = 50_000;

    /** A server that answers may still want no requests, as a gateway in a lossy zone does. */
    private static final long ROUTINE_PROBE_MICROS = 1_000_000;

    /** A new connection finds a healed network sooner than an old one, which has been backing off. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    private static final long DESCRIPTORS =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class).getMaxFileDescriptorCount();

    private final Exchanges exchanges;
    private final Exchanges probes;
    private final RandomGenerator random;
    private final List<Target> rotation = new ArrayList<>();
    private final List<Target> targets;
    private final int maxOutstanding;

    /**
     * @param balancers how many share three quarters of the process's descriptors
     * @param connections the most to each replica
     * @param slowAfter when an exchange is told that it is slow, and a health check fails
     * @param timeout when an exchange is given up
     */
    public Balancer(
            Owner owner,
            List<ReplicaAddress> replicas,
            int balancers,
            int connections,
            Duration slowAfter,
            Duration timeout,
            RandomGenerator random) {
        var packets = new Packets();
        targets = replicas.stream()
                .distinct()
                .map(address -> new Target(address, owner, packets))
                .toList();
        // One more connection may be carrying a health check.
        maxOutstanding = Math.clamp(DESCRIPTORS / 4 * 3 / balancers / targets.size() - 1, 1, connections);
        this.random = random;
        exchanges = new Exchanges(slowAfter, timeout);
        probes = new Exchanges(slowAfter, PROBE_TIMEOUT);
    }

    public List<Target> targets() {
        return targets;
    }

    /** The size of the rotation. */
    public int serving() {
        return rotation.size();
    }

    public boolean hasRoom(Target target) {
        return target.outstanding() < maxOutstanding;
    }

    /** Null when no replica in the rotation has room. The one to avoid is chosen only if it is alone there. */
    public @Nullable Target choose(@Nullable Target avoided) {
        int size = rotation.size();
        if (size == 0) {
            return null;
        }
        int drawn = random.nextInt(size);
        Target first = nextFrom(drawn, avoided);
        Target second = first == null || size == 1 ? null : nextFrom(drawn + random.nextInt(1, size), avoided);
        return first != null && second != null && second.outstanding() < first.outstanding() ? second : first;
    }

    public void send(Exchange exchange) {
        exchanges.send(exchange);
    }

    /** Takes the replica out of the rotation until it passes a health check. */
    public void eject(Target target) {
        if (target.inRotation) {
            target.inRotation = false;
            rotation.remove(target);
        }
    }

    /** A replica that has sent anything meanwhile is busy, and taking it out would only overload the others. */
    public void ejectIfSilentSince(Target target, long sinceMicros) {
        if (target.heardMicros < sinceMicros) {
            eject(target);
        }
    }

    public void checkSoon(Target target) {
        target.suspect = true;
    }

    /** Times the exchanges, and sends the health checks that are due. Call it every few milliseconds. */
    public void sweep(long nowMicros) {
        exchanges.sweep(nowMicros);
        probes.sweep(nowMicros);
        for (Target target : targets) {
            long everyMicros = target.inRotation && !target.suspect ? ROUTINE_PROBE_MICROS : PROBE_EVERY_MICROS;
            if (nowMicros - target.probedMicros >= everyMicros && !target.probing) {
                target.probing = true;
                target.suspect = false;
                target.probedMicros = nowMicros;
                probes.send(new Probe(target, nowMicros));
            }
        }
    }

    private @Nullable Target nextFrom(int position, @Nullable Target avoided) {
        for (int i = 0; i < rotation.size(); i++) {
            Target target = rotation.get((position + i) % rotation.size());
            if (hasRoom(target) && (rotation.size() == 1 || !target.equals(avoided))) {
                return target;
            }
        }
        return null;
    }

    private final class Probe extends Exchange {
        Probe(Target target, long nowMicros) {
            super(target, "/health/ready", nowMicros);
        }

        @Override
        protected void responded(Response response, long nowMicros) {
            target.probing = false;
            if (response.status() != 200) {
                eject(target);
            } else if (!target.inRotation) {
                target.inRotation = true;
                rotation.add(target);
            }
        }

        @Override
        protected void unanswered(Failure reason, long nowMicros) {
            target.probing = false;
            ejectIfSilentSince(target, sentMicros);
        }

        @Override
        protected void slow(long nowMicros) {
            ejectIfSilentSince(target, sentMicros);
        }
    }
}
