package tipfleet.serving.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tipfleet.protocol.Timing;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.replica.Confirmation;
import tipfleet.protocol.replica.ReadPermit;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.storage.blockfile.RandomBlocks;
import tipfleet.storage.store.BlockStore;
import tipfleet.storage.store.Stores;

class GateTest {
    @Test
    void theOutgoingTipIsServedUntilTheHandoverAlthoughMergingHasBegun(@TempDir Path data) throws IOException {
        RandomBlocks blocks = new RandomBlocks(1, 8, 100);
        Block first = blocks.block(10, Stores.ORIGIN, 5);
        try (BlockStore store = Stores.open(data)) {
            Stores.add(store, first);
            Tip outgoing =
                    new Tip(1, Stores.add(store, blocks.block(11, first.header().hash(), 5)), 9);
            Gate gate = new Gate(store, callback -> callback.accept(new Confirmation.Confirmed(outgoing)));
            gate.permitChanged(new ReadPermit(outgoing, Timing.LONG_AGO, Timing.NEVER));

            gate.epochCommitted(2);
            Stores.addAndSettle(store, first, false);
            assertThat(store.pin(outgoing.block().hash(), outgoing.finalHeight()))
                    .isNull();
            gate.permitChanged(new ReadPermit(outgoing, Timing.LONG_AGO, Timing.NEVER - 1));

            List<Admission> admissions = new ArrayList<>();
            admissions.add(gate.tryAdmit());
            gate.admit(admissions::add);
            assertThat(admissions).hasSize(2).hasOnlyElementsOfType(Admitted.class);

            admissions.forEach(admission -> ((Admitted) admission).close());
            gate.permitChanged(null);
            gate.releaseLatest();
        }
    }
}
