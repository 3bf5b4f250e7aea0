package tipfleet.runtime.control;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.FleetId;

/** Calls the admin API of whichever coordinator node can answer. Safe for any thread. */
public final class AdminClient {
    public static final String REPLICAS_BEHIND = "replicas_behind";
    public static final String REWINDING = "rewinding";
    public static final String LAST_REPLICA =
            "%s is the last replica that serves, or may soon; --force drains it all the same";

    private static final Duration VIEW_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(10);

    private interface Call<T> {
        T on(URI node) throws IOException, InterruptedException;
    }

    private final ApiClient api;
    private final List<URI> nodes;
    /** A paused node costs a whole timeout, so the one that answered last is asked first. */
    private volatile int preferred;

    /** Takes the URLs of the nodes. */
    public AdminClient(ApiClient api, List<URI> nodes) {
        this.api = api;
        this.nodes = List.copyOf(nodes);
    }

    /** Returns the leader's view if any node can give it, and otherwise some node's own. */
    public FleetView fleet() throws IOException, InterruptedException {
        List<FleetView> leaderless = new ArrayList<>();
        try {
            return firstAnswer(node -> {
                FleetView view = api.get(node.resolve("/v1/fleet"), FleetView.class, VIEW_TIMEOUT);
                if (!view.source().equals(view.leader())) {
                    leaderless.add(view);
                    throw new IOException(node + " cannot reach a leader");
                }
                return view;
            });
        } catch (IOException e) {
            return leaderless.stream().findFirst().orElseThrow(() -> e);
        }
    }

    /** Returns once the change is in the archive, or if that is late, on every coordinator node's disk. */
    public void setDrained(String replica, boolean drained) throws IOException, InterruptedException {
        setDrained(new Drain(replica, drained, false));
    }

    public void setDrained(Drain body) throws IOException, InterruptedException {
        firstAnswer(node -> api.post(node.resolve("/v1/drain"), body, Drain.class, CHANGE_TIMEOUT));
    }

    public FleetId fleetId() throws IOException, InterruptedException {
        return FleetId.parse(firstAnswer(node -> api.get(node.resolve("/v1/identity"), Identity.class, CHANGE_TIMEOUT))
                .fleet());
    }

    /** Throws unless the fleet's archive has the manifest with that key. */
    public void importing(String manifest) throws IOException, InterruptedException {
        firstAnswer(node ->
                api.post(node.resolve("/v1/importing"), new Importing(manifest), Importing.class, CHANGE_TIMEOUT));
    }

    /** Says that the archive has that past. It may be repeated, and must be after {@link #REPLICAS_BEHIND} or {@link #REWINDING}. */
    public void imported(ImportedPast past) throws IOException, InterruptedException {
        firstAnswer(node -> api.post(node.resolve("/v1/imported"), past, ImportedPast.class, CHANGE_TIMEOUT));
    }

    /** Returns once the permit is in the coordinator's log. */
    public void permitRewind(RewindPermit permit) throws IOException, InterruptedException {
        firstAnswer(node -> api.post(node.resolve("/v1/rewind"), permit, RewindPermit.class, CHANGE_TIMEOUT));
    }

    /** Gives a seat to the node at a new address. The node that hears it tells the others. */
    public Move replace(Replacement replacement) throws IOException, InterruptedException {
        return firstAnswer(
                node -> api.post(node.resolve("/v1/members/replace"), replacement, Move.class, CHANGE_TIMEOUT));
    }

    /** The result of a claim, which is false if the archive was the fleet's own already. */
    public record Claim(boolean claimed) {}

    /** Has the leader claim a backup that has taken the archive's place. Returns whether there was one. */
    public boolean claimArchive() throws IOException, InterruptedException {
        try {
            return firstAnswer(
                            node -> api.post(node.resolve("/v1/archive/claim"), Map.of(), Claim.class, CHANGE_TIMEOUT))
                    .claimed();
        } catch (ApiException e) {
            // Release 0.8.0 lacks the route, and takes any backup without a claim.
            if (e.status() == 404) {
                return false;
            }
            throw e;
        }
    }

    /** Lets every node that can be reached found a generation from the archive, although none has a log. */
    public void restore(RestoreWord word) throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (URI node : nodes) {
            try {
                var _ = attempt(
                        node,
                        at -> api.post(at.resolve("/v1/restore" + word.query), Map.of(), Map.class, CHANGE_TIMEOUT),
                        failures);
            } catch (ApiException e) {
                // Once one node has agreed, the restore is under way.
                if (failures.size() == nodes.indexOf(node)) {
                    throw e;
                }
            }
        }
        if (failures.size() == nodes.size()) {
            throw noAnswer(failures);
        }
    }

    private <T> T firstAnswer(Call<T> call) throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        int first = preferred;
        for (int tried = 0; tried < nodes.size(); tried++) {
            int index = (first + tried) % nodes.size();
            Optional<T> answer = attempt(nodes.get(index), call, failures);
            if (answer.isPresent()) {
                preferred = index;
                return answer.get();
            }
        }
        throw noAnswer(failures);
    }

    /** Notes a failure that another node may not have, and throws any other. */
    private static <T> Optional<T> attempt(URI node, Call<T> call, List<String> failures) throws InterruptedException {
        try {
            return Optional.of(call.on(node));
        } catch (IOException e) {
            failures.add(e.getMessage());
        } catch (ApiException e) {
            if (!e.retryable()) {
                throw e;
            }
            failures.add(node.getAuthority() + ": " + e.getMessage());
        }
        return Optional.empty();
    }

    private static IOException noAnswer(List<String> failures) {
        return new IOException("no coordinator could answer: " + String.join("; ", failures));
    }

    /** What the operator says of the coordinator nodes that a restore leaves out. */
    public enum RestoreWord {
        THEY_ARE_DEAD("?force=true"),
        THIS_IS_A_CLONE("?clone=true");

        /** Why a restore with neither word is refused. */
        public static final String NEEDED =
                "the fleet's former coordinator nodes may be alive, here or at another site, and would go on giving older answers."
                        + " If they are dead and will stay so, use --force. If this is a clone with its own copy of the archive, use --clone";

        private final String query;

        RestoreWord(String query) {
            this.query = query;
        }
    }

    /** The answer of {@code GET /v1/identity}. */
    public record Identity(String fleet) {}

    /** The body of {@code POST /v1/importing}. */
    public record Importing(String manifest) {}

    /** The body of {@code POST /v1/drain}. */
    public record Drain(String replica, Boolean drained, Boolean unlessLast) {
        public Drain {
            unlessLast = Boolean.TRUE.equals(unlessLast);
        }
    }

    /** The body of {@code POST /v1/members/replace}. With {@code force}, it needs neither a leader nor the archive. */
    public record Replacement(
            String seat, String address, @Nullable Boolean force) {}
}
