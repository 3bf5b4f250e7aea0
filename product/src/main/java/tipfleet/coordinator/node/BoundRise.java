package tipfleet.coordinator.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.log.Command;
import tipfleet.runtime.os.Lifecycle;

/**
 * Holds a leader's rise to {@link FeatureLevel#THREE} back until the {@linkplain ArchiveBinding archive is bound}. In the other order,
 * a leader's death between the two would leave a fleet that takes its own archive for a backup.
 */
final class BoundRise {
    private static final Logger LOG = LoggerFactory.getLogger(BoundRise.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final int TRIES_BETWEEN_WARNINGS = 30;

    /** The leader. Any thread may call it. */
    interface Host {
        boolean leadsIn(long term);

        /** The highest level that every linked node supports. */
        int commonLevel();

        Chain chain();
    }

    private final ArchiveBinding binding;
    private final Host host;

    BoundRise(ArchiveBinding binding, Host host) {
        this.binding = binding;
        this.host = host;
    }

    /** The fleet rises to level 2 at once, since binding may need a log hash. The log is called from any thread. */
    void propose(Command.RaiseLevel rise, Consumer<Command> log) {
        log.accept(new Command.RaiseLevel(rise.term(), FeatureLevel.TWO));
        Thread.startVirtualThread(Lifecycle.orCrash(() -> bindAndRise(rise, log)));
    }

    private void bindAndRise(Command.RaiseLevel rise, Consumer<Command> log) {
        for (int tries = 1; host.leadsIn(rise.term()); tries++) {
            try {
                // The marker shuts older nodes out of the archive, so one that has come back meanwhile stops it.
                if (host.commonLevel() >= rise.level()) {
                    log.accept(
                            new Command.RaiseLevel(rise.term(), rise.level(), binding.bind(host.chain()), rise.salt()));
                    return;
                }
            } catch (RejectedExecutionException e) {
                LOG.debug("the node stops before the level has risen", e);
                return;
            } catch (IOException e) {
                if (tries % TRIES_BETWEEN_WARNINGS == 0) {
                    LOG.warn("feature level {} waits, since {}", rise.level(), e.getMessage());
                }
            }
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
    }
}
