package tipfleet.storage.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.storage.run.RunEntry;

/** What one query's needs were met with. Headers and bytes of blocks are also found by what they are, whichever need brought them. */
public final class Supplies {
    /**
     * Unchecked bytes of a block's file.
     *
     * @param need null if they came with a search
     */
    public record Held(BlockInfo block, long position, Bytes bytes, Need.@Nullable BlockRange need) {
        public long end() {
            return position + bytes.length();
        }
    }

    private final Map<Need, Supply> byNeed = new HashMap<>();
    private final Map<Long, BlockInfo> headers = new HashMap<>();
    private final Map<BlockInfo, List<Held>> spans = new HashMap<>();
    private @Nullable Held lastSpan;

    /** The final block at that height, if a search has brought it. */
    public @Nullable BlockInfo header(long height) {
        return headers.get(height);
    }

    /** In the order of their arrival. */
    public List<Held> spansOf(BlockInfo block) {
        return spans.getOrDefault(block, List.of());
    }

    /** Drops the bytes of a block, some of which have failed their check. */
    public void forget(BlockInfo block) {
        spansOf(block).forEach(span -> byNeed.remove(span.need()));
        spans.remove(block);
        lastSpan = null;
    }

    @Nullable
    Supply of(Need need) {
        return byNeed.get(need);
    }

    /** Returns about how much memory the supply takes. */
    long add(Need need, Supply supply) {
        byNeed.put(need, supply);
        return ReadMeter.ENTRY_BYTES
                + switch (supply) {
                    case Supply.Entries(Findings found, Supply.Extras extras) -> bytes(found.entries()) + add(extras);
                    case Supply.BaseHead(var head, Supply.Extras extras) -> bytes(head.newest()) + add(extras);
                    case Supply.WithHead(Supply entries, Supply head) ->
                        add(need, entries)
                                + (need instanceof Need.AtOwners asked && asked.ahead() != null
                                        ? add(asked.ahead(), head)
                                        : 0);
                    case Supply.Content(Bytes bytes) -> {
                        if (need instanceof Need.BlockRange range && bytes.length() == range.length()) {
                            add(new Held(range.block(), range.position(), bytes, range));
                        }
                        yield bytes.length();
                    }
                    case Supply.Failure _ -> 0;
                };
    }

    /** A scan goes on in its last span, and reads further ahead for having it. */
    Supplies lastSpanOnly() {
        Supplies left = new Supplies();
        if (lastSpan != null) {
            left.add(lastSpan);
        }
        return left;
    }

    private long add(Supply.Extras extras) {
        long bytes = 0;
        for (Settled entry : extras.headers()) {
            if (!entry.abandoned()) {
                headers.put(entry.block().height(), entry.block());
                bytes += 2 * ReadMeter.ENTRY_BYTES;
            }
        }
        for (Supply.Span span : extras.spans()) {
            add(new Held(span.block(), span.position(), span.bytes(), null));
            bytes += span.bytes().length();
        }
        return bytes;
    }

    /** Keeps bytes that were found in a cache. */
    public void add(Held span) {
        spans.computeIfAbsent(span.block(), _ -> new ArrayList<>(2)).add(span);
        lastSpan = span;
    }

    private static long bytes(List<RunEntry> entries) {
        long bytes = 0;
        for (RunEntry entry : entries) {
            bytes += ReadMeter.ENTRY_BYTES + entry.value().length();
        }
        return bytes;
    }
}
