package tipfleet.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.Semaphore;
import tipfleet.storage.blockfile.BlockEvents;
import tipfleet.storage.blockfile.BlockEventsWriter;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.blockfile.KeyScanner;

/** Makes the {@link BlockEvents} that a block file of a format before 3 lacks. */
public final class ParsedEvents implements KeyScanner.Transactions {
    /** For a block that has only transfers, each with new accounts and a new token. */
    private static final int HEAP_BYTES_PER_BYTE = 4;

    private static final int ROOM_KIB = Math.toIntExact(Runtime.getRuntime().maxMemory() / 2 / 1024);

    /** Queries, the window's task and sealing may all parse at once, and two very large blocks would not fit the heap. */
    private static final Semaphore ROOM = new Semaphore(ROOM_KIB);

    private final BlockEventsWriter writer;
    private final boolean hasMembers;
    private final IndexPass.Pace pace;

    private ParsedEvents(BlockFile file, IndexPass.Pace pace) throws IOException {
        this.pace = pace;
        hasMembers = !file.ethereum().isEmpty();
        writer = new BlockEventsWriter(file.info().header(), hasMembers);
    }

    /** The file's own if it has them. Otherwise it reads every transaction, for as long as {@code pace} allows. */
    public static BlockEvents of(BlockFile file, IndexPass.Pace pace) throws IOException {
        BlockEvents stored = file.loadEvents(ByteBuffer::allocate);
        if (stored != null) {
            return stored;
        }
        int kib = (int) Math.min(ROOM_KIB, file.info().sizeBytes() * HEAP_BYTES_PER_BYTE / 1024);
        ROOM.acquireUninterruptibly(kib);
        try {
            ParsedEvents parsed = new ParsedEvents(file, pace);
            new KeyScanner().scanTransactions(file, parsed);
            return parsed.writer.inMemory();
        } finally {
            ROOM.release(kib);
        }
    }

    @Override
    public void transaction(byte[] bytes, int start, int length, int index, int position) throws IOException {
        if (hasMembers || Fields.hasTransfers(bytes, start)) {
            writer.add(index, Fields.getTransaction(ByteBuffer.wrap(bytes, start, length)));
        }
        pace.step();
    }

    @Override
    public void hash(byte[] bytes, int hashAt) {}

    @Override
    public void party(byte[] bytes, int addressAt, int partyCount) {}
}
