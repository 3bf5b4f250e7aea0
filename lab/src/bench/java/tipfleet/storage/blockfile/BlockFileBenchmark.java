package tipfleet.storage.blockfile;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;

/** Times both formats in turn on full-size blocks held off the heap, as mapped files are. See journal/block-file-2.md. */
final class BlockFileBenchmark {
    private static final int BLOCKS = 16;
    private static final int LOOK_UPS = 200_000;

    private BlockFileBenchmark() {}

    private interface LookUp {
        /** Returns whether that block had the key. */
        boolean find(int key, int block) throws IOException;
    }

    public static void main(String[] args) throws IOException {
        var ledger = new SyntheticLedger(
                LedgerSettings.of(1, 25_000_000, Duration.ofSeconds(2)).withForkPercent(0));
        List<Block> blocks = Stream.generate(ledger::next)
                .skip(20)
                .limit(BLOCKS)
                .map(each -> each.toBlock())
                .toList();
        for (int round = 0; round < 5; round++) {
            measure("format 1", blocks, block -> {
                BlockRules.check(block);
                return EncodedBlock.inFormat1(block);
            });
            measure("format 2", blocks, EncodedBlock::of);
        }
    }

    private static void measure(String format, List<Block> blocks, Function<Block, EncodedBlock> encoder)
            throws IOException {
        List<BlockFile> files = new ArrayList<>();
        List<BlockIndex> indexes = new ArrayList<>();
        long encoding = 0;
        long bytes = 0;
        for (Block block : blocks) {
            long start = processorNanos();
            EncodedBlock encoded = encoder.apply(block);
            encoding += processorNanos() - start;
            bytes += encoded.info().sizeBytes();
            ByteBuffer file =
                    ByteBuffer.allocateDirect(encoded.bytes().remaining()).put(encoded.bytes());
            files.add(new BlockFile(encoded.info(), (position, into) -> file.get((int) position, into)));
            indexes.add(files.getLast().loadIndex(ByteBuffer::allocateDirect));
        }
        Random random = new Random(1);
        Hash[] hashes = new Hash[LOOK_UPS];
        Address[] senders = new Address[LOOK_UPS];
        for (int i = 0; i < LOOK_UPS; i++) {
            var transactions = blocks.get(random.nextInt(BLOCKS)).transactions();
            hashes[i] = Hash.of(
                    transactions.get(random.nextInt(transactions.size())).hash().toBytes());
            senders[i] = Address.of(
                    transactions.get(random.nextInt(transactions.size())).from().toBytes());
        }
        Key[] hashKeys = Stream.of(hashes).map(Key::of).toArray(Key[]::new);
        Key[] senderKeys = Stream.of(senders).map(Key::of).toArray(Key[]::new);
        System.out.printf(
                "%s: %.2f MB, encoding %.0f ms, transaction %.2f us, balance %.2f us, newest in a history %.2f us%n",
                format,
                bytes / 1e6 / BLOCKS,
                encoding / 1e6 / BLOCKS,
                micros((key, block) -> {
                    EncodedTransaction found = indexes.get(block).transaction(hashKeys[key]);
                    return found != null && found.decode().nonce() >= 0;
                }),
                micros((key, block) -> indexes.get(block).account(senderKeys[key], senders[key]) != null),
                micros((key, block) -> !indexes.get(block)
                        .visitHistory(
                                senderKeys[key],
                                BlockIndex.END,
                                at -> files.get(block).transaction(at).decode().nonce() < 0)));
    }

    private static double micros(LookUp lookUp) throws IOException {
        long start = processorNanos();
        for (int key = 0; key < LOOK_UPS; key++) {
            int block = BLOCKS - 1;
            while (!lookUp.find(key, block)) {
                block--;
            }
        }
        return (processorNanos() - start) / 1e3 / LOOK_UPS;
    }

    private static long processorNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
