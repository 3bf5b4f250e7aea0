package tipfleet.ingest.reader;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Finality;

/**
 * The arithmetic of the safe and finalized marks. Nodes on one chain learn of them at different times, and geth forgets
 * its safe block when it restarts. So a mark falls only with a fork that takes the marked block away.
 */
public final class Marks {
    private Marks() {}

    /** The higher of each mark. A finalized block is also safe. */
    public static Finality highest(Finality one, Finality other) {
        Long finalized = highest(one.finalized(), other.finalized());
        return new Finality(highest(finalized, highest(one.safe(), other.safe())), finalized);
    }

    /** What the marks say of the blocks up to that height. */
    public static Finality upTo(long height, Finality marks) {
        return new Finality(upTo(height, marks.safe()), upTo(height, marks.finalized()));
    }

    private static @Nullable Long highest(@Nullable Long one, @Nullable Long other) {
        return Stream.of(one, other).filter(Objects::nonNull).max(Long::compare).orElse(null);
    }

    private static @Nullable Long upTo(long height, @Nullable Long mark) {
        return mark == null ? null : Math.min(height, mark);
    }
}
