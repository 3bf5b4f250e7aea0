package tipfleet.serving.replica;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.runtime.os.FleetId;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveLocation;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.history.Duties;
import tipfleet.storage.history.HistoryTiming;
import tipfleet.storage.history.PeerSearch;
import tipfleet.storage.history.TaskStep;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.StoreSettings;
import tipfleet.storage.store.Upkeep;

/**
 * A small made-up ledger, and queries about it. The compiler leaves out whatever a warm-up never reaches, and starts
 * again when a client does, so this has some of everything: blocks in each layer of a store, busy and idle accounts, and
 * short and long fields.
 */
final class PracticeLedger {
    private static final int BLOCKS = 12;
    private static final int TRANSACTIONS_PER_BLOCK = 100;
    private static final int ACCOUNTS = 1000;

    static final long FINAL_HEIGHT = 8;

    /** Seals every third block, and maps half of them. */
    private static final StoreSettings STORE = new StoreSettings(
            Long.MAX_VALUE / 2,
            0,
            2 * BLOCKS,
            BLOCKS / 2,
            new RunPolicy(3, 0, 8, 16 << 20, 51, 16),
            new HistoryTiming(System::nanoTime, Duration.ofSeconds(1), Duration.ofDays(1), false));

    private final SplittableRandom random = new SplittableRandom(0);
    private final List<Address> addresses =
            Stream.generate(this::newAddress).limit(ACCOUNTS).toList();
    private final List<Block> blocks = new ArrayList<>();

    PracticeLedger() {
        Hash parent = newHash();
        for (int height = 1; height <= BLOCKS; height++) {
            List<Transaction> transactions = Stream.generate(this::newTransaction)
                    .limit(TRANSACTIONS_PER_BLOCK)
                    .toList();
            List<Account> accounts = transactions.stream()
                    .map(Transaction::from)
                    .distinct()
                    .map(address -> new Account(address, newAmount(), newNumber()))
                    .toList();
            blocks.add(new Block(height, newHash(), parent, newNumber(), transactions, accounts, Bytes.EMPTY));
            parent = blocks.getLast().hash();
        }
    }

    /** An empty store in that folder, with an archive of its own there. */
    static BlockStore openStore(Path folder, FleetId fleet, PeerSearch peers) throws IOException {
        Archive archive =
                new Archive(ArchiveLocation.folder(folder.resolve("archive")).open(), () -> fleet);
        archive.mark(fleet, Duration.ofSeconds(10));
        return BlockStore.open(folder, STORE, archive, peers, () -> {});
    }

    /** Deletes a stopped store's oldest transactions and histories, so that it has to ask an owner for them. */
    static void dropOldestRuns(Path folder) throws IOException {
        try (DirectoryStream<Path> parts =
                Files.newDirectoryStream(folder.resolve("store/runs"), "{TRANSACTIONS,HISTORY}-0000000000000001-*")) {
            for (Path part : parts) {
                Files.delete(part);
            }
        }
    }

    /** Puts the ledger in an empty store, and returns its newest block. */
    BlockInfo fill(BlockStore store) throws IOException {
        store.begin(blocks.getFirst().parent());
        List<BlockInfo> added = new ArrayList<>();
        for (Block block : blocks) {
            EncodedBlock encoded = EncodedBlock.of(block);
            Path staged = store.stagingPath(encoded.info());
            encoded.writeTo(staged);
            store.add(encoded.info(), staged);
            added.add(encoded.info());
        }
        for (int sequence = 0; sequence < FINAL_HEIGHT; sequence++) {
            store.settle(new Settled(sequence, added.get(sequence), false));
        }
        store.assign(Duties.alone("practice"));
        Upkeep.Task sealing = store.upkeep().tasks().getFirst();
        TaskStep step = TaskStep.WORKED;
        while (step != TaskStep.IDLE) {
            step = sealing.step();
        }
        return added.getLast();
    }

    /** At least that many paths, with hits and misses of every route. Pages are first pages. */
    List<String> queries(int count) {
        List<String> queries = new ArrayList<>();
        while (queries.size() < count) {
            Block block = blocks.get(random.nextInt(BLOCKS));
            boolean miss = random.nextInt(4) == 0;
            Hash transaction = block.transactions()
                    .get(random.nextInt(TRANSACTIONS_PER_BLOCK))
                    .hash();
            queries.addAll(List.of(
                    "/v1/tip",
                    "/v1/blocks/" + (block.height() + (miss ? BLOCKS : 0)),
                    "/v1/blocks/" + (miss ? newHash() : block.hash()),
                    "/v1/blocks/" + block.height() + "/transactions?limit=3",
                    "/v1/transactions/" + (miss ? newHash() : transaction),
                    "/v1/accounts/" + drawAddress(),
                    "/v1/accounts?address=" + drawAddress() + "&address=" + newAddress(),
                    "/v1/accounts/" + (miss ? newAddress() : drawAddress()) + "/transactions"
                            + (random.nextInt(4) == 0 ? "" : "?limit=4")));
        }
        return queries;
    }

    private Transaction newTransaction() {
        byte[] data = new byte[random.nextBoolean() ? 0 : random.nextInt(1 << random.nextInt(12))];
        random.nextBytes(data);
        return new Transaction(
                newHash(),
                drawAddress(),
                random.nextInt(20) == 0 ? null : drawAddress(),
                newAmount(),
                newAmount(),
                newNumber(),
                random.nextInt(10) != 0,
                Bytes.wrap(data),
                Bytes.EMPTY);
    }

    /** Zipf's law, roughly. */
    private Address drawAddress() {
        return addresses.get((int) Math.pow(ACCOUNTS, random.nextDouble()) - 1);
    }

    private Address newAddress() {
        return new Address(random.nextLong(), random.nextLong(), random.nextInt());
    }

    private Hash newHash() {
        return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    private Amount newAmount() {
        long number = newNumber();
        return number == 0 ? Amount.ZERO : new Amount(number + "0".repeat(random.nextInt(20)));
    }

    private long newNumber() {
        return random.nextLong(1L << random.nextInt(40));
    }
}
