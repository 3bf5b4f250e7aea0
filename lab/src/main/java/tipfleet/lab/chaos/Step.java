package tipfleet.lab.chaos;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.lab.record.FaultKind;
import tipfleet.runtime.os.Units;

/**
 * One fault of an episode: {@code [OFFSET] KIND TARGET,... for DURATION [by AMOUNT]}, or {@code [OFFSET] pause ledger}.
 *
 * @param offset from the episode's start
 * @param targets words that {@link Targets} resolves when the step begins
 * @param amount how long packets are delayed, or how far the clock jumps
 */
record Step(Duration offset, FaultKind kind, List<String> targets, Duration lasts, Duration amount) {
    /** Once paused, the ledger stays unreachable until the fleet serves again without it. */
    static final String LEDGER = "ledger";

    /** Takes only the faults that {@link ArchiveFaults} and {@link ServedBucket} make. */
    static final String ARCHIVE = "archive";

    /** Repeats the episode for every node in turn. */
    static final String EACH = "each";

    private static final Pattern FORM =
            Pattern.compile("(?:([0-9]\\S*) )?([a-z-]+) (\\S+)(?: for (\\S+))?(?: by (-?)(\\S+))?");
    private static final Pattern TARGET = Pattern.compile(
            "(replica|coordinator|feed|gateway|zone)-[0-9]+|zone|leader-zone|replicas?|all-but-one|leader|follower|quorum|coordinators|feed|gateway|all|"
                    + EACH);

    private static final Set<FaultKind> OF_ARCHIVE =
            Set.of(FaultKind.PAUSE, FaultKind.OLD_DISK, FaultKind.DAMAGE, FaultKind.LOSSY);

    static Step parse(String text) {
        Matcher words = FORM.matcher(text.strip().replaceAll("\\s+", " "));
        if (!words.matches()) {
            throw new IllegalArgumentException("expected [OFFSET] KIND TARGET,... for DURATION [by AMOUNT]");
        }
        Duration offset = words.group(1) == null ? Duration.ZERO : Units.duration(words.group(1));
        FaultKind kind = FaultKind.parse(words.group(2));
        List<String> targets = List.of(words.group(3).split(",", -1));
        if (kind == FaultKind.PAUSE && targets.equals(List.of(LEDGER)) && words.group(4) == null) {
            return new Step(offset, kind, targets, Duration.ZERO, Duration.ZERO);
        }
        require(kind != FaultKind.CRASH && kind != FaultKind.REWIND, kind + " can be recorded, but not made");
        require(words.group(4) != null, "say how long the fault lasts, as in 'for 5s'");
        boolean needsAmount = kind == FaultKind.DELAY || kind == FaultKind.CLOCK_STEP;
        require(needsAmount == (words.group(6) != null), "delay and clock-step, and only they, take 'by AMOUNT'");
        boolean hitsArchive = OF_ARCHIVE.contains(kind) && targets.equals(List.of(ARCHIVE));
        for (String target : targets) {
            require(hitsArchive || TARGET.matcher(target).matches(), "'" + target + "' is no target");
            require(kind != FaultKind.STALL || target.startsWith("replica"), "only replicas import");
            require(kind != FaultKind.HUNG_DISK || target.startsWith("replica"), "only replicas' disks can be hung");
        }
        Duration amount = needsAmount ? Units.duration(words.group(6)) : Duration.ZERO;
        boolean backwards = "-".equals(words.group(5));
        require(!backwards || kind == FaultKind.CLOCK_STEP, "a delay cannot be negative");
        return new Step(offset, kind, targets, Units.duration(words.group(4)), backwards ? amount.negated() : amount);
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    boolean pausesLedger() {
        return targets.contains(LEDGER);
    }

    boolean hitsArchive() {
        return targets.contains(ARCHIVE);
    }

    boolean needsBucket() {
        return kind == FaultKind.LOSSY && hitsArchive();
    }

    Step later(Duration by) {
        return new Step(offset.plus(by), kind, targets, lasts, amount);
    }

    Step withEachAs(String node) {
        List<String> named = targets.stream()
                .map(target -> target.equals(EACH) ? node : target)
                .toList();
        return new Step(offset, kind, named, lasts, amount);
    }

    Step withKind(FaultKind other) {
        return new Step(offset, other, targets, lasts, amount);
    }

    @Override
    public String toString() {
        String start = (offset.isZero() ? "" : offset.toMillis() + "ms ") + kind + " " + String.join(",", targets);
        boolean hasAmount = kind == FaultKind.DELAY || kind == FaultKind.CLOCK_STEP;
        return pausesLedger()
                ? start
                : start + " for " + lasts.toMillis() + "ms" + (hasAmount ? " by " + amount.toMillis() + "ms" : "");
    }
}
