package tipfleet.coordinator.node;

import static tipfleet.runtime.net.CredentialRole.COORDINATOR;
import static tipfleet.runtime.net.CredentialRole.MONITOR;
import static tipfleet.runtime.net.CredentialRole.OPERATOR;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.coordinator.raft.MemberStatus;
import tipfleet.coordinator.raft.RaftMember;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.RewindPermit;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.Outcome;
import tipfleet.runtime.control.AdminClient;
import tipfleet.runtime.control.AdminClient.Drain;
import tipfleet.runtime.control.AdminClient.Replacement;
import tipfleet.runtime.control.FleetView;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.net.ApiCall;
import tipfleet.runtime.net.ApiClient;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.net.ApiServer;
import tipfleet.runtime.net.FleetIdentity;
import tipfleet.runtime.os.FleetId;

/** The admin API. A follower passes on to the leader what only that node knows or can do. */
final class AdminRoutes {
    private static final Logger LOG = LoggerFactory.getLogger(AdminRoutes.class);
    /** Asks a node to answer by itself, so that no call is passed on twice. */
    private static final String LOCAL = "local";

    private static final Duration VIEW_TIMEOUT = Duration.ofMillis(400);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

    /** Leaves time for the commit, within that of a call that is passed on. */
    private static final Duration RECORD_PATIENCE = Duration.ofSeconds(4);

    /** Two seconds, since the node that is being replaced may have led a moment ago. */
    private static final int LOOKS_FOR_A_LEADER = 20;

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

    private final CoordinatorHost host;
    private final RaftMember member;
    private final MoveRegister moves;
    private final ArchivedMoves archivedMoves;
    private final FleetReporter reporter;
    private final ApiClient api;
    private final PermitCheck check;
    private final PastCheck pastCheck;
    private final ArchiveBinding binding;
    private final RestoreCheck restoreCheck;

    AdminRoutes(
            CoordinatorHost host,
            MoveRegister moves,
            ArchivedMoves archivedMoves,
            FleetReporter reporter,
            ApiClient api,
            PermitCheck check,
            PastCheck pastCheck,
            ArchiveBinding binding,
            RestoreCheck restoreCheck) {
        this.restoreCheck = restoreCheck;
        this.pastCheck = pastCheck;
        this.binding = binding;
        this.check = check;
        this.archivedMoves = archivedMoves;
        this.host = host;
        this.member = host.member();
        this.moves = moves;
        this.reporter = reporter;
        this.api = api;
    }

    void addTo(ApiServer server, FleetIdentity identity) {
        server.route("GET", "/v1/fleet", Set.of(OPERATOR, MONITOR, COORDINATOR), this::fleet)
                .route("POST", "/v1/drain", this::drain)
                .route("GET", "/v1/identity", call -> identify(call, identity.id()))
                .route("POST", "/v1/importing", this::importing)
                .route("POST", "/v1/imported", this::imported)
                .route("POST", "/v1/members/replace", this::replace)
                .route("POST", "/v1/restore", this::restore)
                .route("POST", "/v1/archive/claim", this::claimArchive)
                .route("POST", "/v1/rewind", this::permitRewind);
    }

    private void fleet(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters(LOCAL);
        Optional<URI> leader = atLeader(call, "/v1/fleet");
        FleetView view = leader.isPresent() ? leadersView(leader.get()) : null;
        call.setHeader("Cache-Control", "no-store");
        call.respondJson(200, view != null ? view : reporter.view());
    }

    private @Nullable FleetView leadersView(URI leader) throws InterruptedException {
        try {
            return api.get(leader, FleetView.class, VIEW_TIMEOUT);
        } catch (IOException | ApiException e) {
            LOG.debug("answering from this node's own log, since the leader gave no view", e);
            return null;
        }
    }

    private void drain(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters(LOCAL);
        Drain drain = required("the body", call.json(Drain.class));
        required("replica", drain.replica());
        required("drained", drain.drained());
        if (!forwarded(call, "/v1/drain", drain)) {
            switch (commit(new Command.Drain(drain.replica(), drain.drained(), drain.unlessLast()))) {
                case Outcome.Ignored _ ->
                    throw new ApiException(404, "unknown_replica", "the fleet has no replica " + drain.replica());
                case Outcome.LastReplica _ ->
                    throw new ApiException(409, "last_replica", AdminClient.LAST_REPLICA.formatted(drain.replica()));
                default -> requireDurable();
            }
        }
        reporter.forgetObservation();
        call.respondJson(200, drain);
    }

    /** One old disk can undo what has merely committed. */
    private void requireDurable() throws InterruptedException {
        if (!host.records().awaitLast(RECORD_PATIENCE)) {
            throw new ApiException(
                    503,
                    "not_durable",
                    "the change is in force, but neither the archive nor every coordinator node has it yet; repeat it later");
        }
    }

    private static void identify(ApiCall call, @Nullable FleetId fleet) throws IOException {
        call.allowOnlyParameters();
        if (fleet == null) {
            throw new ApiException(503, "no_fleet_id", "this node does not know its fleet's id yet");
        }
        call.respondJson(200, new AdminClient.Identity(fleet.toString()));
    }

    private void importing(ApiCall call) throws IOException {
        call.allowOnlyParameters();
        AdminClient.Importing body = required("the body", call.json(AdminClient.Importing.class));
        pastCheck.requireManifest(required("manifest", body.manifest()));
        call.respondJson(200, body);
    }

    private void imported(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters(LOCAL);
        ImportedPast past = required("the body", call.json(ImportedPast.class));
        if (past.firstHeight() < 0 || past.firstHeight() >= past.ownFirstHeight()) {
            throw ApiException.badRequest("firstHeight: expected a height below ownFirstHeight");
        } else if (!forwarded(call, "/v1/imported", past)) {
            pastCheck.require(past, host.observe().join().status());
            commit(new Command.ImportPast(past));
            PastCheck.requireTaken(past, host.observe().join().status().chain());
        }
        call.respondJson(200, past);
    }

    private void permitRewind(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters(LOCAL);
        RewindPermit permit = required("the body", call.json(RewindPermit.class));
        required("to", permit.to());
        if (!forwarded(call, "/v1/rewind", permit)) {
            check.require(permit, host.observe().join().status().chain());
            commit(new Command.PermitRewind(permit));
        }
        call.respondJson(200, permit);
    }

    /** Has the leader do it, unless this node leads. */
    private boolean forwarded(ApiCall call, String path, Object body) throws InterruptedException {
        Optional<URI> leader = atLeader(call, path);
        if (leader.isPresent()) {
            try {
                api.post(leader.get(), body, body.getClass(), COMMIT_TIMEOUT);
            } catch (IOException e) {
                throw new ApiException(503, "no_leader", "the leader did not answer: " + e.getMessage());
            }
        }
        return leader.isPresent();
    }

    private Outcome commit(Command command) throws InterruptedException {
        try {
            return host.propose(command).get(COMMIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof ApiException refusal ? refusal : new IllegalStateException(e);
        } catch (TimeoutException e) {
            throw new ApiException(503, "not_committed", "the change has not committed yet, and still may");
        }
    }

    private void replace(ApiCall call) throws IOException, InterruptedException {
        call.allowOnlyParameters();
        Replacement replacement = required("the body", call.json(Replacement.class));
        String seat = knownSeat(replacement.seat());
        Move move;
        try {
            move = moves.draft(seat, Endpoint.parse(required("address", replacement.address())));
        } catch (IllegalArgumentException e) {
            throw ApiException.badRequest("address: " + e.getMessage());
        }
        if (!Boolean.TRUE.equals(replacement.force())) {
            fenceOut(move);
        }
        moves.learn(List.of(move));
        call.respondJson(200, move);
    }

    /** The old process may be alive. A quorum keeps it out of this generation, and the archive out of any later one. */
    private void fenceOut(Move move) throws InterruptedException {
        String remedy = ". If the old process of " + move.seat() + " is dead and will stay so, use --force";
        for (int look = 0; member.leader().isEmpty() && look < LOOKS_FOR_A_LEADER; look++) {
            Thread.sleep(LOOK_INTERVAL);
        }
        if (member.leader().isEmpty()) {
            throw new ApiException(
                    503,
                    "no_leader",
                    "this node knows no leader, so the silent nodes may be serving behind a partition" + remedy);
        }
        try {
            archivedMoves.store(move);
        } catch (IOException e) {
            throw new ApiException(
                    503, "archive_away", "the archive cannot store the move: " + e.getMessage() + remedy);
        }
    }

    private void restore(ApiCall call) throws IOException {
        call.allowOnlyParameters("force", "clone");
        boolean clone = isSet(call, "clone");
        RestoreCheck.requireWord(isSet(call, "force"), clone);
        LOG.warn("an operator has asked for a restore from the archive");
        try {
            if (member.status().role() == MemberStatus.Role.BLANK) {
                SpareRecord.reinstate(restoreCheck.marked());
            }
            if (clone) {
                restoreCheck.requireUnusedBackup();
            }
            if (member.status().role() == MemberStatus.Role.BLANK || isLeft()) {
                archivedMoves.forgetUnknown();
            }
        } catch (IOException e) {
            throw new ApiException(503, "archive_away", "cannot restore from the archive: " + e.getMessage());
        }
        if (clone) {
            member.restoreAsClone();
        } else {
            member.restore();
        }
        call.respondJson(200, Map.of());
    }

    /** A coordinator that has kept its quorum founds no generation, so its restore is only the claim. */
    private void claimArchive(ApiCall call) throws IOException {
        call.allowOnlyParameters();
        if (!host.isLeading()) {
            throw new ApiException(503, "no_leader", "only the leader claims the archive");
        }
        Chain chain = host.observe().join().status().chain();
        boolean needsClaim;
        try {
            needsClaim = binding.needsClaim(chain);
            if (needsClaim) {
                binding.refusal(chain).ifPresent(reason -> {
                    throw new ApiException(409, "other_history", reason);
                });
                binding.claim();
            }
        } catch (IOException e) {
            throw new ApiException(503, "archive_away", "cannot claim the archive: " + e.getMessage());
        }
        call.respondJson(200, new AdminClient.Claim(needsClaim));
    }

    private static boolean isSet(ApiCall call, String flag) {
        return switch (call.parameter(flag)) {
            case null -> false;
            case "false" -> false;
            case "true" -> true;
            default -> throw ApiException.badRequest(flag + ": expected true or false");
        };
    }

    /** If the archive cannot tell, the founding waits for it and says so. */
    private boolean isLeft() {
        return !member.status().role().votes()
                && member.isLeft().exceptionally(_ -> false).join();
    }

    /** Where to pass the call on to, if anywhere. */
    private Optional<URI> atLeader(ApiCall call, String path) {
        return member.leader()
                .filter(leader -> call.parameter(LOCAL) == null
                        && !leader.equals(member.group().self()))
                .map(leader -> api.uri(moves.book().endpoint(leader), path + "?" + LOCAL + "=true"));
    }

    private String knownSeat(String seat) {
        if (!moves.book().seats().contains(required("seat", seat))) {
            throw new ApiException(
                    404, "unknown_seat", "the coordinators are " + moves.book().seats() + ", not " + seat);
        }
        return seat;
    }

    private static <T> T required(String name, @Nullable T value) {
        if (value == null) {
            throw ApiException.badRequest(name + " is missing");
        }
        return value;
    }
}
