package tipfleet.lab.chaos;

import java.util.List;

/**
 * A fault run keeps restarting JVMs that would each have a machine of their own. On a few shared cores their optimising
 * compilers starve the running nodes past the promises' limits, so there they use only the quick compiler.
 */
final class SharedCores {
    private static final int ENOUGH_CORES = 8;

    private SharedCores() {}

    static List<String> jvmOptions() {
        return Runtime.getRuntime().availableProcessors() < ENOUGH_CORES
                ? List.of("-XX:TieredStopAtLevel=1")
                : List.of();
    }
}
