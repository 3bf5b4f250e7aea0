package tipfleet.storage.blockfile;

import static org.assertj.core.api.Assertions.assertThat;
import static tipfleet.storage.blockfile.ChunkDigests.CHUNK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;

class BlockEncoderTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "3, 1000000", "40000, 0", "40000, 9000000"})
    void eachChunkComesOnceAndFinalWhateverSizeWasExpected(int transactions, long expectedBytes) throws IOException {
        Block block = new RandomBlocks(1, 2_000, 50).withTransfers().block(5, new Hash(1, 2, 3, 4), transactions);
        EncodedBlock whole = EncodedBlock.of(block);
        ChunkDigests expected = ChunkDigests.of(whole.bytes());
        Set<Integer> given = new HashSet<>();
        BlockParts parts = new BlockParts(block.header(), block.ethereum(), expectedBytes, (sent, accounts) -> {
            block.transactions().forEach(sent);
            assertThat(given).hasSizeGreaterThanOrEqualTo(expected.count() / 2);
            block.accounts().forEach(accounts);
        });

        EncodedBlock encoded = BlockEncoder.encode(
                parts,
                FeatureLevel.SUPPORTED,
                new BlockEncoder.Listener() {
                    @Override
                    public void transaction(Hash hash, int position, ByteBuffer fields) {
                        assertThat(given).doesNotContain(position / CHUNK_BYTES);
                        assertThat(fields).isEqualTo(whole.bytes().slice(position, fields.remaining()));
                        assertThat(Fields.getTransaction(fields).hash()).isEqualTo(hash);
                        assertThat(fields.remaining()).isZero();
                    }

                    @Override
                    public void chunk(int index, Hash digest, ByteBuffer bytes) {
                        assertThat(given.add(index)).isTrue();
                        assertThat(expected.matches(index, bytes)).isTrue();
                        assertThat(expected.lists(index, digest)).isTrue();
                    }
                },
                Runnable::run);

        assertThat(encoded.info().digest()).isEqualTo(expected.root());
        assertThat(given).hasSize(expected.count());
    }

    @Test
    void digestsThatComeLateFromOtherThreadsMakeTheSameFile() throws IOException {
        Block block = new RandomBlocks(1, 2_000, 50).block(5, new Hash(1, 2, 3, 4), 40_000);
        Executor late = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

        EncodedBlock encoded =
                BlockEncoder.encode(BlockParts.of(block), FeatureLevel.SUPPORTED, BlockEncoder.Listener.NONE, late);

        assertThat(encoded.info()).isEqualTo(EncodedBlock.of(block).info());
    }
}
