package tipfleet.storage.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.BlockIndex;
import tipfleet.storage.blockfile.EncodedTransaction;

/** One block's entries for one part of the base, in order of name, and newest first for each name. */
abstract class SortedEntries {
    private byte[] name = {};
    private ByteBuffer value = ByteBuffer.allocate(0);

    /** An entry may be read after a move that returned true. */
    abstract boolean next() throws IOException;

    final byte[] name() {
        return name;
    }

    final ByteBuffer value() {
        return value;
    }

    final boolean moveTo(byte[] name, ByteBuffer value) {
        this.name = name;
        this.value = value;
        return true;
    }

    static SortedEntries accounts(IndexedBlock block) {
        BlockIndex.AccountCursor cursor = block.index().accounts();
        return new SortedEntries() {
            @Override
            boolean next() throws IOException {
                return cursor.next() && moveTo(cursor.address().toBytes(), cursor.state());
            }
        };
    }

    static SortedEntries history(IndexedBlock block) throws IOException {
        return positions(
                block,
                Address.BYTES,
                each -> each.parties().stream().map(Address::toBytes).toList());
    }

    static SortedEntries transactions(IndexedBlock block) throws IOException {
        return positions(block, Hash.BYTES, each -> List.of(each.hash().toBytes()));
    }

    private static SortedEntries positions(
            IndexedBlock block, int nameBytes, Function<EncodedTransaction, List<byte[]>> names) throws IOException {
        @SuppressWarnings("ArrayRecordComponent") // Never compared as a whole.
        record Entry(byte[] name, int position) {}
        List<Entry> entries = new ArrayList<>();
        block.file().scan(transaction -> {
            names.apply(transaction).forEach(name -> entries.add(new Entry(name, transaction.position())));
            return true;
        });
        entries.sort((a, b) -> {
            int order = Arrays.compareUnsigned(a.name(), b.name());
            return order != 0 ? order : Integer.compare(b.position(), a.position());
        });
        ByteBuffer packed = ByteBuffer.allocate(entries.size() * (nameBytes + Integer.BYTES));
        entries.forEach(entry -> packed.put(entry.name()).putInt(entry.position()));
        packed.flip();
        return new SortedEntries() {
            @Override
            boolean next() {
                if (!packed.hasRemaining()) {
                    return false;
                }
                byte[] name = new byte[nameBytes];
                packed.get(name).getInt();
                return moveTo(name, packed.slice(packed.position() - Integer.BYTES, Integer.BYTES));
            }
        };
    }
}
