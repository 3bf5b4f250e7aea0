package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

/**
 * Reads one block file. Making one reads nothing, and any thread may use it.
 *
 * <p>Every method throws {@link DamagedFileException} rather than return bytes that fail their checksum.
 */
public final class BlockFile {
    /** Enough for a header's fields and its logs' filter to take one read. */
    private static final int USUAL_ETHEREUM_BYTES = 4096;

    private final BlockInfo info;
    private final FrameReader frames;

    public BlockFile(BlockInfo info, ByteSource source) {
        this.info = info;
        this.frames = new FrameReader(source, info.hash(), info.sizeBytes());
    }

    /** Makes a result from a transaction and its index in the block. */
    @FunctionalInterface
    public interface TransactionMapper<T> {
        T map(BlockHeader block, int index, Transaction transaction);
    }

    /** Reads ranges of one block's transactions. */
    @FunctionalInterface
    public interface Ranges<T> {
        List<T> read(int firstIndex, int limit) throws IOException;
    }

    /** Checks a whole file against its registered size and content digest. */
    public static void verify(Path file, BlockInfo info) throws IOException {
        long size = Files.size(file);
        if (size != info.sizeBytes()) {
            throw new DamagedFileException("the file has " + size + " bytes, not " + info.sizeBytes());
        }
        if (!ChunkDigests.of(file).root().equals(info.digest())) {
            throw new DamagedFileException("the file does not match its content digest");
        }
    }

    /** The header in the file of the block with that hash. */
    public static BlockHeader header(Path file, Hash hash) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return header(ByteSource.of(channel), channel.size(), hash);
        }
    }

    /** The same, for a file of that size anywhere. */
    public static BlockHeader header(ByteSource file, long sizeBytes, Hash hash) throws IOException {
        return layout(new FrameReader(file, hash, sizeBytes)).header();
    }

    /** Describes the file of a block of which only the hash and digest are known. Checks only its first frame. */
    public static BlockInfo describe(Path file, Hash hash, Hash digest) throws IOException {
        return new BlockInfo(header(file, hash), Files.size(file), digest);
    }

    /** The block as it was published. */
    public static Block decode(Path file, BlockInfo info) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return new BlockFile(info, ByteSource.of(channel)).decode();
        }
    }

    /** The indexes of all of a block's transactions. */
    public static BitSet allIndexes(BlockHeader block) {
        BitSet all = new BitSet();
        all.set(0, block.transactionCount());
        return all;
    }

    public BlockInfo info() {
        return info;
    }

    public BlockIndex loadIndex() throws IOException {
        return loadIndex(ByteBuffer::allocate);
    }

    /** Keeps the index in buffers from {@code memory}, which is given their sizes. */
    public BlockIndex loadIndex(IntFunction<ByteBuffer> memory) throws IOException {
        Layout layout = layout();
        return layout.version() == 1
                ? new Format1Index(frames, layout, memory)
                : new Format2Index(frames, layout, memory);
    }

    /** Whether the file is of format 3 or later. */
    public boolean hasEvents() throws IOException {
        return layout().version() >= 3;
    }

    /** Null if the file is of a format before 3. It keeps its directories in buffers from {@code memory}. */
    public @Nullable BlockEvents loadEvents(IntFunction<ByteBuffer> memory) throws IOException {
        return hasEvents() ? new BlockEvents(frames, info.sizeBytes(), memory) : null;
    }

    /** The stored form of the member, for {@link BlockMember}. It is empty if the block has none. */
    public Bytes ethereum() throws IOException {
        ByteBuffer payload = frames.read(layout().ethereum(), USUAL_ETHEREUM_BYTES);
        return Bytes.read(payload, payload.remaining());
    }

    /** The position of the transaction with that index, or the end of the last one for an index past it. */
    public int position(int index) throws IOException {
        return positions().reader().get(Math.clamp(index, 0, info.header().transactionCount()));
    }

    /** The indexes of the transactions at those positions, which must rise. It reads each of them or the list of all, whichever is less. */
    public BitSet indexesAt(int[] positions) throws IOException {
        PositionList all = positions();
        if (positions.length > all.groups()) {
            return all.placesOf(positions);
        }
        BitSet indexes = new BitSet();
        for (int position : positions) {
            indexes.set(transaction(position).index());
        }
        return indexes;
    }

    private PositionList positions() {
        return new PositionList(frames, Layout.FRAME_BYTES, info.header().transactionCount() + 1);
    }

    /** The transaction at a position that an index gave. */
    public EncodedTransaction transaction(int position) throws IOException {
        return EncodedTransaction.read(frames, position);
    }

    /** The transaction at a position that an index gave, decoded. */
    public <T> T transaction(int position, TransactionMapper<T> mapper) throws IOException {
        return map(transaction(position), mapper);
    }

    /** Visits every transaction, in block order, while more are wanted. */
    public void scan(EncodedTransaction.Visitor visitor) throws IOException {
        scan(0, Integer.MAX_VALUE, visitor);
    }

    /** Visits up to {@code limit} transactions, in block order from {@code firstIndex}, while more are wanted. */
    public void scan(int firstIndex, int limit, EncodedTransaction.Visitor visitor) throws IOException {
        scan(positions().reader(), firstIndex, limit, visitor);
    }

    private void scan(PositionList.Reader positions, int firstIndex, int limit, EncodedTransaction.Visitor visitor)
            throws IOException {
        int count = Math.min(limit, info.header().transactionCount() - firstIndex);
        if (count > 0) {
            frames.scan(
                    positions.get(firstIndex),
                    positions.get(firstIndex + count),
                    (position, payload) -> visitor.visit(new EncodedTransaction(position, payload)));
        }
    }

    /** For one thread that reads several ranges. It reads the positions of neighbouring ones once. */
    public <T> Ranges<T> ranges(TransactionMapper<T> mapper) {
        PositionList.Reader positions = positions().reader();
        return (firstIndex, limit) -> {
            List<T> range = new ArrayList<>();
            scan(positions, firstIndex, limit, transaction -> range.add(map(transaction, mapper)));
            return range;
        };
    }

    /** The same, decoded. */
    public <T> void transactions(int firstIndex, int limit, TransactionMapper<T> mapper, Predicate<T> wantsMore)
            throws IOException {
        scan(firstIndex, limit, transaction -> wantsMore.test(map(transaction, mapper)));
    }

    /**
     * Visits the transactions with those indexes, in block order, while more are wanted.
     *
     * @param longestGap it reads through so many other transactions, rather than start another read
     */
    public <T> void transactions(BitSet indexes, int longestGap, TransactionMapper<T> mapper, Predicate<T> wantsMore)
            throws IOException {
        boolean[] goesOn = {true};
        PositionList.Reader positions = positions().reader();
        for (int first = indexes.nextSetBit(0), next; first >= 0 && goesOn[0]; first = next) {
            int end;
            next = first;
            do {
                end = indexes.nextClearBit(next);
                next = indexes.nextSetBit(end);
            } while (next >= 0 && next - end <= longestGap);
            scan(positions, first, end - first, each -> {
                goesOn[0] = !indexes.get(each.index()) || wantsMore.test(map(each, mapper));
                return goesOn[0];
            });
        }
    }

    private <T> T map(EncodedTransaction transaction, TransactionMapper<T> mapper) {
        return mapper.map(info.header(), transaction.index(), transaction.decode());
    }

    /** The block as it was published. */
    public Block decode() throws IOException {
        BlockHeader header = info.header();
        List<Transaction> transactions = new ArrayList<>();
        transactions(0, header.transactionCount(), (_, _, transaction) -> transaction, transactions::add);
        return new Block(
                header.height(),
                header.hash(),
                header.parent(),
                header.time(),
                transactions,
                accountsAsPublished(),
                new BlockMember(ethereum()).published());
    }

    private List<Account> accountsAsPublished() throws IOException {
        List<Account> sorted = new ArrayList<>();
        for (BlockIndex.AccountCursor entry = loadIndex().accounts(); entry.next(); ) {
            sorted.add(Fields.getState(entry.state(), entry.address()));
        }
        Layout layout = layout();
        ByteBuffer order = frames.read(layout.accountOrder(), FrameReader.OVERHEAD);
        Account[] published = new Account[sorted.size()];
        for (Account account : sorted) {
            published[layout.version() == 1 ? order.getInt() : (int) Fields.getVarint(order, "place")] = account;
        }
        return Arrays.asList(published);
    }

    FrameReader frames() {
        return frames;
    }

    Layout layout() throws IOException {
        Layout layout = layout(frames);
        if (!layout.header().equals(info.header())) {
            throw new DamagedFileException("the file's header is not the registered one");
        }
        return layout;
    }

    private static Layout layout(FrameReader frames) throws IOException {
        return Layout.read(frames.read(0, Layout.FRAME_BYTES));
    }
}
