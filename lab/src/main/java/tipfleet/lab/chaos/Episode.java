package tipfleet.lab.chaos;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Faults that overlap, written on one line with {@code +} between them. The fleet recovers before the next episode. */
record Episode(List<Step> steps) {
    static Episode parse(String line) {
        return new Episode(Arrays.stream(line.split("\\+", -1)).map(Step::parse).toList());
    }

    boolean isForEachNode() {
        return steps.stream().anyMatch(step -> step.targets().contains(Step.EACH));
    }

    Episode forNode(String node) {
        return new Episode(steps.stream().map(step -> step.withEachAs(node)).toList());
    }

    @Override
    public String toString() {
        return steps.stream().map(Step::toString).collect(Collectors.joining(" + "));
    }
}
