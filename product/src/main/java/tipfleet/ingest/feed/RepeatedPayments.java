package tipfleet.ingest.feed;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Staged;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.EncodedBlock;
import tipfleet.storage.blockfile.EncodedTransaction;
import tipfleet.storage.blockfile.Key;
import tipfleet.storage.relay.Deltas;
import tipfleet.storage.relay.Repeat;

/** Finds the transactions of a new block that were served on another branch, and so are on every replica's disk. */
final class RepeatedPayments {
    private static final Logger LOG = LoggerFactory.getLogger(RepeatedPayments.class);

    /** A smaller block spreads in less time than the search would take. */
    private static final long SMALLEST_BLOCK_BYTES = 1_000_000;

    private static final int MAX_BASES = 12;

    /** A rival block is searched in full only if it has one of this many transactions, picked at even steps. */
    private static final int SAMPLES = 64;

    private record Base(Hash block, BlockIndex index) {}

    private RepeatedPayments() {}

    /** @param files gives the path of each block that this feed has, and otherwise null */
    static Deltas deltas(EncodedBlock block, Chain chain, Function<BlockInfo, @Nullable Path> files) {
        if (block.info().sizeBytes() < SMALLEST_BLOCK_BYTES) {
            return Deltas.NONE;
        }
        BlockFile fresh = reader(block.info(), block.bytes());
        try (Arena arena = Arena.ofConfined()) {
            List<Base> bases = new ArrayList<>();
            for (BlockInfo rival : servedRivals(block.info(), chain)) {
                Path path = files.apply(rival);
                BlockIndex index =
                        path == null ? null : reader(rival, map(path, arena)).loadIndex();
                if (index != null && sharesASample(fresh, index)) {
                    bases.add(new Base(rival.hash(), index));
                }
            }
            return bases.isEmpty() ? Deltas.NONE : Deltas.of(block.bytes(), repeats(fresh, bases));
        } catch (IOException | IndexOutOfBoundsException e) {
            LOG.warn("cannot compare block {} with its rivals, so it is sent whole: {}", block.info(), e.toString());
            return Deltas.NONE;
        }
    }

    private static List<BlockInfo> servedRivals(BlockInfo block, Chain chain) {
        List<Staged> run = chain.stagedRun(block.parent());
        List<Registered> ancestors =
                chain.branch((run.isEmpty() ? block : run.getFirst().block()).parent());
        return chain.blocks().reversed().stream()
                .filter(entry -> entry.served() && !ancestors.contains(entry))
                .limit(MAX_BASES)
                .map(Registered::block)
                .toList();
    }

    private static boolean sharesASample(BlockFile fresh, BlockIndex rival) throws IOException {
        int count = fresh.info().header().transactionCount();
        for (int index = 0; index < count; index += Math.ceilDiv(count, SAMPLES)) {
            if (rival.transaction(
                            Key.of(fresh.transaction(fresh.position(index)).hash()))
                    != null) {
                return true;
            }
        }
        return false;
    }

    /** A payment may have another outcome on another branch, so its bytes are compared. */
    private static List<Repeat> repeats(BlockFile fresh, List<Base> bases) throws IOException {
        List<Repeat> repeats = new ArrayList<>();
        fresh.scan(transaction -> {
            Key key = Key.of(transaction.hash());
            for (Base base : bases) {
                EncodedTransaction earlier = base.index().transaction(key);
                if (earlier != null && earlier.bytes().equals(transaction.bytes())) {
                    repeats.add(new Repeat(
                            transaction.bytesPosition(),
                            transaction.bytes().remaining(),
                            base.block(),
                            earlier.bytesPosition()));
                    break;
                }
            }
            return true;
        });
        return repeats;
    }

    private static BlockFile reader(BlockInfo block, ByteBuffer file) {
        return new BlockFile(block, (position, into) -> file.get((int) position, into));
    }

    private static ByteBuffer map(Path path, Arena arena) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            return file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                    .asByteBuffer();
        }
    }
}
