package tipfleet.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.coordinator.node.FleetFounding;
import tipfleet.ingest.publish.BranchBody;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.os.Parallel;
import tipfleet.serving.api.Sample;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.catalog.ArchivedCatalogs;
import tipfleet.storage.store.BlockExport;

class BulkImportTest extends ImportFixture {
    @Test
    void everyFormAndDivisionOfTheBlocksGivesTheSameArchive() throws IOException {
        ByteArrayOutputStream frames = new ByteArrayOutputStream();
        blocks.subList(200, 299).forEach(block -> frames.writeBytes(BranchBody.frame(block)));
        String windows = "\uFEFF" + lines(0, 50).replace("\n", "\r\n \r\n");

        run(
                archive,
                file("last", BinaryBlock.toBytes(blocks.getLast())),
                file("frames", gzip(frames.toByteArray())),
                file("windows", windows),
                file("within", lines(60, 70)),
                file("overlapping", gzip(lines(40, 210).strip().getBytes(UTF_8))));

        assertSameAsAPlainImport();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16, 17, 80, 300})
    void theArchiveGivesEveryBlockBackAndLeavesTheLastSixteenOpenToForks(int count) throws IOException {
        BlockInfo tip = run(archive, file("a", lines(0, count)));

        Chain chain = ArchiveRecords.newestChain(archive);
        BlockExport export = BlockExport.from(null, archive, chain);
        assertThat(Parallel.map(export.chain(tip.hash()), 1, export::block)).isEqualTo(blocks.subList(0, count));
        assertThat(chain.tipBranch()).hasSize(Math.min(count, 16));
        assertThat(new ArchivedCatalogs(archive, chain).read().settledCount()).isEqualTo(chain.settledCount());
    }

    @Test
    void aFaultInTheInputIsNamedByItsLineAndPublishesNothing() throws IOException {
        Path start = file("start", lines(0, 10));
        Block rival = random.child(blocks.get(4), 1);
        Block stranger = random.block(110, Sample.hash(7), 1);
        byte[] packed = gzip(lines(10, 20).getBytes(UTF_8));

        assertRefused("from 110 to 111, which come before .*gap, line 1", start, file("gap", lines(12, 20)));
        assertRefused("skip, line 4: expected height 103, not 104", file("skip", lines(0, 3) + lines(4, 9)));
        assertRefused(
                "block 105 differs between .*start, line 6 and .*rival, line 2",
                start,
                file("rival", lines(4, 5) + line(rival)));
        assertRefused("stranger, line 1: the parent is 0x0707", start, file("stranger", line(stranger)));
        assertRefused("bad, line 5: height", file("bad", lines(0, 3) + "\n{\"height\": true}\n"));
        assertRefused(
                "cut, line \\d+: the file ends early", start, file("cut", Arrays.copyOf(packed, packed.length / 2)));
        assertRefused(
                "wrapped, line 1: expected one whole",
                file("wrapped", line(rival).replace(",", ",\n")));
        assertRefused("short, block 1: the file ends", file("short", Arrays.copyOf(BranchBody.frame(rival), 30)));
        assertRefused(
                "members, line",
                file(
                        "members",
                        ByteBuffer.allocate(packed.length + 5)
                                .put(packed)
                                .put(packed, 0, 5)
                                .array()));
        assertRefused(
                "blocks 103 and 110 both have",
                start,
                file(
                        "twice",
                        lines(10, 11)
                                .replace(
                                        blocks.get(10).hash().toString(),
                                        blocks.get(3).hash().toString())));
        assertRefused(
                "takes the blocks up to 110, but the inputs end at 109",
                file("state", "{\"stateFrom\":110," + lines(0, 10).substring(1)));
        assertRefused("zstd: only gzip", file("zstd", HexFormat.of().parseHex("28b52ffd0000")));
        assertRefused("blank has no block", file("blank", "\n"));
        assertRefused("empty has no block", file("empty", ""), start);
        assertRefused("packed has no block", start, file("packed", gzip(new byte[0])));
        assertThatThrownBy(() -> FleetFounding.create(new Archive(archive, () -> null)))
                .hasMessageContaining("has not finished");

        run(archive, start, file("gap", lines(10, 300)));
        assertThat(ArchiveRecords.newestChain(archive).tip().block().hash())
                .isEqualTo(blocks.getLast().hash());
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 40, 90, 99})
    void aRepeatGoesOnWhereACrashStoppedIt(int percentDone) throws IOException {
        Path file = file("a", lines(0, 300));
        FakeObjectStore whole = markedArchive();
        AtomicLong steps = new AtomicLong();
        run(crashingAt(Long.MAX_VALUE, whole, steps), file);

        ObjectStore crashing = crashingAt(steps.get() * percentDone / 100, archive, new AtomicLong());
        assertThatThrownBy(() -> run(crashing, file)).hasMessage("the crash");
        run(archive, file);

        assertThat(archive.writes()).isLessThan(whole.writes() * 3 / 2);
        assertSameAsAPlainImport();
    }

    /** A step is any write but a heartbeat, since the number of those depends on the machine's speed. */
    private static ObjectStore crashingAt(long lastStep, ObjectStore store, AtomicLong steps) {
        return (ObjectStore) Proxy.newProxyInstance(
                store.getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (steps.get() >= lastStep) {
                        throw new IllegalStateException("the crash");
                    }
                    if (method.getName().startsWith("put")
                            && !Thread.currentThread().getName().equals("heartbeat")) {
                        steps.incrementAndGet();
                    }
                    return method.invoke(store, arguments);
                });
    }

    @Test
    void aBlockThatWasCorrectedAfterAFailedAttemptIsLoadedAgain() throws IOException {
        String wrong = lines(7, 8).replaceFirst("\"time\":", "\"time\":1");
        assertRefused("no input has", file("a", lines(0, 7) + wrong + lines(8, 280)), file("b", lines(290, 300)));

        BlockInfo tip = run(archive, file("a", lines(0, 300)));

        BlockExport export = BlockExport.from(null, archive, ArchiveRecords.newestChain(archive));
        assertThat(export.block(export.chain(tip.hash()).get(7))).isEqualTo(blocks.get(7));
    }

    @Test
    void aBinaryBlocksJsonIsCheckedAndRewrittenAsInAPost() throws IOException {
        assertRefused("bad, block 1: ethereum", file("bad", withMember("{\"a\":")));

        BlockInfo loose = run(archive, file("loose", withMember("{ \"b\": 1, \"a\": 2 }")));

        assertThat(loose).isEqualTo(run(markedArchive(), file("sorted", withMember("{\"a\":2,\"b\":1}"))));
    }

    private static byte[] withMember(String json) {
        return BinaryBlock.toBytes(new Block(
                1, Sample.hash(2), Sample.hash(1), 0, List.of(), List.of(), Bytes.wrap(json.getBytes(UTF_8))));
    }

    @Test
    void machinesShareTheWorkThoughOneHasNoFile() throws Exception {
        List<List<Path>> files =
                List.of(List.of(file("b", lines(120, 300))), List.of(), List.of(file("a", lines(0, 120))));

        Parallel.mapAll(List.of(1, 2, 3), number -> run(archive, new ImportShare(number, 3), files.get(number - 1)));

        assertSameAsAPlainImport();
    }

    @Test
    void aFinishedArchiveTakesOnlyTheSameBlocksAndAFleetsTakesNone() throws IOException {
        BlockInfo tip = run(archive, file("a", lines(0, 40)));

        assertThat(run(archive, file("b", lines(0, 20)), file("c", lines(20, 40))))
                .isEqualTo(tip);
        assertThatThrownBy(() -> run(archive, file("d", lines(0, 41)))).hasMessageContaining("other blocks");

        archive.put(ArchiveKeys.claim(2, "0123456789abcdef"), new byte[0], ImportNotes.TIMEOUT);
        List<String> before = archive.keys();
        assertThatThrownBy(() -> run(archive, file("e", lines(0, 50)))).hasMessageContaining("a fleet has run");
        assertThat(archive.keys()).isEqualTo(before);
    }

    @Test
    void exportOfAChainListsNoFolderOfBlocks() throws IOException {
        BlockInfo tip = run(archive, file("a", lines(0, 18)));
        Chain chain = ArchiveRecords.newestChain(archive);

        ImportProcess export = new ImportProcess(
                archive,
                "list\\w* blocks/",
                0,
                store -> BlockExport.from(null, store, chain).chain(tip.hash()));

        assertThat(export.halted().hasEnded()).isTrue();
        assertThat(export.error()).isEmpty();
    }

    @Test
    void exportPrintsNoBlockOfAnImportThatWasRefused() throws IOException {
        assertRefused("no input has", file("a", lines(0, 5)), file("b", lines(8, 10)));
        run(archive, file("a", lines(0, 5)));

        BlockExport export = BlockExport.from(null, archive, ArchiveRecords.newestChain(archive));
        assertThat(export.block(blocks.get(4).hash())).isEqualTo(blocks.get(4));
        assertThatThrownBy(() -> export.block(blocks.get(8).hash())).hasMessageContaining("no record of serving it");
        assertThat(archive.keys())
                .filteredOn(key -> key.startsWith(ArchiveKeys.STAGED))
                .hasSize(2);
    }

    /** Every name covers its object's content. */
    private void assertSameAsAPlainImport() throws IOException {
        FakeObjectStore plain = markedArchive();
        run(plain, file("plain", lines(0, 300)));

        assertThat(published(archive)).containsExactlyElementsOf(published(plain));
        assertThat(new ArchivedCatalogs(archive).read().runs())
                .anyMatch(each -> each.run().kind().isBase());
    }
}
