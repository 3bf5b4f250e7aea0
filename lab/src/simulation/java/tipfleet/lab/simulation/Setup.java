package tipfleet.lab.simulation;

import tipfleet.protocol.Timing;
import tipfleet.protocol.leader.Policy;
import tipfleet.protocol.replica.ImportPlan;

/**
 * The shape of a simulated fleet.
 *
 * @param queryGapNanos the mean time between queries to one replica, and to one gateway
 * @param realRaft whether the coordinator runs on {@link RealRaft}
 * @param leases whether fronts take leases. Only a fleet without them may have several wrong clocks at once
 */
record Setup(
        int replicas,
        int coordinators,
        Policy policy,
        ImportPlan.Limits limits,
        long queryGapNanos,
        boolean realRaft,
        boolean leases) {
    /** A fleet with the product's defaults. */
    static Setup of(int replicas) {
        return new Setup(
                replicas, 3, Policy.DEFAULT, ImportPlan.Limits.DEFAULT, 100 * Timing.MILLISECOND, false, false);
    }

    Setup with(Policy other) {
        return new Setup(replicas, coordinators, other, limits, queryGapNanos, realRaft, leases);
    }

    Setup withQueryGap(long nanos) {
        return new Setup(replicas, coordinators, policy, limits, nanos, realRaft, leases);
    }

    Setup withLeases(boolean taken) {
        return new Setup(replicas, coordinators, policy, limits, queryGapNanos, realRaft, taken);
    }

    Setup onRealRaft() {
        return new Setup(replicas, coordinators, policy, limits, queryGapNanos, true, leases);
    }
}
