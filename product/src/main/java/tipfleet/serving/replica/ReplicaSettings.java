package tipfleet.serving.replica;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.replica.ImportPlan;
import tipfleet.runtime.control.Seats;
import tipfleet.serving.importing.ImportStalls;
import tipfleet.storage.store.StoreSettings;

/**
 * Everything that an operator decides about a replica.
 *
 * @param idleTimeout when a client's idle connection is closed
 * @param drainTime how long to keep answering after turning unready, so that balancers can move away
 * @param serveLost whether clients are answered while the ledger is lost
 * @param drills null in production
 */
public record ReplicaSettings(
        String id,

        Path data,
        int port,
        Seats coordinators,

        ImportPlan.Limits retention,
        StoreSettings store,

        Duration idleTimeout,
        Duration drainTime,
        boolean serveLost,
        ImportStalls.@Nullable Drills drills) {}
