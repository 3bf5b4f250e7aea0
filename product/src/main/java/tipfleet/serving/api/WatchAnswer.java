package tipfleet.serving.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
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

    /** It keeps no reference to the answer's body. */
    public WatchAnswer(Answer answer) {
        Turn turn = Turn.of(answer);
        position = turn.position();
        behind = turn.behind();
        byte[] bytes = new byte[turn.bytes().remaining()];
        turn.bytes().get(bytes);
        String opening = null;
        for (String line : new String(bytes, ISO_8859_1).lines().toList()) {
            if (line.startsWith("<")) {
                opening = line.substring(1);
            } else if (opening == null) {
                (blocks.isEmpty() ? before : after).append(line).append('\n');
            } else if (line.startsWith(">")) {
                blocks.add(new Block(opening, items.size(), line.substring(1)));
                opening = null;
            } else {
                addItem(line);
            }
        }
        if (opening != null) {
            blocks.add(new Block(opening, items.size(), null));
        }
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

    /** What a watcher of those accounts gets. If its last turn ended inside an event, that block is this turn's first. */
    public Share shareOf(AccountSet accounts, boolean midEvent) {
        int[] own = items.isEmpty()
                ? new int[0]
                : accounts.listed().stream()
                        .flatMap(account -> itemsOf.getOrDefault(account, List.of()).stream())
                        .mapToInt(Integer::intValue)
                        .sorted()
                        .toArray();
        JsonOut out = new JsonOut().raw(before.toString());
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

    private void addItem(String json) {
        for (String member : List.of(FROM, TO)) {
            int start = json.indexOf(member) + member.length();
            itemsOf.computeIfAbsent(
                            Address.parse(json.substring(start, start + ADDRESS_CHARS)), _ -> new ArrayList<>(2))
                    .add(items.size());
        }
        items.add(json);
    }
}
