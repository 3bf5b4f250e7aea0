package tipfleet.lab.simulation;

import java.util.Optional;

/** A broken promise. The message starts with the checker's name. */
final class Violation extends AssertionError {
    Violation(String checker, String details) {
        super(checker + ": " + details);
    }

    /** Runs a simulation. An exception is a failure too, since a broken invariant stops a real node. */
    static Optional<String> of(Runnable simulation) {
        try {
            simulation.run();
            return Optional.empty();
        } catch (Violation violation) {
            return Optional.of(violation.getMessage());
        } catch (RuntimeException crash) {
            return Optional.of(crash.toString());
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void require(boolean condition, String checker, String format, Object... values) {
        if (!condition) {
            throw new Violation(checker, String.format(format, values));
        }
    }
}
