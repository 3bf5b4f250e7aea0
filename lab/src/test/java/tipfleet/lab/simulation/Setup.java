package tipfleet.lab.simulation;

import java.util.List;
import tipfleet.protocol.ReadMode;
import tipfleet.protocol.Timing;
import tipfleet.protocol.leader.Policy;
import tipfleet.protocol.replica.ImportPlan;

/**
 * The shape of a simulated fleet.
 *
 * @param readModes given to the replicas in turn
 * @param worstClocks whether clocks drift as far as the protocol allows, or as real ones do
 * @param queryGapNanos the mean time between queries to one replica
 */
record Setup(
        int replicas,
        int coordinators,
        List<ReadMode> readModes,
        Policy policy,
        ImportPlan.Limits limits,
        boolean worstClocks,
        long queryGapNanos) {

    /** A fleet with the product's defaults. */
    static Setup of(int replicas, ReadMode readMode) {
        Policy policy = Policy.of(Math.min(2, replicas), 16, 64);
        return new Setup(
                replicas, 3, List.of(readMode), policy, ImportPlan.Limits.DEFAULT, false, 100 * Timing.MILLISECOND);
    }

    /** Without the help of a quorum, and with a size that is given but tells nothing. The roll call is then on its own. */
    static Setup anyTwoCarryOn(int replicas, ReadMode readMode) {
        Setup setup = of(replicas, readMode);
        return setup.with(setup.policy().withFleet(0, 1));
    }

    Setup with(Policy other) {
        return new Setup(replicas, coordinators, readModes, other, limits, worstClocks, queryGapNanos);
    }

    Setup withQueryGap(long nanos) {
        return new Setup(replicas, coordinators, readModes, policy, limits, worstClocks, nanos);
    }
}
