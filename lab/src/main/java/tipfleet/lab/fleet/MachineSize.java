package tipfleet.lab.fleet;

import java.util.List;
import tipfleet.runtime.control.Role;

/** How a fleet and its clients share the cores of one machine. journal/one-large-machine.md has the shapes that were tried. */
public record MachineSize(int cores) {
    private static final int FEW_CORES = 4;

    public static MachineSize ofThisMachine() {
        return new MachineSize(Runtime.getRuntime().availableProcessors());
    }

    /** For each gateway. A request costs gateways and clients about the same, and replicas a third of that. */
    public int gatewayThreads(int gateways) {
        return Math.max(1, clientThreads() / Math.max(1, gateways));
    }

    public int clientThreads() {
        return Math.max(1, cores / 2 - 2);
    }

    /** For full-size blocks. Replicas share half of the cores, and one whose part is large enough is set up as on a host of that size. */
    public List<String> jvmOptions(Role role, int replicas) {
        int part = cores / 2 / replicas;
        return role == Role.REPLICA && part >= FEW_CORES
                ? List.of("@" + Installation.etc("jvm/replica-many-cores.options"), "-XX:ActiveProcessorCount=" + part)
                : List.of();
    }

    /** Every node is a JVM, whose start takes seconds of a core. */
    public int demoReplicas() {
        return cores < FEW_CORES ? 3 : 5;
    }

    /** On few cores the optimising compiler takes a third of a fleet's start, and a demo's small blocks do not need it. */
    public List<String> demoJvmOptions() {
        return cores < FEW_CORES ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    }
}
