package tipfleet.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tipfleet.serving.api.Sample.ALICE;
import static tipfleet.serving.api.Sample.BOB;
import static tipfleet.serving.api.Sample.NOBODY;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.coordinator.node.ArchiveRecords;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.ledger.Account;
import tipfleet.protocol.ledger.Address;
import tipfleet.protocol.ledger.Amount;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Transaction;
import tipfleet.protocol.ledger.Transfer;
import tipfleet.runtime.os.Parallel;
import tipfleet.serving.api.Sample;
import tipfleet.storage.archive.FakeObjectStore;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.store.BlockExport;
import tipfleet.testing.KnownIssue;

/** A chain with several starting states. */
class StartingStatesTest extends ImportFixture {
    @Test
    void eachKeepsItsIncompleteHeightsThroughImportAndExport() throws IOException {
        String text = lines(0, 3) + state(3, 105) + lines(4, 7) + state(7, 108) + lines(8, 10);
        run(archive, file("a", text));

        Chain chain = ArchiveRecords.newestChain(archive);
        Finality marks = chain.tip().finality();
        assertThat(LongStream.range(100, 110).filter(height -> !marks.hasWholeStateAt(height)))
                .containsExactly(103L, 104L, 107L);
        assertThat(new Finality(null, null, 0, marks.past()).wholeStateFrom()).isEqualTo(105);

        BlockExport export = BlockExport.from(null, archive, chain);
        for (int count = 1; count <= 10; count++) {
            assertThat(Parallel.map(export.chain(blocks.get(count - 1).hash()), 1, export::block))
                    .isEqualTo(blocks.subList(0, count));
        }

        byte[] exported = export(chain);
        FakeObjectStore second = markedArchive();
        run(second, file("exported", exported));
        assertThat(ArchiveRecords.newestChain(second)).isEqualTo(chain);
        assertThatThrownBy(() -> run(second, file("unmarked", lines(0, 10)))).hasMessageContaining("other blocks");
        assertThatThrownBy(() -> BlockJson.readEach(new ByteArrayInputStream(exported), _ -> {}))
                .hasMessageContaining("a second starting state begins at block 103");
    }

    @Test
    void onlyAnUnlistedAccountThatHasLostMoneyShowsABlockToBeAState() {
        assertThat(new UnlistedAccounts(passingOn(5)).anyHasLost()).isFalse();
        assertThat(new UnlistedAccounts(passingOn(5)).all()).containsExactly(NOBODY);
        assertThat(new UnlistedAccounts(passingOn(6)).anyHasLost()).isTrue();
    }

    @Test
    void anothersCreationDoesNotCoverWhatASenderHasPaid() {
        Block state = new Block(
                1,
                Sample.hash(2),
                Sample.hash(1),
                0,
                List.of(payment(3, NOBODY, BOB, 500), payment(4, ALICE, null, 1000)),
                List.of(Account.unknown(ALICE), Account.unknown(BOB)),
                Bytes.EMPTY);

        assertThat(new UnlistedAccounts(state).anyHasLost()).isTrue();
    }

    /** Without the mark, an import that has older blocks too gives their accounts back. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void anExportMarksEveryStateThoughNoPaymentShowsIt(int index) throws IOException {
        run(
                archive,
                file("a", lines(0, 3) + "{\"stateBegins\":true," + lines(3, 10).substring(1)));
        ExportMarks marks = new ExportMarks(ArchiveRecords.newestChain(archive));
        List<BlockJson.Exported> exported = blocks.stream()
                .map(block -> new Block(
                        block.height(), block.hash(), block.parent(), 0, List.of(), block.accounts(), Bytes.EMPTY))
                .map(marks::mark)
                .toList();

        KnownIssue.shows(() -> assertThat(exported.get(index).stateBegins()).isTrue());
    }

    private static Transaction payment(int id, Address from, Address to, long value) {
        return new Transaction(
                Sample.hash(id),
                from,
                to,
                Amount.of(value),
                Amount.of(1),
                0,
                true,
                Bytes.EMPTY,
                Bytes.EMPTY,
                List.of());
    }

    /** A contract that the block does not list gets 5, and pays that much. */
    private static Block passingOn(long value) {
        Transaction call = new Transaction(
                Sample.hash(3),
                ALICE,
                NOBODY,
                Amount.of(5),
                Amount.of(1),
                0,
                true,
                Bytes.EMPTY,
                Bytes.EMPTY,
                List.of(new Transfer(null, NOBODY, BOB, Amount.of(value))));
        return new Block(
                1,
                Sample.hash(2),
                Sample.hash(1),
                0,
                List.of(call),
                List.of(Account.unknown(ALICE), Account.unknown(BOB)),
                Bytes.EMPTY);
    }

    private byte[] export(Chain chain) throws IOException {
        BlockExport export = BlockExport.from(null, archive, chain);
        ExportMarks marks = new ExportMarks(chain);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (BlockExport.Wanted each : export.chain(chain.tip().block().hash())) {
            BlockJson.write(marks.mark(export.block(each)), out);
            out.write('\n');
        }
        return out.toByteArray();
    }

    private String state(int index, long stateFrom) throws IOException {
        return "{\"stateBegins\":true,\"stateFrom\":" + stateFrom + ","
                + line(blocks.get(index)).substring(1);
    }
}
