package tipfleet.lab.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.lab.promises.UpFleet.eventually;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.fleet.Child;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Runs the pods of etc/kubernetes as plain processes, with their commands, variables, volumes and probes. Each has a loopback
 * address of its own, and a folder that stands for its root. No scheduler or container engine takes part.
 */
@Tag("tools")
class KubernetesIT {
    private static final Path MANIFESTS = Launcher.HOME.resolve("etc/kubernetes");
    private static final YAMLMapper YAML = new YAMLMapper();

    @TempDir
    private Path folder;

    private final Map<String, Pod> pods = new TreeMap<>();
    private final Map<String, Child> running = new HashMap<>();
    private boolean newFleet = true;
    private int addresses;

    private record Pod(String name, String zone, String address, JsonNode workload) {
        JsonNode spec() {
            return workload.at("/spec/template/spec");
        }

        JsonNode container() {
            return spec().at("/containers/0");
        }
    }

    @AfterEach
    void stop() {
        running.values().forEach(Child::close);
    }

    @Test
    void thePodsMakeAFleetInThreeZonesAndReturnAtNewAddresses() throws Exception {
        readManifests();
        Child.start(
                        folder,
                        Launcher.command(
                                "init",
                                "--dir",
                                folder.resolve("cluster"),
                                "--archive",
                                folder.resolve("archive"),
                                "--coordinators=coordinator-0.coordinator,coordinator-1.coordinator,coordinator-2.coordinator",
                                "--feeds=feed-0.feed,feed-1.feed"))
                .awaitExit(0);
        for (Pod pod : pods.values()) {
            start(pod);
        }
        running.put("publisher", as("publisher", "synthetic", "--block-size=20KB", "--block-interval=500ms"));
        pods.values().forEach(this::awaitProbes);
        eventually(this::zonesOfReplicas, List.of("a", "a", "b", "b", "c", "c")::equals);

        reschedule("coordinator-0");
        newFleet = false;
        running.get("coordinator-1").close();
        Files.move(folder.resolve("data-coordinator-1"), folder.resolve("lost-disk"));
        reschedule("coordinator-1");
        reschedule("replica-0");

        long height = eventually(() -> heightAt("gateway-0"), reached -> reached > 0);
        eventually(() -> heightAt("replica-0"), reached -> reached > height);
    }

    private void readManifests() throws IOException {
        for (JsonNode file :
                YAML.readTree(MANIFESTS.resolve("kustomization.yaml")).get("resources")) {
            List<JsonNode> objects = YAML.readerFor(JsonNode.class)
                    .<JsonNode>readValues(MANIFESTS.resolve(file.asString()))
                    .readAll();
            JsonNode service = objects.get(0);
            JsonNode workload = objects.get(1);
            assertThat(service.at("/spec/selector")).isEqualTo(workload.at("/spec/template/metadata/labels"));
            for (int ordinal = 0; ordinal < workload.at("/spec/replicas").asInt(); ordinal++) {
                schedule(
                        workload.at("/metadata/name").asString() + "-" + ordinal,
                        List.of("a", "b", "c").get(ordinal % 3),
                        workload);
            }
        }
    }

    private Pod schedule(String name, String zone, JsonNode workload) throws IOException {
        Pod scheduled = new Pod(name, zone, "127.0.47." + ++addresses, workload);
        pods.put(name, scheduled);
        Files.write(
                folder.resolve("names"),
                pods.values().stream()
                        .map(pod -> "%s %s.%s"
                                .formatted(
                                        pod.address,
                                        pod.name,
                                        pod.workload.at("/spec/serviceName").asString("none")))
                        .toList());
        return scheduled;
    }

    private void reschedule(String name) throws Exception {
        running.get(name).close();
        Pod pod = schedule(name, pods.get(name).zone, pods.get(name).workload);
        start(pod);
        awaitProbes(pod);
    }

    private void start(Pod pod) throws Exception {
        for (JsonNode container : pod.spec().path("initContainers")) {
            run(pod, container).awaitExit(0);
        }
        running.put(pod.name, run(pod, pod.container()));
    }

    private Child run(Pod pod, JsonNode container) throws IOException {
        Path root = Files.createTempDirectory(folder, pod.name);
        for (JsonNode mount : container.get("volumeMounts")) {
            Path path = Path.of(root + mount.get("mountPath").asString());
            Files.createDirectories(path.getParent());
            Files.createSymbolicLink(path, volume(pod, mount.get("name").asString()));
        }
        ProcessBuilder process = new ProcessBuilder(container
                .get("command")
                .valueStream()
                .map(word -> word.asString().replaceAll("/(etc|var/lib)/tipfleet", root + "$0"))
                .toArray(String[]::new));
        // Java would look the program up in its own PATH, and not in the pod's.
        process.command().addFirst("env");
        Map<String, String> environment = process.environment();
        environment.put("PATH", Launcher.HOME + ":" + System.getenv("PATH"));
        environment.put("HOSTNAME", pod.name);
        environment.put("TIPFLEET_HOST", pod.address);
        environment.put(
                "TIPFLEET_DATA",
                root + "/var/lib/tipfleet/" + pod.container().get("name").asString());
        for (JsonNode variable : container.get("env")) {
            environment.put(variable.get("name").asString(), valueOf(pod, variable.get("valueFrom")));
        }
        Launcher.addJvmOptions(
                process,
                "-XX:MaxRAM="
                        + pod.container()
                                .at("/resources/limits/memory")
                                .asString()
                                .replace("Gi", "g"));
        return startIn(Path.of(root + container.path("workingDir").asString("")), process);
    }

    private Path volume(Pod pod, String name) throws IOException {
        for (JsonNode volume : pod.spec().get("volumes")) {
            if (volume.get("name").asString().equals(name)) {
                return folder.resolve("cluster/hosts")
                        .resolve(volume.at("/secret/secretName").asString())
                        .toRealPath();
            }
        }
        assertThat(pod.workload.at("/spec/volumeClaimTemplates/0/metadata/name").asString())
                .isEqualTo(name);
        return Files.createDirectories(folder.resolve(name + "-" + pod.name));
    }

    private String valueOf(Pod pod, JsonNode source) {
        if (source.at("/configMapKeyRef/name").asString("").equals("new-fleet")) {
            return newFleet ? "yes" : "";
        }
        return switch (source.at("/fieldRef/fieldPath").asString()) {
            case "metadata.name" -> pod.name;
            case "status.podIP" -> pod.address;
            case "metadata.labels['topology.kubernetes.io/zone']" -> pod.zone;
            default -> throw new AssertionError("an unknown source: " + source);
        };
    }

    private void awaitProbes(Pod pod) {
        for (String kind : List.of("livenessProbe", "readinessProbe")) {
            ProcessBuilder curl = new ProcessBuilder(
                    "curl",
                    "-fsSk",
                    "-m",
                    "5",
                    "--noproxy",
                    "*",
                    urlOf(pod, kind).toString());
            eventually(() -> Launcher.run(curl), result -> result.status() == 0);
        }
    }

    private static URI urlOf(Pod pod, String probe) {
        JsonNode get = pod.container().get(probe).get("httpGet");
        return URI.create("%s://%s:%d%s"
                .formatted(
                        get.path("scheme").asString("http"),
                        pod.address,
                        get.get("port").asInt(),
                        get.get("path").asString()));
    }

    private long heightAt(String name) throws Exception {
        return Http.get(urlOf(pods.get(name), "readinessProbe").resolve("/v1/tip"))
                .json()
                .at("/block/height")
                .asLong(-1);
    }

    private List<String> zonesOfReplicas() throws Exception {
        Child status = as("operator", "status", "--json");
        status.process().waitFor(Child.PATIENCE);
        return Http.JSON.readTree(status.output()).get("replicas").findValuesAsString("zone").stream()
                .sorted()
                .toList();
    }

    private Child as(String holder, Object... arguments) throws IOException {
        ProcessBuilder process = Launcher.command(arguments);
        process.environment().put("TIPFLEET_CONFIG", holder + ".conf");
        return startIn(folder.resolve("cluster/hosts").resolve(holder), process);
    }

    private Child startIn(Path directory, ProcessBuilder process) throws IOException {
        Launcher.addJvmOptions(process, "-Djdk.net.hosts.file=" + folder.resolve("names"));
        return Child.start(folder, process.directory(directory.toFile()));
    }
}
