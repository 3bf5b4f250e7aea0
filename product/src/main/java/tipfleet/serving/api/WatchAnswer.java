package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.serving.query.AccountSet;
import tipfleet.serving.query.BlockName;
import tipfleet.serving.query.PaymentsRead;

/**
 * A replica's answer to one {@link Turn} of any number of watchers, which their front divides among them. Its bytes are events that all
 * get, among which are these lines for each block that was searched:
 *
 * <pre>
 * &lt;{"block":...,"data":{"height":9,"hash":"0x..","items":[    how the event's data begins
 * {"kind":"payment",...}                                       each item
 * &gt;9:0x..                                                      the event's id, unless the block goes on in the next turn
 * </pre>
 *
 * The front's event loop owns it.
 */
public final class WatchAnswer {
    /** What a turn that was asked with no accounts gets, if there are blocks to search. */
    public enum Gap {
        /** The watchers should ask again together. */
        NEAR,
        /** Each should ask alone, so that histories are read in place of blocks. */
        FAR;

        /** Deeper than any fork that the fleet follows by itself. */
        private static final int MOST_NEAR_BLOCKS = 1024;

        static ByteBuffer of(long blocks) {
            return (blocks <= MOST_NEAR_BLOCKS ? NEAR : FAR).bytes();
        }

        public boolean is(Answer answer) {
            return bytes().equals(answer.body());
        }

        private ByteBuffer bytes() {
            return ByteBuffer.wrap(name().getBytes(ISO_8859_1));
        }
    }

    /**
     * One watcher's bytes.
     *
     * @param midEvent whether they end inside an event, which the next turn goes on with
     */
    public record Share(JsonOut bytes, boolean midEvent) {}

    /** They take about 0.2 ms to read. */
    private static final int LINES_IN_A_ROW = 256;

    private static final String FROM = "\"from\":\"";
    private static final String TO = "\"to\":\"";
    private static final int ADDRESS_CHARS = 2 + 2 * Address.BYTES;

    /** The items of a block end before {@code endItem}, counting from the answer's first. */
    private record Block(
            String opening, int endItem, @Nullable String id) {}

    public final String position;
    public final boolean behind;

    private final StringBuilder before = new StringBuilder();
    private final StringBuilder after = new StringBuilder();
    private final List<Block> blocks = new ArrayList<>();
    private final List<String> items = new ArrayList<>();
    private final Map<Address, List<Integer>> itemsOf = new HashMap<>();

    /** A bit for the hash of each account in {@link #itemsOf}. Nearly all of a crowd's accounts are in no item, and this shows it in the cache. */
    private final BitSet mayHave;

    private final int hashMask;
    private final Iterator<String> unread;
    private @Nullable String opening;

    /** It keeps no reference to the answer's body. Nothing else may be asked until {@link #readSome} has finished. */
    public WatchAnswer(Answer answer) {
        Turn turn = Turn.of(answer);
        position = turn.position();
        behind = turn.behind();
        byte[] bytes = new byte[turn.bytes().remaining()];
        turn.bytes().get(bytes);
        unread = new String(bytes, ISO_8859_1).lines().iterator();
        // An item has some 250 bytes and two accounts, so about one bit in 50 is set.
        hashMask = Integer.highestOneBit(1 + bytes.length / 2) - 1;
        mayHave = new BitSet(hashMask + 1);
    }

    /** Reads a few more lines, and returns whether that was all. */
    public boolean readSome() {
        for (int lines = 0; lines < LINES_IN_A_ROW && unread.hasNext(); lines++) {
            String line = unread.next();
            if (line.startsWith("<")) {
                opening = line.substring(1);
            } else if (opening == null) {
                (blocks.isEmpty() ? before : after).append(line).append('\n');
            } else if (line.startsWith(">")) {
                endBlock(opening, line.substring(1));
            } else {
                addItem(line);
            }
        }
        if (opening != null && !unread.hasNext()) {
            endBlock(opening, null);
        }
        return !unread.hasNext();
    }

    /** Writes the lines of one block. */
    static void write(PaymentsRead.Part part, BlockHeader tip, JsonOut out) {
        RestObjects.name(BlockName.of(tip), out.raw("<{\"block\":")).raw(",\"data\":");
        RestObjects.place(part.block().height(), part.block().hash(), out).raw(",\"items\":[\n");
        part.items().forEach(item -> PaymentsRoute.item(item, out).raw("\n"));
        if (part.endsBlock()) {
            out.raw(">" + BlockName.of(part.block()) + "\n");
        }
    }

    /** Whether it finishes a block that was searched for payments. */
    public boolean endsBlock() {
        return !blocks.isEmpty() && blocks.getLast().id() != null;
    }

    public boolean hasFork() {
        return before.indexOf("event: fork\n") >= 0;
    }

    /** What a watcher gets that has no item. */
    public String forAll() {
        return before.toString() + after;
    }

    /** Whether any of the accounts has an item. */
    public boolean names(AccountSet accounts) {
        for (ByteBuffer in = ByteBuffer.wrap(accounts.packed().array()); in.hasRemaining(); ) {
            Address account = Address.read(in);
            if (mayHave.get(account.hashCode() & hashMask) && itemsOf.containsKey(account)) {
                return true;
            }
        }
        return false;
    }

    /** What a watcher of those accounts gets, after some earlier text. If its last turn ended inside an event, that block is this turn's first. */
    public Share shareOf(String earlier, AccountSet accounts, boolean midEvent) {
        int[] own = accounts.size() == 0
                ? new int[0]
                : accounts.listed().stream()
                        .flatMap(account -> itemsOf.getOrDefault(account, List.of()).stream())
                        .mapToInt(Integer::intValue)
                        .sorted()
                        .toArray();
        JsonOut out = new JsonOut().raw(earlier).raw(before.toString());
        boolean open = midEvent;
        int next = 0;
        for (Block block : blocks) {
            for (; next < own.length && own[next] < block.endItem(); next++) {
                // An item between two of the watcher's accounts is listed under both.
                if (next == 0 || own[next] != own[next - 1]) {
                    out.raw(open ? "," : "event: payments\ndata: " + block.opening());
                    out.raw(items.get(own[next]));
                    open = true;
                }
            }
            if (open && block.id() != null) {
                // The id comes last, so a client never has that of an event that was cut.
                out.raw("]}}\nid: ").raw(block.id()).raw("\n\n");
                open = false;
            }
        }
        return new Share(out.raw(after.toString()), open);
    }

    private void endBlock(String begun, @Nullable String id) {
        blocks.add(new Block(begun, items.size(), id));
        opening = null;
    }

    private void addItem(String json) {
        for (String member : List.of(FROM, TO)) {
            int start = json.indexOf(member) + member.length();
            Address account = Address.parse(json.substring(start, start + ADDRESS_CHARS));
            mayHave.set(account.hashCode() & hashMask);
            itemsOf.computeIfAbsent(account, _ -> new ArrayList<>(2)).add(items.size());
        }
        items.add(json);
    }
}
