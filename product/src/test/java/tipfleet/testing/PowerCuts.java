package tipfleet.testing;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;

/** Runs disk code again and again on a fresh {@link CrashableDisk}, and cuts the power one change later each time. */
public final class PowerCuts {
    private static final int TORN_CRASHES = 4;

    public interface Work {
        void run(Path root) throws Exception;
    }

    public interface Check {
        /** Opens what is left. {@code finished} says whether the work had returned before the crash. */
        void run(Path root, boolean finished) throws Exception;
    }

    private PowerCuts() {}

    /** After {@code prepare}, which is not cut. Each cut is tried with all unsynced writes lost, and with some. */
    public static void atEveryStep(Path scratch, Work prepare, Work work, Check check) throws Exception {
        for (int step = 0; ; step++) {
            boolean cut = false;
            for (int seed = 0; seed <= TORN_CRASHES; seed++) {
                CrashableDisk disk = new CrashableDisk(scratch.resolve(step + "-" + seed));
                prepare.run(disk.root());
                disk.losePowerAfter(step);
                boolean finished = finishes(work, disk);
                cut |= disk.hasLostPower();
                disk.crash(seed == 0 ? null : new Random(new Random(31L * step + seed).nextLong()));
                try {
                    check.run(disk.root(), finished);
                } catch (AssertionError | IOException | RuntimeException e) {
                    throw new AssertionError("after a power cut at change " + step + ", with seed " + seed, e);
                }
            }
            if (!cut) {
                return;
            }
        }
    }

    private static boolean finishes(Work work, CrashableDisk disk) throws Exception {
        try {
            work.run(disk.root());
            return true;
        } catch (IOException | RuntimeException e) {
            if (!disk.hasLostPower()) {
                throw e;
            }
            return false;
        }
    }
}
