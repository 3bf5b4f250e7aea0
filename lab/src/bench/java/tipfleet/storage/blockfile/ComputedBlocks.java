package tipfleet.storage.blockfile;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tipfleet.lab.aged.ComputedFile;
import tipfleet.lab.synthetic.ComputedPast;
import tipfleet.lab.synthetic.Derived;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.ledger.Transaction;

/**
 * The files of a {@link ComputedPast}'s blocks. The newest may be real. The others are <i>computed</i> as far as queries read them: the
 * header, the positions and the transactions. A true digest would take a pass over every byte, so theirs is that of as many zeros.
 */
public final class ComputedBlocks {
    /** As in the synthetic ledger's files. */
    private static final int INDEX_BYTES_PER_PAYMENT = 40;

    private static final int GROUP_BYTES = PositionList.size(1);
    private static final int GROUP_POSITIONS = (GROUP_BYTES - FrameReader.OVERHEAD) / Integer.BYTES;

    private final ComputedPast past;
    private final Derived derived;
    private final int transactionBytes;
    /** The same in every block. */
    private final int[] positions;

    private final Hash zerosDigest;
    private final long lowestReal;
    private final List<BlockInfo> real;

    /** So many of the newest files are real. It encodes each of those once, for its size and digest. */
    public ComputedBlocks(LedgerSettings settings, long realBlocks) {
        past = new ComputedPast(settings);
        derived = new Derived(settings);
        Block sample = past.block(past.topHeight()).toBlock();
        var encoder = new Format2Encoder(sample.header(), Bytes.EMPTY, 0);
        sample.transactions().forEach(encoder::add);
        var _ = encoder.finish();
        positions = encoder.positions;
        transactionBytes = Fields.size(sample.transactions().getFirst());
        zerosDigest = ChunkDigests.of(ByteBuffer.allocate((int) fileBytes())).root();
        lowestReal = Math.max(SyntheticLedger.FIRST_HEIGHT, past.topHeight() + 1 - realBlocks);
        real = LongStream.rangeClosed(lowestReal, past.topHeight())
                .parallel()
                .mapToObj(height -> encode(height).info())
                .toList();
    }

    public boolean isComputed(long height) {
        return SyntheticLedger.FIRST_HEIGHT <= height && height < lowestReal;
    }

    public int position(int row) {
        return positions[row];
    }

    /** The size of each transaction's stored form. */
    public int transactionBytes() {
        return transactionBytes;
    }

    public Account account(int account, long height) {
        ComputedPast.Mentions mentions = past.of(account);
        long count = mentions.countTo(height);
        return new Account(
                derived.address(account), Derived.amount(mentions.balanceUnits(count)), mentions.nonce(count));
    }

    /** The file that a feed would make. */
    public EncodedBlock encode(long height) {
        SyntheticBlock made = past.block(height);
        List<Account> changed = IntStream.range(0, made.payments().size())
                .flatMap(row -> IntStream.of(
                        made.payments().sender(row), made.payments().recipient(row)))
                .distinct()
                .mapToObj(account -> account(account, height))
                .toList();
        BlockHeader header = made.header();
        List<Transaction> transactions = IntStream.range(0, header.transactionCount())
                .mapToObj(row -> made.transaction(row, derived))
                .toList();
        return EncodedBlock.of(
                new Block(height, header.hash(), header.parent(), header.time(), transactions, changed, Bytes.EMPTY));
    }

    public Settled settled(long height) {
        BlockInfo block = isComputed(height)
                ? new BlockInfo(past.block(height).header(), fileBytes(), zerosDigest)
                : real.get((int) (height - lowestReal));
        return new Settled(height - SyntheticLedger.FIRST_HEIGHT, block, false);
    }

    public ComputedFile file(long height) {
        return new BlockBytes(past.block(height));
    }

    private int transactionsEnd() {
        return positions[positions.length - 1];
    }

    private long fileBytes() {
        return transactionsEnd() + (long) INDEX_BYTES_PER_PAYMENT * positions.length;
    }

    private final class BlockBytes implements ComputedFile {
        private final SyntheticBlock block;

        BlockBytes(SyntheticBlock block) {
            this.block = block;
        }

        @Override
        public long size() {
            return settled(block.header().height()).block().sizeBytes();
        }

        @Override
        public Piece pieceAt(long position) {
            int indexes = transactionsEnd() + FrameReader.OVERHEAD;
            if (!isComputed(block.header().height())
                    && (position < Layout.FRAME_BYTES || position >= transactionsEnd())) {
                return new Piece(0, encode(block.header().height()).bytes());
            } else if (position < Layout.FRAME_BYTES) {
                var layout = new Layout(2, block.header(), transactionsEnd(), indexes, indexes, indexes, indexes);
                return longFrame(0, Layout.FRAME_BYTES, layout::write);
            } else if (position < positions[0]) {
                return positionGroup((int) (position - Layout.FRAME_BYTES) / GROUP_BYTES);
            } else if (position < transactionsEnd()) {
                int found = Arrays.binarySearch(positions, (int) position);
                return transaction(found < 0 ? ~found - 1 : found);
            } else if (position < indexes) {
                return longFrame(transactionsEnd(), FrameReader.OVERHEAD, _ -> {});
            }
            return new Piece(position, ByteBuffer.allocate(GROUP_BYTES));
        }

        private Piece positionGroup(int group) {
            int[] some = Arrays.copyOfRange(positions, group * GROUP_POSITIONS, (group + 1) * GROUP_POSITIONS);
            return longFrame(
                    Layout.FRAME_BYTES + group * GROUP_BYTES,
                    GROUP_BYTES,
                    out -> out.asIntBuffer().put(some));
        }

        private Piece transaction(int row) {
            return frame(positions[row], positions[row + 1] - positions[row], out -> {
                out.putShort((short) (FrameReader.SHORT + Fields.varintSize(row) + transactionBytes));
                Fields.putVarint(out, row);
                Fields.putTransaction(out, block.transaction(row, derived));
            });
        }

        private Piece longFrame(int position, int bytes, Consumer<ByteBuffer> payload) {
            return frame(position, bytes, out -> payload.accept(out.putInt(bytes - FrameReader.OVERHEAD)));
        }

        private Piece frame(int position, int bytes, Consumer<ByteBuffer> lengthAndPayload) {
            ByteBuffer out = ByteBuffer.allocate(bytes);
            lengthAndPayload.accept(out);
            int checked = bytes - Integer.BYTES;
            long salt = FrameReader.salt(block.header().hash());
            return new Piece(
                    position, out.putInt(checked, FrameReader.checksum(out.array(), 0, checked, salt, position)));
        }
    }
}
