package tipfleet.lab.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.lab.synthetic.LedgerSettings;
import tipfleet.lab.synthetic.SyntheticBlock;
import tipfleet.lab.synthetic.SyntheticLedger;
import tipfleet.runtime.os.SetupException;

class ModelFileTest {
    private static final LedgerSettings SETTINGS = LedgerSettings.of(3, 9_000, Duration.ofSeconds(2))
            .withForkPercent(30)
            .withAccounts(400);

    @TempDir
    private Path folder;

    @Test
    void aModelThatResumesAfterAnyBlockGoesOnWithTheSameLedger() throws IOException {
        var generator = new SyntheticLedger(SETTINGS);
        for (int sequence = 0; sequence < 150; sequence++) {
            SyntheticBlock expected = generator.next();
            try (var model = new LedgerModel(SETTINGS, folder.resolve("model"))) {
                ModelBlock block = model.block(sequence);

                assertThat(block.header()).isEqualTo(expected.header());
                assertThat(block.payments().words())
                        .isEqualTo(expected.payments().words());
                assertThat(block.accounts().words())
                        .isEqualTo(expected.accounts().words());
            }
        }
    }

    @Test
    void arraysComeBackAcrossTheEndOfASlab() throws IOException {
        long[] words = new long[12_000_000];
        try (var file = ModelFile.open(folder.resolve("model"), SETTINGS)) {
            for (int i = 0; i < 3; i++) {
                Arrays.fill(words, i);
                file.append(LongBuffer.wrap(words));
            }
        }
        try (var file = ModelFile.open(folder.resolve("model"), SETTINGS)) {
            for (int i = 0; i < 3; i++) {
                Arrays.fill(words, i);
                assertThat(file.next()).isEqualTo(LongBuffer.wrap(words));
            }
        }
    }

    @Test
    void aFileThatIsNotThisLedgersModelIsRefusedAndLeftAlone() throws IOException {
        Path notes = Files.writeString(folder.resolve("notes"), "keep me");
        new LedgerModel(SETTINGS.withAccounts(500), folder.resolve("other")).close();

        assertThatThrownBy(() -> new LedgerModel(SETTINGS, notes)).isInstanceOf(SetupException.class);
        assertThatThrownBy(() -> new LedgerModel(SETTINGS, folder.resolve("other")))
                .hasMessageContaining("not a model of this ledger");
        assertThat(notes).hasContent("keep me");
    }
}
