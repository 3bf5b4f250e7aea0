package tipfleet.lab.bench;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Transaction;

/**
 * PostgreSQL on one core with the benchmark's chain, given every advantage: integer keys, a history table that needs
 * no join, all data in its buffers, prepared statements, its best number of connections, and no HTTP or JSON.
 */
final class Postgres implements AutoCloseable {
    static final String BALANCE = "SELECT address, balance, nonce FROM accounts WHERE id = :id;";
    static final String HISTORY = "SELECT * FROM history WHERE id = :id ORDER BY height DESC, index DESC LIMIT 25;";

    private static final String SETTINGS = "-c jit=off"
            + " -c shared_buffers=3GB -c fsync=off -c autovacuum=off -c wal_level=minimal -c max_wal_senders=0"
            + " -c max_wal_size=128MB -c maintenance_work_mem=512MB -c random_page_cost=1 -c track_counts=off"
            + " -c track_activities=off -c plan_cache_mode=force_generic_plan -c enable_bitmapscan=off -c enable_sort=off";

    private final Path programs;
    private final Path folder;
    private final PostgresServer server;
    private final String clientCores;
    private final Dataset data;

    Postgres(Path programs, Path folder, String core, String clientCores, Dataset data) {
        this.programs = programs;
        this.folder = folder;
        server = new PostgresServer(programs, folder, core, SETTINGS);
        this.clientCores = clientCores;
        this.data = data;
    }

    void create() throws IOException, InterruptedException {
        server.create();
        Process psql = new ProcessBuilder(client("psql", "--quiet", "--set=ON_ERROR_STOP=1"))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (PrintWriter sql = new PrintWriter(
                new BufferedWriter(new OutputStreamWriter(psql.getOutputStream(), StandardCharsets.US_ASCII)))) {
            load(sql);
        }
        if (psql.waitFor() != 0) {
            throw new IOException("PostgreSQL did not take the data");
        }
    }

    void restartCold() throws IOException, InterruptedException {
        server.stop();
        Programs.evict(folder);
        server.start();
    }

    double rate(String query, Dataset.Keys keys, int seconds, int connections)
            throws IOException, InterruptedException {
        Path script =
                Files.writeString(folder.resolve("query.sql"), "\\set id " + data.rankExpression(keys) + "\n" + query);
        String output = Programs.run(
                client("pgbench", "-n", "-Mprepared", "-j2", "-c" + connections, "-T" + seconds, "-f" + script));
        return Programs.figure(output, "tps = ([0-9.]+)");
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void load(PrintWriter sql) {
        Map<Address, Integer> ranks = new HashMap<>();
        for (int rank = 0; rank < data.knownAccounts(); rank++) {
            ranks.put(data.address(rank), rank);
        }
        sql.print("""
                BEGIN;
                CREATE TABLE accounts (id int, address bytea, balance numeric, nonce bigint);
                CREATE TABLE history (id int, height bigint, index int, block bytea, hash bytea, sender bytea,
                    recipient bytea, value numeric, fee numeric, nonce bigint, succeeded boolean, data bytea);
                COPY history FROM STDIN (FREEZE);
                """);
        Map<Integer, Account> accounts = new HashMap<>();
        for (SyntheticBlock synthetic : data.chain) {
            Block block = synthetic.toBlock();
            for (int index = 0; index < block.transactions().size(); index++) {
                Transaction paid = block.transactions().get(index);
                String rest = row(
                        block.height(),
                        index,
                        block.hash(),
                        paid.hash(),
                        paid.from(),
                        paid.to(),
                        paid.value(),
                        paid.fee(),
                        paid.nonce(),
                        paid.succeeded(),
                        paid.data());
                sql.println(ranks.get(paid.from()) + "\t" + rest);
                if (paid.to() != null && !paid.to().equals(paid.from())) {
                    sql.println(ranks.get(paid.to()) + "\t" + rest);
                }
            }
            block.accounts().forEach(account -> accounts.put(ranks.getOrDefault(account.address(), -1), account));
        }
        sql.print("\\.\nCOPY accounts FROM STDIN (FREEZE);\n");
        accounts.forEach((id, account) -> sql.println(row(id, account.address(), account.balance(), account.nonce())));
        sql.print("""
                \\.
                CREATE UNIQUE INDEX ON accounts (id) INCLUDE (address, balance, nonce);
                CREATE INDEX ON history (id, height DESC, index DESC);
                COMMIT;
                VACUUM ANALYZE;
                """);
    }

    private static String row(Object... values) {
        StringJoiner row = new StringJoiner("\t");
        for (Object value : values) {
            String text = value == null ? "\\N" : value.toString();
            row.add(text.startsWith("0x") ? "\\\\" + text.substring(1) : text);
        }
        return row.toString();
    }

    private List<String> client(String program, String... arguments) {
        List<String> command = new ArrayList<>(Programs.on(clientCores, programs.resolve(program)));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--host=127.0.0.1", "--port=" + server.port(), "--username=bench", "postgres"));
        return command;
    }
}
