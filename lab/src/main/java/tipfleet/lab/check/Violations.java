package tipfleet.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Counts violations, and keeps the evidence of the first few. */
final class Violations {
    private static final int MAX_EXAMPLES = 10;

    /** The count and the evidence. */
    record Found(long count, List<String> examples) {}

    private final List<String> examples = new ArrayList<>();
    private long count;

    void add(Supplier<String> evidence) {
        count++;
        if (examples.size() < MAX_EXAMPLES) {
            examples.add(evidence.get());
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // That annotation is not among the dependencies.
    void add(String format, Object... arguments) {
        add(() -> format.formatted(arguments));
    }

    void addAll(Found found) {
        count += found.count();
        found.examples().stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
    }

    Found found() {
        return new Found(count, List.copyOf(examples));
    }
}
