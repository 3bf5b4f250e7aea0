package tipfleet.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.A9;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.storage.blockfile.ByteSource;
import tipfleet.storage.search.HeldNeeds;
import tipfleet.storage.search.HistoryUnavailableException;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NotCoveredException;
import tipfleet.storage.search.Supply;

class ArchivedBlockBytesTest {
    private final byte[] file = new byte[20 << 20];
    private final BlockInfo block = new BlockInfo(A9.header(), file.length, A9.hash());
    private final HeldNeeds archive = HeldNeeds.after(Duration.ZERO);
    private final ArchivedBlockBytes blocks = new ArchivedBlockBytes(archive);
    private final ByteSource shared = blocks.of(block);

    ArchivedBlockBytesTest() {
        new Random(1).nextBytes(file);
        archive.supply = need -> {
            var range = (Need.BlockRange) need;
            int from = (int) range.position();
            return new Supply.Content(Bytes.wrap(Arrays.copyOfRange(file, from, from + range.length())));
        };
    }

    @Test
    void aThreadThatMayNotWaitAsksForNothing() {
        assertThatThrownBy(() -> shared.read(0, new byte[8])).isInstanceOf(NotCoveredException.class);
        assertThat(archive.rounds).isEmpty();
    }

    @Test
    void bytesThatHaveFailedTheirCheckAreReadAgainAndTheSourceIsTold() throws IOException {
        assertThat(read(0, 1)).containsExactly(file[0]);
        file[0]++;

        blocks.damaged(block);

        assertThat(read(0, 1)).containsExactly(file[0]);
        assertThat(archive.rounds)
                .map(round -> ((Need.BlockRange) round.needs().getFirst()).afterDamage())
                .containsExactly(false, true);
        assertThat(blocks.takeSuspect()).isEqualTo(block);
    }

    @Test
    void aLongReadIsMadeOfBoundedNeedsInFewRounds() throws IOException {
        assertThat(Arrays.equals(read(5, file.length - 5), Arrays.copyOfRange(file, 5, file.length)))
                .isTrue();
        assertThat(archive.rounds)
                .hasSize(3)
                .flatMap(HeldNeeds.Asked::needs)
                .allMatch(need -> ((Need.BlockRange) need).length() <= Need.LONGEST_RANGE_BYTES);
    }

    @Test
    void aScanReadsFurtherAheadAsItGoesOn() throws IOException {
        byte[] all = BlockFiles.waiting(Duration.ofMinutes(1), () -> {
            byte[] read = new byte[file.length];
            byte[] piece = new byte[5 << 10];
            for (int at = 0; at < file.length; at += piece.length) {
                shared.read(at, piece);
                System.arraycopy(piece, 0, read, at, piece.length);
            }
            return read;
        });

        assertThat(Arrays.equals(all, file)).isTrue();
        assertThat(archive.rounds).hasSizeLessThan(25);
    }

    @Test
    void aSupplyThatIsShortOrMissingIsNeverTakenForBytes() {
        for (Supply supply : List.of(new Supply.Content(Bytes.wrap(new byte[8])), Supply.Failure.MISSING)) {
            archive.supply = _ -> supply;
            assertThatThrownBy(() -> read(0, 8)).hasCauseInstanceOf(HistoryUnavailableException.class);
        }
        assertThat(blocks.takeSuspect()).isEqualTo(block);
    }

    private byte[] read(int position, int length) throws IOException {
        return BlockFiles.waiting(Duration.ofMinutes(1), () -> {
            byte[] read = new byte[length];
            shared.read(position, read);
            return read;
        });
    }
}
