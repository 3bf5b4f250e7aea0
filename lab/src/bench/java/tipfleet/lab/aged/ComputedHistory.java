package tipfleet.lab.aged;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticName;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.StoredObject;
import tipfleet.storage.blockfile.ComputedBlocks;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.parity.ComputedParity;
import tipfleet.storage.parts.ArchivedRuns;
import tipfleet.storage.run.Catalog;
import tipfleet.storage.run.ComputedParts;
import tipfleet.storage.run.Part;
import tipfleet.storage.run.RunPolicy;
import tipfleet.storage.run.SizedRun;

/** The sealed objects of a {@link ComputedPast}, by their keys in an archive. Any thread may use it. */
final class ComputedHistory {
    private static final Pattern BLOCK_KEY = Pattern.compile(ArchiveKeys.BLOCKS + "../([0-9a-f]{64})\\.[0-9a-f]{64}");

    private record Cost(LongAdder count, LongAdder nanos) {}

    final LedgerSettings settings;
    final ComputedBlocks blocks;
    final ComputedParts parts;
    final ComputedParity parity;
    private final AgedCatalog planner;
    volatile Catalog catalog;

    private final NavigableMap<String, SizedRun> byFolder = new ConcurrentSkipListMap<>();
    private final Map<String, Cost> layouts = new ConcurrentSkipListMap<>();
    private final Map<String, SizedRun> runOfFolder = new ConcurrentHashMap<>();

    /** A year's base of histories takes 1 GB of it. */
    private final Cache<Part, ComputedFile> files = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 2)
            .weigher((Part _, ComputedFile file) -> ComputedParts.memoryBytes(file))
            .build();

    /** The last argument is that of {@link AgedCatalog#mergedUpTo}. */
    ComputedHistory(LedgerSettings settings, RunPolicy policy, long realBlocks, int mergedLevel) {
        this.settings = settings;
        blocks = new ComputedBlocks(settings, realBlocks);
        parity = new ComputedParity(blocks);
        parts = new ComputedParts(settings, policy, blocks);
        planner = new AgedCatalog(settings, policy, parts, blocks);
        catalog = planner.mergedUpTo(mergedLevel);
        seal(List.of());
    }

    List<SizedRun> dueMerges() {
        return planner.dueMerges(catalog);
    }

    /** Only one thread may call it. */
    void seal(List<SizedRun> merged) {
        catalog = catalog.with(merged);
        catalog.runs().forEach(each -> ArchivedRuns.folders(each.run()).forEach(folder -> byFolder.put(folder, each)));
        runOfFolder.putAll(byFolder);
    }

    /** Gateways read old headers here only when owners fail. A part of those takes 0.1 s, so the first few hundred reads would stall all others. */
    void prepare() {
        Stream.of(Indexes.HISTORY, Indexes.BLOCKS)
                .flatMap(index -> catalog.runs(index.base()).stream())
                .forEach(base -> base.run().parts().parallel().forEach(part -> files.put(part, layOut(part))));
    }

    /** The height of the block whose file has that key. */
    Optional<Long> height(String key) {
        Matcher name = BLOCK_KEY.matcher(key);
        return !name.matches()
                ? Optional.empty()
                : SyntheticName.of(Hash.of(HexFormat.of().parseHex(name.group(1))))
                        .filter(block -> block.settings().equals(settings) && block.sequence() < 0)
                        .map(block -> settings.pastHeight(block.sequence()));
    }

    Optional<ComputedFile> file(String key) {
        return part(key)
                .map(part -> isHashed(part) ? parts.file(part) : files.get(part, this::layOut))
                .or(() -> height(key).map(blocks::file))
                .or(() -> parity.file(key));
    }

    /** The same, if it needs no work before it can be read. */
    Optional<ComputedFile> fileAtHand(String key) {
        return key.startsWith(ArchiveKeys.BLOCKS)
                ? height(key).filter(blocks::isComputed).map(blocks::file)
                : part(key).map(part -> isHashed(part) ? parts.file(part) : files.getIfPresent(part));
    }

    /** Lines that say how many parts of each shape have been laid out, and in how much processor time. It is most of a cold server's work. */
    String layouts() {
        return layouts.entrySet().stream()
                .map(shape -> "layouts of %s: %s\nms for layouts of %1$s: %d\n"
                        .formatted(
                                shape.getKey(),
                                shape.getValue().count(),
                                shape.getValue().nanos().sum() / 1_000_000))
                .collect(Collectors.joining());
    }

    private ComputedFile layOut(Part part) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        ComputedFile file = parts.file(part);
        Cost cost = layouts.computeIfAbsent(
                part.run().kind() + " for " + (part.run().last() - part.run().first() + 1) + " heights",
                _ -> new Cost(new LongAdder(), new LongAdder()));
        cost.count().increment();
        cost.nanos().add(threads.getCurrentThreadCpuTime() - startNanos);
        return file;
    }

    private static boolean isHashed(Part part) {
        return part.run().format().isHashed();
    }

    private Optional<Part> part(String key) {
        int nameAt = key.lastIndexOf('/') + 1;
        String name = key.substring(nameAt);
        return Optional.ofNullable(runOfFolder.get(key.substring(0, nameAt)))
                .map(sized -> new Part(sized.run(), HexFormat.fromHexDigits(ArchiveKeys.original(name))))
                .filter(part -> part.index() < part.run().partCount());
    }

    /** The parts whose keys have that prefix and sort after that one, in order. The stream is lazy. */
    Stream<StoredObject> parts(String prefix, String after) {
        String from = Collections.max(List.of(prefix, after));
        return byFolder.tailMap(from.substring(0, from.lastIndexOf('/') + 1)).entrySet().stream()
                .filter(folder -> folder.getKey().startsWith(prefix))
                .flatMap(folder -> parts(folder.getValue(), Collections.max(List.of(folder.getKey(), after)))
                        .takeWhile(part -> part.key().startsWith(folder.getKey())));
    }

    private static Stream<StoredObject> parts(SizedRun sized, String after) {
        int skipped = 0;
        for (int step = sized.run().partCount(); step > 0; step /= 2) {
            int last = skipped + step - 1;
            skipped += last < sized.run().partCount()
                            && ArchivedRuns.key(new Part(sized.run(), last)).compareTo(after) <= 0
                    ? step
                    : 0;
        }
        return IntStream.range(skipped, sized.run().partCount())
                .mapToObj(index -> new StoredObject(
                        ArchivedRuns.key(new Part(sized.run(), index)), sized.partBytes(), Instant.EPOCH));
    }
}
