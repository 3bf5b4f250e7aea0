package tipfleet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static tipfleet.runtime.net.CredentialRole.COORDINATOR;
import static tipfleet.runtime.net.CredentialRole.FEED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.authority.ClusterFolder;
import tipfleet.runtime.authority.CredentialHolder;
import tipfleet.runtime.control.Seats;
import tipfleet.runtime.net.CredentialRole;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.SetupException;
import tipfleet.runtime.os.TextFiles;
import tipfleet.storage.archive.ArchiveLocation;

/**
 * A fleet's named hosts and its archive, from which every role's settings file follows.
 *
 * @param gatewaysArchive the archive with keys that only read, or null if gateways get none. Clients reach gateways, so they never get the
 *     writers' keys
 */
record Deployment(
        Seats coordinators,
        Map<String, Endpoint> feeds,
        ArchiveLocation archive,
        @Nullable ArchiveLocation gatewaysArchive) {
    // Apart, so that one host can run any of the roles together.
    private static final int COORDINATOR_PORT = 7100;
    private static final int FEED_PORT = 7110;
    private static final int REPLICA_PORT = 7120;
    static final String ARCHIVE_KEYS = "archive-keys";
    private static final Set<CredentialRole> NAMED = Set.of(COORDINATOR, FEED, CredentialRole.ANY);

    static Deployment of(
            List<String> coordinators, List<String> feeds, ArchiveLocation archive, @Nullable Path gatewaysKeys) {
        Deployment deployment = SetupException.validated(() -> new Deployment(
                new Seats(nodes(COORDINATOR, coordinators, COORDINATOR_PORT)),
                nodes(FEED, feeds, FEED_PORT),
                archive,
                gatewaysKeys == null ? null : archive.withReadersKeys(gatewaysKeys)));
        for (String feed : deployment.feeds.keySet()) {
            if (deployment.coordinators.endpoints().containsKey(feed)) {
                throw new SetupException("a feed and a coordinator are both named " + feed);
            }
        }
        return deployment;
    }

    /** Issues the credentials that are missing, and writes the settings beside each. */
    void writeTo(ClusterFolder cluster) throws IOException, GeneralSecurityException {
        byte[] writersKeys = keysOf(archive);
        byte[] readersKeys = keysOf(gatewaysArchive);
        coordinators
                .endpoints()
                .forEach((id, node) -> cluster.issue(new CredentialHolder(id, COORDINATOR, node.host())));
        feeds.forEach((id, node) -> cluster.issue(new CredentialHolder(id, FEED, node.host())));
        for (CredentialRole role : CredentialRole.values()) {
            if (!NAMED.contains(role) && cluster.holders().stream().noneMatch(holder -> holder.role() == role)) {
                cluster.issue(new CredentialHolder(role.toString(), role, null));
            }
        }
        cluster.save();
        for (CredentialHolder holder : cluster.holders()) {
            List<String> settings = settings(holder);
            if (settings.contains("archive-credentials=" + ARCHIVE_KEYS)) {
                DurableFiles.writePrivate(
                        cluster.folder(holder).resolve(ARCHIVE_KEYS),
                        holder.role() == CredentialRole.GATEWAY ? readersKeys : writersKeys);
            }
            if (!settings.isEmpty()) {
                write(cluster.folder(holder).resolve(holder.role() + ".conf"), settings);
            }
        }
    }

    private static byte[] keysOf(@Nullable ArchiveLocation location) throws IOException {
        String file = location == null ? null : location.credentialsFile();
        return file == null ? new byte[0] : Files.readAllBytes(Path.of(file));
    }

    /** Keeps the lines that the operator has added below ours. */
    private static void write(Path file, List<String> settings) throws IOException {
        List<String> lines = new ArrayList<>(List.of("# Paths are relative to this folder.", "credentials=."));
        lines.addAll(settings);
        lines.add(SettingsFile.OWN_SETTINGS);
        if (Files.exists(file)) {
            TextFiles.lines(file).stream()
                    .dropWhile(line -> !line.equals(SettingsFile.OWN_SETTINGS))
                    .skip(1)
                    .forEach(lines::add);
        }
        DurableFiles.write(file, (String.join("\n", lines) + "\n").getBytes(UTF_8));
    }

    private List<String> settings(CredentialHolder holder) {
        String seats = "coordinators=" + coordinators;
        return switch (holder.role()) {
            case COORDINATOR -> named(holder, coordinators.endpoints());
            case FEED -> named(holder, feeds);
            case REPLICA -> node(holder, REPLICA_PORT);
            case GATEWAY -> {
                List<String> settings = new ArrayList<>(List.of("host=0.0.0.0", seats));
                yield gatewaysArchive == null ? settings : withArchive(settings, gatewaysArchive);
            }
            case OPERATOR, MONITOR -> List.of(seats);
            case PUBLISHER ->
                List.of("feed="
                        + feeds.values().stream().map(feed -> "https://" + feed).collect(joining(",")));
            case ANY -> List.of();
        };
    }

    private List<String> named(CredentialHolder holder, Map<String, Endpoint> nodes) {
        Endpoint node = nodes.get(holder.name());
        if (node == null) {
            return List.of();
        }
        List<String> settings = node(holder, node.port());
        settings.addFirst("id=" + holder.name());
        return settings;
    }

    private List<String> node(CredentialHolder holder, int port) {
        List<String> settings = new ArrayList<>(List.of(
                "host=0.0.0.0",
                "port=" + port,
                "data=/var/lib/tipfleet/" + holder.role(),
                "coordinators=" + coordinators));
        return withArchive(settings, archive);
    }

    private static List<String> withArchive(List<String> settings, ArchiveLocation archive) {
        List<String> options = new ArchiveLocation(
                        archive.place(),
                        archive.endpoint(),
                        archive.region(),
                        archive.credentialsFile() == null ? null : ARCHIVE_KEYS)
                .options();
        for (int at = 0; at < options.size(); at += 2) {
            String value = options.get(at + 1);
            settings.add(options.get(at).substring(2) + "=" + (value.contains(" ") ? '"' + value + '"' : value));
        }
        return settings;
    }

    private static Map<String, Endpoint> nodes(CredentialRole role, List<String> given, int usualPort) {
        Map<String, Endpoint> nodes = new LinkedHashMap<>();
        for (String text : given) {
            int equals = text.indexOf('=');
            String id = equals < 0
                    ? role + "-" + nodes.size()
                    : text.substring(0, equals).strip();
            String address = text.substring(equals + 1).strip();
            Endpoint node = Hosts.isValid(address) || !address.contains(":")
                    ? new Endpoint(address, usualPort)
                    : Endpoint.parse(address);
            if (nodes.put(id, Seats.requireNodeAddress(node)) != null) {
                throw new IllegalArgumentException(id + " is listed twice");
            }
        }
        return nodes;
    }
}
