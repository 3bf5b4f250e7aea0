package tipfleet.testing.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static org.junit.platform.engine.discovery.ClassNameFilter.includeClassNamePatterns;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClasspathRoots;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherFactory;
import tipfleet.testing.suite.Job.Kind;

/** Finds both modules' tests. It makes a job of each real-process class, of each long class, and of the rest of each package. */
final class Plan {
    /** Where each module's tests are on this JVM's class path. */
    private static final Map<String, String> MODULES =
            new TreeMap<>(Map.of("product", "target/tipfleet-tests.jar", "lab", "target/test-classes"));

    private static final String EVERY_TAG = "any() | none()";
    private static final String TEST_CLASS = ".*(Test|IT)";

    private static final int UNIT_CORES = 2;
    private static final int UNIT_SECONDS = 2;
    private static final int FLEET_CORES = 4;
    private static final int FLEET_SECONDS = 40;

    /** Twice what a chaos run needs to leave its nodes the optimising compiler. */
    private static final int ALONE_CORES = 16;

    /** The seconds are for one class. */
    private record Size(int seconds, int cores) {}

    private final Path home;
    private final boolean all;
    private final String tags;
    private final int fleetCores;
    private final Map<String, Size> listed = new HashMap<>();

    /** Plans the tests for a machine with this many cores. */
    Plan(Path home, boolean all, int cores) throws IOException {
        this.home = home;
        this.all = all;
        tags = all ? EVERY_TAG : "!tools";
        // The short suite's fleets do with two cores, so that a laptop runs two at once.
        fleetCores = all ? FLEET_CORES : Math.clamp(cores / 2, UNIT_CORES, FLEET_CORES);
        for (String line : Files.readAllLines(home.resolve("scripts/long-tests.txt"))) {
            if (!line.isBlank() && !line.startsWith("#")) {
                String[] words = line.split(" +", -1);
                int width = words.length > 2
                        ? Integer.parseInt(words[2])
                        : size(words[0]).cores();
                listed.put(words[0], new Size(Integer.parseInt(words[1]), width));
            }
        }
    }

    /** Compiles everything again, with the checks, into other folders than the tests run from. */
    Job lint() {
        return job(
                "lint",
                Kind.LINT,
                1,
                List.of(
                        "./mvnw",
                        "-B",
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                        "-Dbuild.folder=target/lint",
                        "test-compile"));
    }

    /** The classes of these simple names, or the whole suite if none is given. The short suite has no long class. */
    List<Job> tests(Set<String> names) throws IOException {
        List<Job> jobs = new ArrayList<>();
        for (String module : MODULES.keySet()) {
            for (Kind kind : List.of(Kind.TESTS, Kind.ALONE)) {
                String selected = "(%s) & %salone".formatted(tags, kind == Kind.ALONE ? "" : "!");
                Map<String, List<Class<?>>> groups = find(module, selected).stream()
                        .filter(type -> names.isEmpty() ? all || !isLong(type) : names.contains(type.getSimpleName()))
                        .collect(groupingBy(
                                type -> names.isEmpty() ? group(type) : type.getSimpleName(), TreeMap::new, toList()));
                for (var group : groups.entrySet()) {
                    List<Class<?>> classes = group.getValue();
                    jobs.add(job(group.getKey(), kind, classes.size(), fork(module, selected, classes)));
                }
            }
        }
        return jobs;
    }

    /** The classes that are named as tests, but in which JUnit finds none. */
    List<Class<?>> withoutTests() {
        List<Class<?>> named = new ArrayList<>();
        for (String module : MODULES.keySet()) {
            named.addAll(ReflectionSupport.findAllClassesInClasspathRoot(
                    root(module).toUri(), type -> type.getEnclosingClass() == null, name -> name.matches(TEST_CLASS)));
            named.removeAll(find(module, EVERY_TAG));
        }
        return named;
    }

    private Path root(String module) {
        return home.resolve(module, MODULES.get(module));
    }

    private Job job(String name, Kind kind, int classes, List<String> command) {
        Size size = size(name);
        return new Job(name, kind, kind == Kind.ALONE ? ALONE_CORES : size.cores(), classes * size.seconds(), command);
    }

    private Size size(String name) {
        return listed.getOrDefault(
                name, startsProcesses(name) ? new Size(FLEET_SECONDS, fleetCores) : new Size(UNIT_SECONDS, UNIT_CORES));
    }

    private String group(Class<?> type) {
        String name = type.getSimpleName();
        return startsProcesses(name) || isLong(type) ? name : type.getPackageName();
    }

    private boolean isLong(Class<?> type) {
        return listed.containsKey(type.getSimpleName());
    }

    private static boolean startsProcesses(String name) {
        return name.endsWith("IT");
    }

    private List<Class<?>> find(String module, String selected) {
        TestPlan found = LauncherFactory.create()
                .discover(request()
                        .selectors(selectClasspathRoots(Set.of(root(module))))
                        .filters(includeClassNamePatterns(TEST_CLASS), TagFilter.includeTags(selected))
                        .build());
        return found.getRoots().stream()
                .flatMap(engine -> found.getChildren(engine).stream())
                .<Class<?>>map(test -> ((ClassSource) test.getSource().orElseThrow()).getJavaClass())
                .distinct()
                .toList();
    }

    /** The options are those that pom.xml gives Surefire and Failsafe. */
    private List<String> fork(String module, String selected, List<Class<?>> classes) throws IOException {
        Path target = home.resolve(module, "target");
        boolean processes = startsProcesses(classes.getFirst().getName());
        Path main =
                processes && module.equals("lab") ? home.resolve("target/tipfleet-lab.jar") : target.resolve("classes");
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-ea",
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx4g",
                "-cp",
                target.resolve("test-classes") + ":" + main + ":"
                        + Files.readString(target.resolve("test.classpath"))));
        command.addAll(
                processes
                        ? List.of(
                                "-XX:TieredStopAtLevel=1",
                                "-Dtipfleet.home=" + home,
                                "-Dtipfleet.jar=" + home.resolve("target/tipfleet.jar"))
                        : List.of("-XX:+UseParallelGC"));
        command.addAll(List.of(Fork.class.getName(), selected));
        classes.stream().map(Class::getName).sorted().forEach(command::add);
        return command;
    }
}
