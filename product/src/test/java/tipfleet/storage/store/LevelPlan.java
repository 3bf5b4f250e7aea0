package tipfleet.storage.store;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import tipfleet.protocol.chain.FeatureLevel;

/** At which feature level a simulation's fleet works. */
enum LevelPlan {
    BASE,
    ONE,
    /** It rises amid the faults. */
    RISING;

    boolean isRaised(int episode, long seed) {
        return this == ONE || (this == RISING && episode >= 2 + seed % 8);
    }

    /** The level that it is raised to. Some seeds stay at the one that every upgrade passes through. */
    static int raisedLevel(long seed) {
        return seed % 3 == 2 ? FeatureLevel.ONE : FeatureLevel.SUPPORTED;
    }

    /** Each seed with each plan. */
    static Stream<Arguments> withEach(LongStream seeds) {
        return seeds.boxed().flatMap(seed -> Stream.of(values()).map(plan -> Arguments.of(seed, plan)));
    }
}
