package tipfleet.testing;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** For benchmarks: what a call costs the whole process, with its compiler and its collector. */
public final class CpuCost {
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    public interface Call {
        void run(int number) throws Exception;
    }

    private CpuCost() {}

    public static void print(String name, int calls, Call call) throws Exception {
        long before = SYSTEM.getProcessCpuTime();
        for (int number = 0; number < calls; number++) {
            call.run(number);
        }
        System.out.printf(
                "%-28s %6d calls %,10d us each%n", name, calls, (SYSTEM.getProcessCpuTime() - before) / 1000 / calls);
    }
}
