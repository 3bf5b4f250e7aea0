package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.ReplicaState;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.GrowingChain;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.Confirmation.Refusal;
import tipfleet.protocol.replica.ServingState;
import tipfleet.runtime.os.MonotonicClock;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.api.BlockLocator;
import tipfleet.serving.query.BlockName;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

class GateTest implements Gate.Confirmer {
    private final RandomBlocks blocks = new RandomBlocks(1, 8, 100);
    private final Block first = blocks.block(10, Stores.ORIGIN, 5);
    private final List<Admission> admissions = new ArrayList<>();

    private BlockStore store;
    private Gate gate;
    private Tip outgoing;
    private Tip chosen;
    private Confirmation polled;

    @BeforeEach
    void storeThreeBlocks(@TempDir Path data) throws IOException {
        store = Stores.open(data);
        Stores.add(store, first);
        outgoing = new Tip(1, Stores.add(store, blocks.block(11, first.header().hash(), 5)), 9);
        chosen = new Tip(2, Stores.add(store, blocks.block(12, outgoing.block().hash(), 5)), 10);
        gate = new Gate(store, this);
    }

    @AfterEach
    void close() {
        admissions.stream().filter(Admitted.class::isInstance).forEach(admitted -> ((Admitted) admitted).close());
        gate.standingChanged(ServingState.AT_START);
        store.close();
    }

    @Test
    void theOutgoingTipIsServedUntilItIsDroppedAlthoughLaterBlocksHaveSettled() throws IOException {
        serve(Timing.NEVER, outgoing);
        serve(Timing.NEVER, outgoing, chosen);
        Stores.addAndSettle(store, first, false);
        store.settle(new Settled(1, outgoing.block(), false));
        store.settle(new Settled(2, chosen.block(), false));
        assertThat(store.pin(outgoing.block().hash())).isNull();

        polled = new Confirmation.Confirmed(outgoing);
        gate.admit(admissions::add);
        admissions.add(named(outgoing));
        admissions.add(named(chosen));
        serve(Timing.NEVER, chosen);

        assertThat(admissions)
                .extracting(admitted -> ((Admitted) admitted).tip())
                .containsExactly(outgoing, outgoing, chosen);
        assertThat(named(outgoing)).isNull();
    }

    @Test
    void aNamedBlockIsRefusedOnceTheLeaseHasEndedEvenIfTheControlLoopIsStuck() {
        serve(MonotonicClock.nanos(), outgoing);

        gate.admit(admissions::add);

        assertThat(named(outgoing)).isNull();
        assertThat(gate.ready()).isFalse();
        assertThat(admissions).extracting("code").containsExactly("coordinator_unreachable");
    }

    @Test
    void aBlockIsNotTakenForAnotherOfItsEpoch() {
        serve(Timing.NEVER, outgoing);

        assertThat(gate.tryAdmit(outgoing.epoch(), chosen.block().hash())).isNull();
    }

    @Test
    void aTipBelowAnEarlierOneKnowsHowHighTheChainWas() {
        serve(Timing.NEVER, chosen);
        Tip lower = new Tip(3, outgoing.block(), 9);
        serve(Timing.NEVER, lower);

        admissions.add(named(lower));

        assertThat(((Admitted) admissions.getFirst()).highestHeight()).isEqualTo(12);
    }

    @Test
    void aReplicaThatStartedAfterAShorterForkKnowsHowHighTheChainWas() {
        GrowingChain chain = new GrowingChain(16);
        for (BlockInfo block : List.of(outgoing.block(), chosen.block())) {
            chain.offer(block);
            chain.serve(block);
        }
        BlockInfo rival = chain.block(11, first.header().hash());
        chain.offer(rival);
        chain.serve(rival);
        gate.chainChanged(chain.get());
        serve(Timing.NEVER, outgoing);

        admissions.add(named(outgoing));

        assertThat(((Admitted) admissions.getFirst()).highestHeight()).isEqualTo(12);
    }

    @Test
    void aReplicaThatNeverFetchedAnAbandonedBranchFindsWhereItLeftTheChain() {
        GrowingChain chain = new GrowingChain(16);
        BlockInfo lost = chain.block(12, outgoing.block().hash());
        BlockInfo lostChild = chain.block(13, lost.hash());
        for (BlockInfo block : List.of(outgoing.block(), lost, lostChild, chosen.block())) {
            chain.offer(block);
            chain.serve(block);
        }
        serve(Timing.NEVER, chosen);
        Admitted at = named(chosen);
        admissions.add(at);
        BlockLocator client = new BlockLocator(List.of(BlockName.of(lostChild.header())));

        assertThatThrownBy(() -> client.fork(at)).as("with no chain yet").isInstanceOf(RefusalException.class);
        gate.chainChanged(chain.get());

        assertThat(client.fork(at).parent())
                .isEqualTo(BlockName.of(outgoing.block().header()));
    }

    @Test
    void aCutOffReplicaRefusesItsOwnClientsButAnswersGatewaysWhileItsLeaseLasts() {
        serve(MonotonicClock.nanos() + Timing.LEASE, outgoing);
        polled = Refusal.CUT_OFF;
        gate.admit(admissions::add);
        assertThat(admissions).extracting("code").containsExactly("coordinator_unreachable");

        admissions.add(named(outgoing));

        assertThat(admissions.getLast()).isInstanceOf(Admitted.class);
    }

    @Test
    void aNewFeatureLevelHoldsForTheTipThatIsBeingServed() {
        serve(Timing.NEVER, outgoing);
        admissions.add(named(outgoing));

        gate.chainChanged(new GrowingChain(16).get().apply(new ChainEvent.LevelRaised(FeatureLevel.ONE)));
        admissions.add(named(outgoing));

        assertThat(admissions)
                .extracting(admitted -> ((Admitted) admitted).newView().historyFrom())
                .containsExactly(null, 10L);
    }

    private Admitted named(Tip tip) {
        return gate.tryAdmit(tip.epoch(), tip.block().hash());
    }

    private void serve(long leaseEnd, Tip... tips) {
        gate.standingChanged(new ServingState(
                ReplicaState.SERVING, null, leaseEnd, List.of(tips), 2, 1, false, LedgerStatus.FOLLOWED, null));
    }

    @Override
    public void confirm(Consumer<Confirmation> callback) {
        callback.accept(polled);
    }

    @Override
    public void confirm(long epoch, Hash block, Consumer<Confirmation> callback) {
        throw new AssertionError("no test waits for a named block");
    }
}
