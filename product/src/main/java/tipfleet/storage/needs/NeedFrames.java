package tipfleet.storage.needs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.Shards;
import tipfleet.storage.blockfile.Fields;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.run.Head;
import tipfleet.storage.run.HeightBitmap;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.Search;
import tipfleet.storage.run.SettledRecord;
import tipfleet.storage.run.SortedRun;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.Supply;
import tipfleet.storage.search.Supply.Extras;
import tipfleet.storage.search.Supply.Failure;
import tipfleet.storage.search.Supply.Span;

/**
 * How a round of needs and its supplies travel between a replica and its gateway. Each list takes a whole buffer, and each item begins with
 * its tag (1). A field in braces follows its length (4). Readers throw if the bytes are malformed.
 *
 * <pre>
 * needs     0  at owners    {search} | in a base (1) | {sequel, or nothing} | {the need ahead, or nothing}
 *           1  in a run     {search} | {the run's local name} | salt (8) | {sequel, or nothing}
 *           2  block range  the block's header | its size (8) | digest (32) | position (8) | length (4) | after damage (1)
 *           3  bundle       last height (8)
 * sequel                    {the base's local name} | salt (8) | below height (8)
 * supplies  0  entries      {findings} | extras
 *           1  a head       {entries} | the bitmap's top (8) | {its value} | extras
 *           2  content      {bytes}
 *           3  failure      unavailable 0, missing 1, suspect 2 or declined 3 (1)
 *           4  with a head  a supply of entries | a supply of a head
 * extras                    {settled records} | {spans: its block's place among those (4), position (8), {bytes}}
 * </pre>
 *
 * Searches, findings and entries are as in {@link SearchFrames}.
 */
public final class NeedFrames {
    /** A supply that would go past this is declined, so the replica gets it by itself. */
    public static final int LONGEST_SUPPLIES_BYTES = 24 << 20;

    private static final int AT_OWNERS = 0;
    private static final int IN_RUN = 1;
    private static final int BLOCK_RANGE = 2;
    private static final int BUNDLE = 3;

    private static final int ENTRIES = 0;
    private static final int HEAD = 1;
    private static final int CONTENT = 2;
    private static final int FAILURE = 3;
    private static final int WITH_HEAD = 4;
    private static final int FAILURE_BYTES = 2;
    private static final List<Failure> FAILURES =
            List.of(Failure.UNAVAILABLE, Failure.MISSING, Failure.SUSPECT, Failure.DECLINED);

    /** Most needs name the same few runs. Parsing each name anew took a seventh of a gateway's work on needs. */
    private static final Cache<String, @Nullable SortedRun> RUNS =
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(4096).build();

    private NeedFrames() {}

    public static void writeNeeds(ByteBuf out, List<Need> needs) {
        for (Need need : needs) {
            switch (need) {
                case Need.AtOwners(Search search, boolean inBase, Need.Sequel sequel, Need.InRun ahead) -> {
                    sized(out.writeByte(AT_OWNERS), _ -> SearchFrames.write(out, search));
                    write(out.writeBoolean(inBase), sequel);
                    sized(out, _ -> {
                        if (ahead != null) {
                            write(out, ahead);
                        }
                    });
                }
                case Need.InRun read -> write(out.writeByte(IN_RUN), read);
                case Need.BlockRange(BlockInfo block, long position, int length, boolean afterDamage) ->
                    out.writeByte(BLOCK_RANGE)
                            .writeBytes(Fields.putHeader(ByteBuffer.allocate(Fields.HEADER_BYTES), block.header())
                                    .flip())
                            .writeLong(block.sizeBytes())
                            .writeBytes(block.digest().toBytes())
                            .writeLong(position)
                            .writeInt(length)
                            .writeBoolean(afterDamage);
                case Need.Bundle(long lastHeight) -> out.writeByte(BUNDLE).writeLong(lastHeight);
            }
        }
    }

    public static List<Need> readNeeds(ByteBuf in) {
        List<Need> needs = new ArrayList<>();
        while (in.isReadable()) {
            require(needs.size() < NeedSource.MOST_NEEDS, "too many needs");
            int tag = in.readByte();
            needs.add(
                    switch (tag) {
                        case AT_OWNERS ->
                            new Need.AtOwners(readSearch(in), in.readBoolean(), readSequel(in), readAhead(field(in)));
                        case IN_RUN -> readInRun(in);
                        case BLOCK_RANGE -> readRange(in);
                        case BUNDLE -> new Need.Bundle(in.readLong());
                        default -> throw new IllegalArgumentException("a need has the tag " + tag);
                    });
        }
        return needs;
    }

    public static void writeSupplies(ByteBuf out, List<Supply> supplies) {
        int end = out.writerIndex() + LONGEST_SUPPLIES_BYTES - supplies.size() * FAILURE_BYTES;
        for (Supply supply : supplies) {
            int start = out.writerIndex();
            write(out, supply);
            if (out.writerIndex() > end && !(supply instanceof Failure)) {
                write(out.writerIndex(start), Failure.DECLINED);
            }
        }
    }

    public static List<Supply> readSupplies(ByteBuf in) {
        List<Supply> supplies = new ArrayList<>();
        while (in.isReadable()) {
            supplies.add(readSupply(in));
        }
        return supplies;
    }

    private static void write(ByteBuf out, Need.InRun need) {
        sized(out, _ -> SearchFrames.write(out, need.search()));
        write(write(out, need.run()).writeLong(need.shards().salt()), need.sequel());
    }

    private static Need.InRun readInRun(ByteBuf in) {
        return new Need.InRun(readSearch(in), readRun(in), new Shards(in.readLong()), readSequel(in));
    }

    private static Need.@Nullable InRun readAhead(ByteBuf field) {
        return field.isReadable() ? readInRun(field) : null;
    }

    private static Supply readSupply(ByteBuf in) {
        int tag = in.readByte();
        return switch (tag) {
            case ENTRIES -> new Supply.Entries(SearchFrames.readFindings(field(in)), readExtras(in));
            case HEAD -> {
                List<RunEntry> newest = SearchFrames.readEntries(field(in));
                HeightBitmap older = HeightBitmap.of(in.readLong(), field(in).nioBuffer());
                yield new Supply.BaseHead(new Head(newest, older), readExtras(in));
            }
            case WITH_HEAD -> new Supply.WithHead((Supply.Entries) readSupply(in), (Supply.BaseHead) readSupply(in));
            case CONTENT -> new Supply.Content(readBytes(in));
            case FAILURE -> FAILURES.get(in.readByte());
            default -> throw new IllegalArgumentException("a supply has the tag " + tag);
        };
    }

    private static void write(ByteBuf out, Supply supply) {
        switch (supply) {
            case Supply.Entries entries -> {
                sized(out.writeByte(ENTRIES), _ -> SearchFrames.write(out, entries.findings()));
                write(out, entries.extras());
            }
            case Supply.BaseHead(Head head, Extras extras) -> {
                sized(out.writeByte(HEAD), _ -> SearchFrames.writeEntries(out, head.newest()));
                write(out.writeLong(head.older().top()), head.older().toValue());
                write(out, extras);
            }
            case Supply.WithHead(Supply entries, Supply head) -> {
                write(out.writeByte(WITH_HEAD), entries);
                write(out, head);
            }
            case Supply.Content(Bytes bytes) -> write(out.writeByte(CONTENT), bytes.array());
            case Failure failure -> out.writeByte(FAILURE).writeByte(FAILURES.indexOf(failure));
        }
    }

    private static void write(ByteBuf out, Extras extras) {
        sized(out, _ -> extras.headers().forEach(header -> out.writeBytes(SettledRecord.encode(header))));
        sized(out, _ -> {
            List<BlockInfo> blocks =
                    extras.headers().stream().map(Settled::block).toList();
            for (Span span : extras.spans()) {
                write(
                        out.writeInt(blocks.indexOf(span.block())).writeLong(span.position()),
                        span.bytes().array());
            }
        });
    }

    private static Extras readExtras(ByteBuf in) {
        List<Settled> headers = new ArrayList<>();
        for (ByteBuf records = field(in); records.isReadable(); ) {
            Settled header = SettledRecord.decode(ByteBufUtil.getBytes(records.readSlice(SettledRecord.BYTES)));
            if (header == null) {
                throw new IllegalArgumentException("a header fails its checksum");
            }
            headers.add(header);
        }
        List<Span> spans = new ArrayList<>();
        for (ByteBuf each = field(in); each.isReadable(); ) {
            spans.add(new Span(headers.get(each.readInt()).block(), each.readLong(), readBytes(each)));
        }
        return new Extras(headers, spans);
    }

    private static void write(ByteBuf out, Need.@Nullable Sequel sequel) {
        sized(out, _ -> {
            if (sequel != null) {
                write(out, sequel.headers()).writeLong(sequel.shards().salt()).writeLong(sequel.belowHeight());
            }
        });
    }

    private static Need.@Nullable Sequel readSequel(ByteBuf in) {
        ByteBuf sequel = field(in);
        return sequel.isReadable()
                ? new Need.Sequel(readRun(sequel), new Shards(sequel.readLong()), sequel.readLong())
                : null;
    }

    private static Need.BlockRange readRange(ByteBuf in) {
        BlockInfo block = new BlockInfo(
                Fields.getHeader(in.readSlice(Fields.HEADER_BYTES).nioBuffer()), in.readLong(), readHash(in));
        var range = new Need.BlockRange(block, in.readLong(), in.readInt(), in.readBoolean());
        require(
                range.position() >= 0 && range.length() >= 0 && range.length() <= Need.LONGEST_RANGE_BYTES,
                "a range of a block is out of bounds");
        return range;
    }

    private static Search readSearch(ByteBuf in) {
        Search search = SearchFrames.readSearch(field(in), Indexes.STANDARD);
        require(search.kind().isKnown(), "a search is of an unknown index");
        return search;
    }

    private static ByteBuf write(ByteBuf out, SortedRun run) {
        return write(out, run.localName().getBytes(US_ASCII));
    }

    private static SortedRun readRun(ByteBuf in) {
        SortedRun run = RUNS.get(field(in).toString(US_ASCII), SortedRun::parse);
        if (run == null) {
            throw new IllegalArgumentException("a need names no run of this release");
        }
        return run;
    }

    private static Hash readHash(ByteBuf in) {
        return Hash.read(in.readSlice(Hash.BYTES).nioBuffer());
    }

    private static ByteBuf write(ByteBuf out, byte[] field) {
        return out.writeInt(field.length).writeBytes(field);
    }

    private static Bytes readBytes(ByteBuf in) {
        return Bytes.wrap(ByteBufUtil.getBytes(field(in)));
    }

    /** Writes a field after its length. */
    private static void sized(ByteBuf out, Consumer<ByteBuf> field) {
        int start = out.writeInt(0).writerIndex();
        field.accept(out);
        out.setInt(start - Integer.BYTES, out.writerIndex() - start);
    }

    private static ByteBuf field(ByteBuf in) {
        return in.readSlice(in.readInt());
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
