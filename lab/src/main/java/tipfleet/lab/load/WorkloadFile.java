package tipfleet.lab.load;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tipfleet.lab.load.Workload.Burst;
import tipfleet.lab.load.Workload.Keys;
import tipfleet.lab.load.Workload.Kind;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.Units;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A YAML file that describes traffic, and perhaps the ledger to publish under it. docs/load.md has the format. */
public record WorkloadFile(Workload workload, LedgerChoices ledger) {
    private static final YAMLMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();
    private static final long MAX_BYTES = 1_000_000;
    private static final List<String> NAMES =
            List.of("version", "rate", "duration", "warm-up", "mix", "keys", "bursts", "ledger");
    private static final List<String> MIX_NAMES =
            Arrays.stream(Kind.values()).map(WorkloadFile::nameOf).toList();
    private static final List<String> KEY_NAMES =
            List.of("zipf", "miss-percent", "any-age-percent", "next-page-percent", "at-percent");
    private static final List<String> BURST_NAMES = List.of("every", "lasts", "times");
    private static final List<String> LEDGER_NAMES =
            List.of("seed", "block-size", "block-interval", "fork-percent", "accounts", "tokens");

    /** For when no file is given. */
    public static WorkloadFile of(Workload defaults) {
        return new WorkloadFile(defaults, LedgerChoices.NONE);
    }

    public static WorkloadFile read(Path file, Workload defaults) {
        try {
            if (Files.size(file) > MAX_BYTES) {
                throw new IllegalArgumentException("too large for a workload file");
            }
            return parse(Files.readString(file), defaults);
        } catch (IOException e) {
            throw new SetupException("cannot read " + file + " as UTF-8 text: " + e, e);
        } catch (IllegalArgumentException e) {
            throw new SetupException(file + ": " + e.getMessage(), e);
        }
    }

    static WorkloadFile parse(String text, Workload defaults) {
        Section file;
        try {
            file = new Section("", YAML.readTree(text), NAMES);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("not one YAML document: " + e.getOriginalMessage(), e);
        }
        if (!file.isPresent()) {
            throw new IllegalArgumentException("the file has no settings");
        }
        if (requireNonNullElse(file.optional("version", Section::wholeNumber), 1L) != 1) {
            throw new IllegalArgumentException("version: this build reads version 1");
        }
        var workload = new Workload(
                requireNonNullElse(file.optional("rate", Section::number), defaults.rate()),
                requireNonNullElse(file.optional("duration", Units::duration), defaults.duration()),
                requireNonNullElse(file.optional("warm-up", Units::duration), defaults.warmUp()),
                mix(file.section("mix", MIX_NAMES), defaults.mix()),
                keys(file.section("keys", KEY_NAMES), defaults.keys()),
                file.sections("bursts", BURST_NAMES).stream()
                        .map(WorkloadFile::burst)
                        .toList());
        return new WorkloadFile(workload, ledger(file.section("ledger", LEDGER_NAMES)));
    }

    private static Map<Kind, Double> mix(Section mix, Map<Kind, Double> defaults) {
        if (!mix.isPresent()) {
            return defaults;
        }
        return Arrays.stream(Kind.values())
                .collect(Collectors.toMap(
                        kind -> kind, kind -> requireNonNullElse(mix.optional(nameOf(kind), Section::number), 0.0)));
    }

    private static Keys keys(Section keys, Keys usual) {
        double zipf = requireNonNullElse(keys.optional("zipf", Section::number), usual.zipf());
        double miss = requireNonNullElse(keys.optional("miss-percent", Section::number), usual.missPercent());
        double anyAge = requireNonNullElse(keys.optional("any-age-percent", Section::number), usual.anyAgePercent());
        double next = requireNonNullElse(keys.optional("next-page-percent", Section::number), usual.nextPagePercent());
        double at = requireNonNullElse(keys.optional("at-percent", Section::number), usual.atPercent());
        return keys.build(() -> new Keys(zipf, miss, anyAge, next, at));
    }

    private static Burst burst(Section burst) {
        var every = burst.required("every", Units::duration);
        var lasts = burst.required("lasts", Units::duration);
        double times = burst.required("times", Section::number);
        return burst.build(() -> new Burst(every, lasts, times));
    }

    private static LedgerChoices ledger(Section ledger) {
        var choices = new LedgerChoices(
                ledger.optional("seed", Section::wholeNumber),
                ledger.optional("block-size", Units::bytes),
                ledger.optional("block-interval", Units::duration),
                ledger.optional("fork-percent", Section::count),
                ledger.optional("accounts", Section::count),
                requireNonNullElse(ledger.optional("tokens", WorkloadFile::flag), false));
        ledger.build(() -> choices.settings(1));
        return choices;
    }

    private static boolean flag(String text) {
        if (!text.equals("true") && !text.equals("false")) {
            throw new IllegalArgumentException("expected true or false");
        }
        return text.equals("true");
    }

    private static String nameOf(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
