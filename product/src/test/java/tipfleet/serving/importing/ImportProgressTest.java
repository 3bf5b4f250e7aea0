package tipfleet.serving.importing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.storage.store.Stores;

class ImportProgressTest {
    private final GrowingChain chain = new GrowingChain(16);

    @Test
    void aStagedBlockThatIsMissingCountsAsALateBranch() {
        BlockInfo first = chain.block(10, Stores.ORIGIN);
        chain.offer(first);
        chain.offer(chain.childOf(first));
        assertThat(lacksBranch(first)).as("with only the head missing").isFalse();

        BlockInfo rival = chain.childOf(first);
        chain.offer(rival, PostTerms.STAGED);
        assertThat(lacksBranch(first)).isTrue();

        chain.offer(chain.childOf(rival));
        assertThat(lacksBranch(first)).isTrue();
        assertThat(lacksBranch(first, rival)).isFalse();
    }

    @Test
    void aStagedBlockIsNoPartOfTheBacklog() {
        BlockInfo first = chain.block(10, Stores.ORIGIN);
        BlockInfo head = chain.childOf(first);
        chain.offer(first);
        chain.offer(head);
        chain.offer(chain.childOf(first), PostTerms.STAGED);

        var progress = new Importer.Progress(chain.get(), null, 0, 0, 0, List.of(), null);

        assertThat(progress.lacks(first.hash()::equals).head()).containsExactly(head.hash());
    }

    private boolean lacksBranch(BlockInfo... stored) {
        return !new Importer.Progress(chain.get(), null, 0, 0, 0, List.of(), null)
                .lacks(hash ->
                        Set.of(stored).stream().anyMatch(block -> block.hash().equals(hash)))
                .branch()
                .isEmpty();
    }
}
