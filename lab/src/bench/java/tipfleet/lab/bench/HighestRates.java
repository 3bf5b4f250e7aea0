package tipfleet.lab.bench;

import static tipfleet.lab.bench.Dataset.Keys.UNIFORM;
import static tipfleet.lab.bench.Dataset.Keys.ZIPF;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tipfleet.lab.bench.Dataset.Keys;
import tipfleet.lab.bench.Programs.Running;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.Installation;
import tipfleet.runtime.net.Mappers;
import tipfleet.runtime.os.Folders;

/**
 * Each server's highest rate on the one core, with the ledger standing still. A shared host's speed drifts, so the
 * servers take short turns, and each figure and ratio is the median of its rounds.
 */
final class HighestRates {
    private static final int ROUNDS = 5;
    private static final int TURN_SECONDS = 2;
    private static final int WARM_UP_SECONDS = 30;
    private static final int COLD_SECONDS = 5;
    private static final List<Integer> POSTGRES_CONNECTIONS = List.of(2, 4, 16, 64);

    private final Rig rig;
    private final Wrk wrk;
    private final Dataset data;
    private final URI replica;
    private final URI nginx = freeUrl();
    private final Path tip;
    private final Path mix;

    HighestRates(Rig rig, Dataset data) throws IOException {
        this.rig = rig;
        this.data = data;
        wrk = rig.wrk();
        replica = rig.replica().url();
        tip = wrk.paths("tip", () -> "/v1/tip");
        mix = wrk.paths("mix", () -> data.mixed(ZIPF));
    }

    void warm(Postgres postgres) throws Exception {
        try (Running _ = startNginx()) {
            wrk.rate(replica, mix, WARM_UP_SECONDS);
            for (Keys keys : Keys.values()) {
                besidePostgres("balance, " + keys, () -> data.balance(keys), postgres, Postgres.BALANCE, keys);
                besidePostgres("history, " + keys, () -> data.history(keys), postgres, Postgres.HISTORY, keys);
            }
            otherRoutes();
            overload();
            tipCheck();
        }
    }

    private void besidePostgres(String name, Supplier<String> paths, Postgres postgres, String query, Keys keys)
            throws Exception {
        postgres.rate(query, keys, 2 * TURN_SECONDS, 4);
        double best = 0;
        int bestConnections = 0;
        for (int connections : POSTGRES_CONNECTIONS) {
            double rate = postgres.rate(query, keys, 1, connections);
            bestConnections = rate > best ? connections : bestConnections;
            best = Math.max(best, rate);
        }
        int connections = bestConnections;
        alternate(
                name,
                wrk.paths(name, paths),
                ROUNDS,
                List.of(
                        ceiling(),
                        new Rival(
                                "PostgreSQL, " + connections + " connections",
                                () -> postgres.rate(query, keys, TURN_SECONDS, connections))));
    }

    private void otherRoutes() throws Exception {
        String oldBlock =
                "/v1/blocks/" + data.chain.get(data.chain.size() / 4).header().height() + "/transactions";
        String cursor = Mappers.JSON
                .readTree(Rig.get(replica, oldBlock))
                .at("/data/next")
                .asString();
        route("tip", () -> "/v1/tip");
        route("block", data::block);
        route("transaction, any age", data::transaction);
        route("20 balances, ZIPF", () -> data.balances(ZIPF));
        route("page of a block", data::blockPage);
        route("old page of the largest account", deepPages(cursor));
        route("standard mix, ZIPF", () -> data.mixed(ZIPF));
        route("standard mix, UNIFORM", () -> data.mixed(UNIFORM));
    }

    /** Consecutive pages of the busiest account, far from its newest, and too many for the answer cache to hold. */
    private Supplier<String> deepPages(String start) throws IOException {
        String history = "/v1/accounts/" + data.address(0) + "/transactions?cursor=";
        List<String> pages = new ArrayList<>();
        for (String cursor = start; cursor != null && pages.size() < 20_000; ) {
            pages.add(history + cursor);
            cursor = Mappers.JSON
                    .readTree(Rig.get(replica, history + cursor + "&limit=1"))
                    .at("/data/next")
                    .stringValue(null);
        }
        int[] next = {0};
        return () -> pages.get(next[0]++ % pages.size());
    }

    private void route(String name, Supplier<String> paths) throws Exception {
        alternate(name, wrk.paths(name, paths), 3, List.of(ceiling()));
    }

    /** Clients that retry a refusal at once, which no balancer would: the offered load has no limit. */
    private void overload() throws Exception {
        Path hits = wrk.paths("overload", () -> data.history(UNIFORM));
        for (int connections : List.of(Wrk.CONNECTIONS, 4000, Wrk.CONNECTIONS, 4000)) {
            Wrk.Result result = wrk.run(replica, hits, 5, connections);
            System.out.printf(
                    "history, UNIFORM, %,d connections: %,.0f answers/s, %,.0f refusals/s, p99 %s%n",
                    connections,
                    result.perSecond() - result.failuresPerSecond(),
                    result.failuresPerSecond(),
                    result.p99());
        }
    }

    private void tipCheck() throws Exception {
        Path copy = rig.folder().resolve("unchecked");
        URI url = freeUrl();
        rig.replica().stop();
        Programs.run(List.of("cp", "-r", rig.replica().data().toString(), copy.toString()));
        rig.startReplica();
        List<String> command = Programs.on(
                rig.core(),
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "@" + Installation.etc("jvm/replica.options"),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                UncheckedServer.class.getName(),
                copy,
                data.chain.getLast().header().hash(),
                url.getPort());
        try (Running _ = Running.start(command, rig.folder().resolve("unchecked.log"))) {
            for (URI server : List.of(replica, url)) {
                Rig.awaitReady(server);
                wrk.rate(server, tip, WARM_UP_SECONDS / 2);
            }
            alternate(
                    "tip",
                    tip,
                    2 * ROUNDS + 1,
                    List.of(new Rival("no tip check", () -> wrk.rate(url, tip, TURN_SECONDS))));
        }
        Folders.delete(copy);
    }

    /** The first seconds after a restart, with none of the data in memory. */
    void cold(Postgres postgres) throws Exception {
        for (boolean history : List.of(false, true)) {
            Path paths = wrk.paths("cold", () -> history ? data.history(UNIFORM) : data.balance(UNIFORM));
            rig.replica().stop();
            Programs.evict(rig.replica().data());
            rig.startReplica();
            Rig.awaitReady(replica);
            Wrk.Result result = wrk.run(replica, paths, COLD_SECONDS, Wrk.CONNECTIONS);
            double ours = result.perSecond() - result.failuresPerSecond();
            postgres.restartCold();
            double theirs = postgres.rate(history ? Postgres.HISTORY : Postgres.BALANCE, UNIFORM, COLD_SECONDS, 16);
            System.out.printf(
                    "%s, UNIFORM, cold: %,.0f/s; PostgreSQL %,.0f/s%n", history ? "history" : "balance", ours, theirs);
        }
    }

    private record Rival(String name, Callable<Double> turn) {}

    private Rival ceiling() {
        return new Rival("nginx", () -> wrk.rate(nginx, tip, TURN_SECONDS));
    }

    private void alternate(String name, Path paths, int rounds, List<Rival> rivals) throws Exception {
        wrk.rate(replica, paths, 2 * TURN_SECONDS);
        double[][] rates = new double[rivals.size() + 1][rounds];
        for (int round = 0; round < rounds; round++) {
            rates[0][round] = wrk.rate(replica, paths, TURN_SECONDS);
            for (int i = 0; i < rivals.size(); i++) {
                rates[i + 1][round] = rivals.get(i).turn().call();
            }
        }
        System.out.printf("%s: %,.0f/s", name, sorted(rates[0])[rounds / 2]);
        for (int i = 0; i < rivals.size(); i++) {
            double[] theirs = rates[i + 1];
            double[] ratios = sorted(IntStream.range(0, rounds)
                    .mapToDouble(round -> rates[0][round] / theirs[round])
                    .toArray());
            System.out.printf(
                    "; %.2f (%.2f-%.2f) of %s at %,.0f/s",
                    ratios[rounds / 2],
                    ratios[0],
                    ratios[rounds - 1],
                    rivals.get(i).name(),
                    sorted(theirs)[rounds / 2]);
        }
        System.out.println();
    }

    private static double[] sorted(double[] values) {
        return Arrays.stream(values).sorted().toArray();
    }

    private Running startNginx() throws IOException {
        Path settings = Files.writeString(
                rig.folder().resolve("nginx.conf"), """
                daemon off; master_process off; pid nginx.pid; events {}
                http {
                    access_log off; keepalive_requests 1000000000; default_type application/json;
                    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; scgi_temp_path .; uwsgi_temp_path .;
                    server { listen %s; return 200 '%s'; }
                }
                """.formatted(nginx.getAuthority(), "x".repeat(300)));
        return Running.start(
                Programs.on(rig.core(), "nginx", "-p", rig.folder(), "-c", settings, "-e", "stderr"),
                rig.folder().resolve("nginx.log"));
    }

    private static URI freeUrl() {
        return URI.create("http://127.0.0.1:" + FreePorts.findRange(1));
    }
}
