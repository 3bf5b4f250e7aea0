package tipfleet.storage.blockfile;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Brings the indexes that several look-ups are about to read into the processor's caches. It changes no answer, and reads
 * no file. One thread owns it.
 *
 * <p>A look-up is a chain of several loads, each of which tells where the next one is. In a virtual machine such a
 * load waits some 500 ns, while loads that do not depend on each other take 15 ns apiece. So this takes all the look-ups
 * one step at a time, and makes each step's loads in one short loop:
 *
 * <pre>
 * hash A      filters   bucket    entries
 * address B   filters   directory
 * address C   filters   filters   directory
 *             step 1    step 2    step 3
 * </pre>
 */
public final class Prefetcher {
    private static final int LINE_BYTES = 64;

    /** A load through it takes a fifth of the instructions of a checked one, so five times as many are in flight. */
    @SuppressWarnings("restricted")
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** The next step of one look-up. */
    @FunctionalInterface
    public interface Step {
        void take();
    }

    /** The addresses to load at the end of this step. */
    private static final class Loads {
        long[] addresses = new long[LINE_BYTES];
        int count;

        void add(long address) {
            if (count == addresses.length) {
                addresses = Arrays.copyOf(addresses, 2 * count);
            }
            addresses[count++] = address;
        }

        int make() {
            int sum = 0;
            for (int i = 0; i < count; i++) {
                sum += MEMORY.get(ValueLayout.JAVA_BYTE, addresses[i]);
            }
            count = 0;
            return sum;
        }
    }

    /** They go first, since each may need the page tables walked. Among the other lines few walks would overlap. */
    private final Loads firstLines = new Loads();

    private final Loads otherLines = new Loads();
    private List<Step> next = new ArrayList<>();
    private List<Step> taking = new ArrayList<>();

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    /** Takes that step and all that follow from it. The memory that they name must not be freed until it returns. */
    public void run(Step first) {
        try {
            first.take();
            load();
            while (!next.isEmpty()) {
                List<Step> due = next;
                next = taking;
                taking = due;
                for (Step step : due) {
                    step.take();
                }
                due.clear();
                load();
            }
        } finally {
            firstLines.count = 0;
            otherLines.count = 0;
            next.clear();
            taking.clear();
        }
    }

    /** Has this step load a range, as far as the segment has it. It leaves the heap alone. */
    public void touch(MemorySegment memory, long position, int length) {
        if (position < 0
                || position >= memory.byteSize()
                || !memory.isNative()
                || !memory.scope().isAlive()) {
            return;
        }
        long start = memory.address() + position;
        long end = start + Math.min(length, memory.byteSize() - position);
        firstLines.add(start);
        for (long line = (start | (LINE_BYTES - 1)) + 1; line < end; line += LINE_BYTES) {
            otherLines.add(line);
        }
    }

    /** Takes that step once this one's bytes have been loaded. */
    public void then(Step step) {
        next.add(step);
    }

    private void load() {
        loaded = firstLines.make() + otherLines.make();
    }
}
