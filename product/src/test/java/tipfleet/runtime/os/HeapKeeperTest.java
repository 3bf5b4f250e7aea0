package tipfleet.runtime.os;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HeapKeeperTest {
    private static final long MIB = 1 << 20;

    @Test
    void aReplicasHeapStaysLevelWhileWhatWasPromotedDies() throws Exception {
        assertThat(largestHeap(false)).isGreaterThan(400 * MIB);
        assertThat(largestHeap(true)).isLessThan(220 * MIB);
    }

    private static long largestHeap(boolean kept) throws Exception {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@etc/jvm/replica.options",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Churn.class.getName(),
                        Boolean.toString(kept))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertThat(child.waitFor()).isZero();
        return Long.parseLong(output.lines().toList().getLast());
    }

    /** Like a cache whose entries outlive a few young collections. Prints the heap's largest size. */
    static final class Churn {
        private static volatile byte[] request = {};

        private Churn() {}

        public static void main(String[] arguments) {
            HeapKeeper keeper = new HeapKeeper();
            byte[][] cache = new byte[2_048][];
            long largest = 0;
            for (int i = 0; i < 120_000; i++) {
                cache[i % cache.length] = new byte[4_096];
                request = new byte[120_000];
                largest = Math.max(largest, Runtime.getRuntime().totalMemory());
                if (i % 2_000 == 0 && Boolean.parseBoolean(arguments[0])) {
                    keeper.run();
                }
            }
            System.out.println(request.length > 0 ? largest : 0);
        }
    }
}
