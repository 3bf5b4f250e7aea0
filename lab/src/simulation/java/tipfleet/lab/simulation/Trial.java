package tipfleet.lab.simulation;

import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs one seed, and says what broke. */
interface Trial extends LongFunction<Optional<String>> {
    /** What broke in the first seeds. */
    default List<String> failures(long count) {
        return LongStream.range(0, count)
                .parallel()
                .mapToObj(seed -> apply(seed).map(what -> what + " in seed " + seed))
                .flatMap(Optional::stream)
                .toList();
    }
}
