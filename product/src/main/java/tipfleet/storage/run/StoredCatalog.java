package tipfleet.storage.run;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.LogHash;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.storage.index.Indexes;

/** A {@link Catalog} as the archive and a replica's folder store it. The components' names are the format. Version 1 lacks the log hash and the parameters. */
public record StoredCatalog(
        long salt,
        @Nullable BlockHeader first,
        @Nullable Settled top,
        @Nullable LogHash logHash,
        List<Sized> runs,
        @Nullable DroppedRuns dropped) {
    /** A {@link SizedRun}. The parameters are the three numbers of its {@link RunFormat}, or none if that is the usual one. */
    public record Sized(Run run, int level, long bytes, List<Long> parameters) {
        static Sized of(SizedRun sized) {
            SortedRun run = sized.run();
            RunFormat format = run.format();
            return new Sized(
                    new Run(run.kind().name(), run.first(), run.last(), run.mark(), run.partBits(), run.truncation()),
                    sized.level(),
                    sized.bytes(),
                    format.isFiltered()
                            ? List.of()
                            : List.of((long) format.version(), format.count(), (long) format.bits()));
        }

        SizedRun resolve(Indexes indexes) {
            RunFormat format = parameters.isEmpty()
                    ? RunFormat.USUAL
                    : new RunFormat(
                            parameters.get(0).intValue(),
                            parameters.get(1),
                            parameters.get(2).intValue());
            return new SizedRun(
                    new SortedRun(
                            indexes.named(run.kind),
                            run.first,
                            run.last,
                            run.mark,
                            run.partBits,
                            format,
                            run.truncation),
                    level,
                    bytes);
        }
    }

    /** A {@link SortedRun}, with its index by name. */
    public record Run(
            String kind, long first, long last, long mark, int partBits, SortedRun.@Nullable Truncation truncation) {}

    public static StoredCatalog of(Catalog catalog) {
        return new StoredCatalog(
                catalog.salt(),
                catalog.first(),
                catalog.top(),
                catalog.logHash(),
                catalog.allRuns().stream().map(Sized::of).toList(),
                catalog.dropped());
    }

    /** The catalog, for a reader that has those indexes. */
    public Catalog resolve(Indexes indexes) {
        return new Catalog(
                salt,
                first,
                top,
                logHash,
                runs.stream().map(each -> each.resolve(indexes)).toList(),
                dropped);
    }
}
