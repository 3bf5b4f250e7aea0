package tipfleet.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Hash;

/** A log that tests post to, and whose tip they move. */
abstract class PostedLog {
    static final int WINDOW = 8;
    static final Hash ZERO = new Hash(0, 0, 0, 0);

    final GrowingChain blocks = new GrowingChain(WINDOW);
    ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
    Long checkedSettled;
    int edition = PostRules.EDITION;

    /** The first has height 10. */
    List<BlockInfo> serveLine(int count) {
        List<BlockInfo> line = new ArrayList<>(List.of(serve(blocks.block(10, ZERO), PostTerms.HEAD)));
        while (line.size() < count) {
            line.add(serve(blocks.childOf(line.getLast()), PostTerms.HEAD));
        }
        return line;
    }

    BlockInfo serve(BlockInfo block, PostTerms placement) {
        assertThat(post(block, placement)).isEqualTo(Verdict.REGISTERED);
        assertThat(choose(chain().moveTip(block.hash(), WINDOW, 0))).isInstanceOf(Outcome.ChainAdvanced.class);
        return block;
    }

    Verdict post(BlockInfo block, PostTerms placement) {
        return apply(
                new Command.RegisterBlock(block, placement, 64, Long.MAX_VALUE, edition, 0, checkedSettled, false));
    }

    Verdict apply(Command post) {
        Outcome outcome = state.apply(post);
        return outcome instanceof Outcome.NotRegistered(Verdict verdict)
                ? verdict
                : ((Outcome.ChainAdvanced) outcome).verdict();
    }

    Outcome choose(ChainEvent.TipMoved move) {
        return state.apply(new Command.ChooseTip(0, chain().lastFork(), move));
    }

    void startTip() {
        assertThat(state.apply(new Command.StartTip(0, chain().epoch()))).isInstanceOf(Outcome.Applied.class);
    }

    Chain chain() {
        return state.chain();
    }

    static PostTerms marks(long safe, long finalized) {
        return PostTerms.HEAD.with(new Finality(safe, finalized));
    }

    boolean warns() {
        return state.ledgerStatus() != LedgerStatus.FOLLOWED;
    }

    void raiseLevel() {
        state.apply(new Command.RaiseLevel(0, FeatureLevel.ONE));
    }

    PostTerms returning() {
        return PostTerms.returning(chain().head().hash(), chain().headVersion());
    }

    List<BlockInfo> successors() {
        return chain().successors().stream().map(Registered::block).toList();
    }
}
