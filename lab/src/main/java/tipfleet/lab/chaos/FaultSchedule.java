package tipfleet.lab.chaos;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import tipfleet.lab.record.FaultKind;

/** The episodes of a run, in order: a script's, or drawn from the built-in ones by a seed. */
public final class FaultSchedule {
    /** No episode ends sooner, with the calm after it, so this many fill any run. */
    private static final Duration SHORTEST_EPISODE = Duration.ofSeconds(2);

    private static final String EPISODES = "episodes.txt";
    private static final int OVERLAID_ONE_IN = 3;
    private static final int MAX_OVERLAY_OFFSET_MILLIS = 4000;

    private final List<Episode> episodes;

    private FaultSchedule(List<Episode> episodes) {
        this.episodes = episodes;
    }

    /** Parses one episode a line, or throws {@link IllegalArgumentException} naming the line. */
    public static FaultSchedule parse(String script) {
        List<Episode> episodes = new ArrayList<>();
        List<String> lines = script.lines().toList();
        for (int i = 0; i < lines.size(); i++) {
            String line = lines.get(i).replaceFirst("#.*", "");
            try {
                if (!line.isBlank()) {
                    episodes.add(Episode.parse(line));
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("line " + (i + 1) + ": " + e.getMessage(), e);
            }
        }
        return new FaultSchedule(episodes);
    }

    /** Rounds of all the built-in episodes, shuffled, of which some have a second laid over them. */
    public static FaultSchedule drawn(long seed, Duration length) {
        Random random = new Random(seed);
        List<Episode> catalogue = new ArrayList<>(builtIn(EPISODES));
        List<Step> overlays = overlays();
        List<Episode> episodes = new ArrayList<>();
        while (episodes.size() <= length.dividedBy(SHORTEST_EPISODE)) {
            Collections.shuffle(catalogue, random);
            for (Episode episode : catalogue) {
                episodes.add(sometimesOverlaid(episode, overlays, random));
            }
        }
        return new FaultSchedule(episodes);
    }

    /** The same episodes, with a restore or a fault of the archive before each. Some of those have a fault of the nodes laid over them. */
    public FaultSchedule withDisasters(long seed) {
        return alternatingWith("disasters.txt", new Random(~seed));
    }

    /** Like {@link #withDisasters}, with a fault of a whole zone before each. */
    public FaultSchedule withZoneFaults(long seed) {
        return alternatingWith("zones.txt", new Random(-seed));
    }

    /** Like {@link #withDisasters}, with a bucket that throttles before each. */
    public FaultSchedule withBucketFaults(long seed) {
        return alternatingWith("bucket.txt", new Random(Long.reverse(seed)));
    }

    private FaultSchedule alternatingWith(String catalogue, Random random) {
        List<Episode> disasters = new ArrayList<>(builtIn(catalogue));
        List<Step> overlays =
                overlays().stream().filter(step -> !step.hitsArchive()).toList();
        List<Episode> mixed = new ArrayList<>();
        for (int i = 0; i < episodes.size(); i++) {
            if (i % disasters.size() == 0) {
                Collections.shuffle(disasters, random);
            }
            mixed.add(sometimesOverlaid(disasters.get(i % disasters.size()), overlays, random));
            mixed.add(episodes.get(i));
        }
        return new FaultSchedule(mixed);
    }

    /** The same schedule, in which every kill also drops the node's unsynced writes. */
    public FaultSchedule withPowerLoss() {
        return new FaultSchedule(episodes.stream()
                .map(episode -> new Episode(episode.steps().stream()
                        .map(step -> step.kind() == FaultKind.KILL ? step.withKind(FaultKind.POWER_LOSS) : step)
                        .toList()))
                .toList());
    }

    List<Episode> episodes() {
        return episodes;
    }

    Stream<Step> steps() {
        return episodes.stream().flatMap(episode -> episode.steps().stream());
    }

    public boolean has(FaultKind kind) {
        return steps().anyMatch(step -> step.kind() == kind);
    }

    /** None loses data: with two coordinators' disks gone at once, no replicated log can survive. */
    private static List<Step> overlays() {
        return builtIn(EPISODES).stream()
                .filter(episode -> episode.steps().size() == 1 && !episode.isForEachNode())
                .map(episode -> episode.steps().getFirst())
                .filter(step -> !step.kind().losesData())
                .toList();
    }

    private static Episode sometimesOverlaid(Episode episode, List<Step> overlays, Random random) {
        List<Step> steps = new ArrayList<>(episode.steps());
        if (random.nextInt(OVERLAID_ONE_IN) == 0 && !episode.isForEachNode()) {
            Step overlay = overlays.get(random.nextInt(overlays.size()));
            steps.add(overlay.later(Duration.ofMillis(random.nextInt(MAX_OVERLAY_OFFSET_MILLIS))));
        }
        return new Episode(steps);
    }

    private static List<Episode> builtIn(String name) {
        try (InputStream in = Objects.requireNonNull(FaultSchedule.class.getResourceAsStream(name))) {
            return parse(new String(in.readAllBytes(), StandardCharsets.UTF_8)).episodes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
