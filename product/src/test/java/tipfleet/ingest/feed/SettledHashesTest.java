package tipfleet.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.protocol.Terms;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.Archive;
import tipfleet.storage.archive.Archives;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.catalog.LogPages;

class SettledHashesTest {
    private static final Hash FRESH = new Hash(7, 7, 7, 7);

    @TempDir
    Path folder;

    private final FakeObjectStore bucket = new FakeObjectStore();
    private final Archive archive = Archives.over(bucket);
    private final List<Settled> log = new ArrayList<>();
    private List<GenerationStart> lineage = List.of();
    private int generation = 1;
    private SettledHashes hashes;

    @BeforeEach
    void restart() {
        hashes = new SettledHashes(folder.resolve("hashes"), archive);
    }

    @Test
    void aFeedThatKeepsUpNeedsNoArchiveEvenAfterARestart() throws IOException {
        bucket.setAway(true);
        for (int count = 1; count <= 300; count++) {
            settle(0, count);
            extend(count % 37 == 0);

            assertThat(hashes.rulesOut(FRESH, chain())).isTrue();
        }
        assertKnowsTheLog();
    }

    @Test
    void noHashIsRuledOutOnceAPastHasBeenImported() throws IOException {
        index(140);

        Chain withPast = chain().apply(new ChainEvent.PastImported(new ImportedPast(10, 100, 0)));

        assertThat(hashes.rulesOut(FRESH, withPast)).isFalse();
    }

    @Test
    void aFeedThatWasDownDuringAnOutageGoesOnIfTheChainRemembersAllThatItLacks() throws IOException {
        index(140);
        bucket.setAway(true);
        settle(0, 128 + 64);

        extend(true);

        assertKnowsTheLog();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15, 63, 127, 128, 143, 191})
    void aLoneFeedThatDiedBeforeAnOutageGoesOnThoughItsLastBlocksSettledMeanwhile(int indexed) throws IOException {
        index(indexed);
        settleAndArchive(0, indexed + 49);
        bucket.setAway(true);

        extend(true);

        assertKnowsTheLog();
    }

    @Test
    void aNewFeedVouchesForNothingUntilItHasReadTheArchive() throws IOException {
        settleAndArchive(0, 20_000);
        bucket.setAway(true);
        assertThatThrownBy(() -> hashes.extend(chain())).isInstanceOf(IOException.class);
        assertThat(hashes.rulesOut(FRESH, chain())).isFalse();
        assertThat(hashes.lacking(chain())).isEqualTo(20_000 - 64);

        bucket.setAway(false);
        hashes.extend(chain());

        assertKnowsTheLog();
    }

    @Test
    void anIndexThatIsBehindTheChainVouchesForNothing() throws IOException {
        index(128);

        settle(0, 128 + 63);
        assertThat(hashes.rulesOut(FRESH, chain())).isTrue();
        settle(0, 128 + 65);
        assertThat(hashes.rulesOut(FRESH, chain())).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entriesThatARestoreReplacedAreReadAgainThoughTheLastAgrees(boolean restarts) throws IOException {
        index(320);
        log.subList(100, 320).clear();
        lineage = List.of(new GenerationStart(1, 9, 100, 1, 0));
        generation = 9;
        settle(1, 200);
        settleAndArchive(0, 330);
        assertThat(hashes.rulesOut(log.get(150).block().hash(), chain())).isFalse();

        extend(restarts);

        assertKnowsTheLog();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileOfAnotherHistoryUnderTheSameGenerationIsNotBelieved(boolean restarts) throws IOException {
        index(320);
        log.subList(100, 320).clear();
        settleAndArchive(1, 500);

        extend(restarts);

        assertKnowsTheLog();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedOrLostFileVouchesForNothingAndIsMended(boolean lost) throws IOException {
        index(320);
        Path file = folder.resolve("hashes");
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.delete(file);
        if (!lost) {
            Files.write(file, content);
        }

        assertThat(hashes.rulesOut(FRESH, chain())).isFalse();
        hashes.extend(chain());

        assertKnowsTheLog();
    }

    private void index(int count) throws IOException {
        settleAndArchive(0, count);
        hashes.extend(chain());
    }

    private void extend(boolean afterARestart) throws IOException {
        if (afterARestart) {
            restart();
        }
        hashes.extend(chain());
    }

    private void assertKnowsTheLog() {
        Chain chain = chain();
        assertThat(hashes.rulesOut(FRESH, chain)).isTrue();
        for (int i = 0; i < LogPage.firstRemembered(chain); i += 1 + log.size() / 500) {
            assertThat(hashes.rulesOut(log.get(i).block().hash(), chain))
                    .as("entry %d", i)
                    .isFalse();
        }
    }

    private void settleAndArchive(int branch, int count) throws IOException {
        settle(branch, count);
        new LogPages(archive, chain()).write(log);
    }

    private void settle(int branch, int count) {
        for (int i = log.size(); i < count; i++) {
            BlockHeader header = new BlockHeader(i, new Hash(0, 0, branch, i), new Hash(0, 0, branch, i - 1), 0, 0);
            log.add(new Settled(i, new BlockInfo(header, 100, header.hash()), false));
        }
    }

    private Chain chain() {
        List<Settled> recent = log.subList(Math.max(0, log.size() - 64), log.size());
        long version = Terms.of(generation, log.size());
        return new Chain(version, null, List.of(), List.of(), null, 0, log.size(), recent)
                .draft()
                .lineage(lineage)
                .build();
    }
}
