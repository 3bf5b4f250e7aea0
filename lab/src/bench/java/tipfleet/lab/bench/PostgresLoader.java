package tipfleet.lab.bench;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import tipfleet.lab.synthetic.Destination;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Transaction;

/**
 * Stores a ledger without forks in PostgreSQL, by binary COPY. Helper connections copy a block's payments side by side.
 * Queries ignore those until the block's own transaction, which has its accounts and its header, commits.
 */
final class PostgresLoader implements Destination, AutoCloseable {
    /** A payment's {@code place} is its height, followed by this many bits of its index. */
    static final int INDEX_BITS = 20;

    // A payment repeats its block's hash and time, to save a join. Spare room in a page lets an account be updated in
    // it.
    private static final String SCHEMA = """
            CREATE TABLE blocks (height bigint PRIMARY KEY, hash bytea UNIQUE, parent bytea, time bigint, payments bigint);
            CREATE TABLE accounts (address bytea PRIMARY KEY, balance numeric, nonce bigint) WITH (fillfactor = 80);
            CREATE TABLE payments (place bigint, time bigint, nonce bigint, succeeded boolean, block bytea, hash bytea,
                sender bytea, recipient bytea, value numeric, fee numeric, data bytea);
            CREATE INDEX ON payments (hash);
            CREATE INDEX ON payments (sender, place);
            CREATE INDEX ON payments (recipient, place);
            CREATE TEMPORARY TABLE changed (LIKE accounts) ON COMMIT DELETE ROWS;
            """;
    private static final String UPDATE_ACCOUNTS = """
            INSERT INTO accounts SELECT * FROM changed ORDER BY address
            ON CONFLICT (address) DO UPDATE SET balance = excluded.balance, nonce = excluded.nonce
            """;
    private static final byte[] COPY_HEADER =
            "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

    private final Connection main;
    private final List<Connection> helpers = new ArrayList<>();
    private Optional<BlockHeader> tip = Optional.empty();

    /** With no helpers, a whole block is one transaction. */
    PostgresLoader(int port, int helperCount) throws SQLException {
        String url = "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=bench";
        main = DriverManager.getConnection(url);
        execute(SCHEMA);
        main.setAutoCommit(false);
        while (helpers.size() < helperCount) {
            helpers.add(DriverManager.getConnection(url));
        }
    }

    @Override
    public Progress progress() {
        return new Progress(tip, tip, List.of());
    }

    @Override
    public void postDeep(List<Block> branch) {
        throw new UnsupportedOperationException("these tables cannot follow a fork");
    }

    @Override
    public Duration post(Block block, PostTerms placement) throws InterruptedException {
        try (var threads = Executors.newCachedThreadPool()) {
            List<Future<?>> copies = new ArrayList<>();
            for (Connection helper : helpers) {
                int part = copies.size();
                copies.add(threads.submit(() -> {
                    copyPayments(helper, block, part, helpers.size());
                    return null;
                }));
            }
            if (helpers.isEmpty()) {
                copyPayments(main, block, 0, 1);
            }
            copyAccountsAndHeader(block);
            for (Future<?> copy : copies) {
                copy.get();
            }
            main.commit();
        } catch (SQLException | IOException | ExecutionException e) {
            throw new IllegalStateException("PostgreSQL did not take block " + block.header(), e);
        }
        tip = Optional.of(block.header());
        return Duration.ZERO;
    }

    @Override
    public void close() throws SQLException {
        for (Connection helper : helpers) {
            helper.close();
        }
        main.close();
    }

    private void copyAccountsAndHeader(Block block) throws SQLException, IOException {
        try (var rows = new Copy(main, "changed")) {
            for (Account account : block.accounts()) {
                rows.add(account.address(), account.balance(), account.nonce());
            }
        }
        execute(UPDATE_ACCOUNTS);
        try (var rows = new Copy(main, "blocks")) {
            long count = block.transactions().size();
            rows.add(block.height(), block.hash().toBytes(), block.parent().toBytes(), block.time(), count);
        }
    }

    private static void copyPayments(Connection connection, Block block, int part, int parts)
            throws SQLException, IOException {
        try (var rows = new Copy(connection, "payments")) {
            for (int index = part; index < block.transactions().size(); index += parts) {
                Transaction paid = block.transactions().get(index);
                rows.add(
                        (block.height() << INDEX_BITS) + index,
                        block.time(),
                        paid.nonce(),
                        paid.succeeded(),
                        block.hash().toBytes(),
                        paid.hash().toBytes(),
                        paid.from(),
                        paid.to(),
                        paid.value(),
                        paid.fee(),
                        paid.data().array());
            }
        }
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = main.createStatement()) {
            statement.execute(sql);
        }
    }

    /** One COPY in PostgreSQL's binary format. */
    private record Copy(DataOutputStream out) implements AutoCloseable {
        Copy(Connection connection, String table) throws SQLException, IOException {
            this(new DataOutputStream(new BufferedOutputStream(new PGCopyOutputStream(
                    connection.unwrap(PGConnection.class), "COPY " + table + " FROM STDIN (FORMAT binary)"))));
            out.write(COPY_HEADER);
        }

        void add(Object... fields) throws IOException {
            out.writeShort(fields.length);
            for (Object field : fields) {
                switch (field) {
                    case null -> out.writeInt(-1);
                    case Boolean flag -> bytes(new byte[] {(byte) (flag ? 1 : 0)});
                    case Address address -> bytes(address.toBytes());
                    case Amount amount -> numeric(amount.digits());
                    case Long number -> {
                        out.writeInt(Long.BYTES);
                        out.writeLong(number);
                    }
                    default -> bytes((byte[]) field);
                }
            }
        }

        private void bytes(byte[] value) throws IOException {
            out.writeInt(value.length);
            out.write(value);
        }

        /** The number of groups of four digits, the first one's weight, no sign and no scale, and then the groups. */
        private void numeric(String digits) throws IOException {
            int groups = Math.ceilDiv(digits.length(), 4);
            out.writeInt(8 + 2 * groups);
            out.writeShort(groups);
            out.writeShort(groups - 1);
            out.writeInt(0);
            for (int end = digits.length() - 4 * (groups - 1); end <= digits.length(); end += 4) {
                out.writeShort(Integer.parseInt(digits, Math.max(0, end - 4), end, 10));
            }
        }

        @Override
        public void close() throws IOException {
            try (out) {
                out.writeShort(-1);
            }
        }
    }
}
