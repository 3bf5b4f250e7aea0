package tipfleet.storage.blockfile;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.ethereum.Topics;

/**
 * A {@link Table} from terms to the indexes of their transactions, which are in groups by role and contract. Any thread may read it.
 *
 * <pre>
 * value = group*, or a zero byte and the position (4) of a frame that has them
 * group = head plus one | the size of the gaps | the gaps between its indexes, starting from -1     (all varints)
 * head  = the contract's number, or 0 for none, times 16, plus the {@link TermRole}
 * </pre>
 */
final class TermTable {
    static final byte ELSEWHERE = 0;

    private static final int USUAL_LONG_VALUE_BYTES = 1024;

    /** The transactions that have a term in one role, with one contract. */
    record Group(TermRole role, int contract, ByteBuffer value, int start, int length) {
        /** They rise. */
        void forEachIndex(IntConsumer action) {
            ByteBuffer in = value.slice(start, length);
            for (int index = -1; in.hasRemaining(); ) {
                index += (int) Fields.getVarint(in, "gap");
                action.accept(index);
            }
        }
    }

    @FunctionalInterface
    interface Visitor {
        void term(Hash term, List<Group> groups) throws IOException;
    }

    private final FrameReader frames;
    private final Table table;
    private final int keyBytes;

    TermTable(FrameReader frames, int directory, int keyBytes, IntFunction<ByteBuffer> memory) throws IOException {
        this.frames = frames;
        this.keyBytes = keyBytes;
        table = new Table(frames, directory, keyBytes, keyBytes, memory);
    }

    static int head(TermRole role, int contract) {
        return contract << TermRole.BITS | role.number;
    }

    static Key key(Hash term, int keyBytes) {
        return keyBytes == Hash.BYTES ? Key.of(term) : Key.of(Objects.requireNonNull(Topics.address(term)));
    }

    /** It reads nothing. */
    boolean mayHave(Hash term) {
        return table.mayContain(key(term, keyBytes));
    }

    /** Whether the term's groups are too many for a page. */
    boolean isCommon(Hash term) throws IOException {
        ByteBuffer value = table.get(key(term, keyBytes));
        return value != null && value.get(value.position()) == ELSEWHERE;
    }

    List<Group> groups(Hash term) throws IOException {
        ByteBuffer value = table.get(key(term, keyBytes));
        return value == null ? List.of() : groups(value);
    }

    void forEach(Visitor visitor) throws IOException {
        for (Table.Cursor entry = table.cursor(); entry.next(); ) {
            Hash term = keyBytes == Hash.BYTES ? Hash.read(entry.name()) : Topics.of(Address.read(entry.name()));
            visitor.term(term, groups(entry.value()));
        }
    }

    private List<Group> groups(ByteBuffer value) throws IOException {
        ByteBuffer in = value.get(value.position()) == ELSEWHERE
                ? frames.read(value.getInt(value.position() + 1), USUAL_LONG_VALUE_BYTES)
                : value;
        List<Group> groups = new ArrayList<>();
        while (in.hasRemaining()) {
            int head = (int) Fields.getVarint(in, "head") - 1;
            int bytes = (int) Fields.getVarint(in, "size");
            groups.add(new Group(
                    TermRole.of(head & ((1 << TermRole.BITS) - 1)), head >>> TermRole.BITS, in, in.position(), bytes));
            in.position(in.position() + bytes);
        }
        return groups;
    }
}
