package tipfleet.serving.admission;

import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tipfleet.protocol.LedgerStatus;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.GenerationStart;
import tipfleet.protocol.chain.Rewound;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Tip;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.poll.TipId;
import tipfleet.runtime.net.Mappers;
import tipfleet.serving.admission.TipGate.Admission;
import tipfleet.serving.admission.TipGate.Admitted;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.api.ListSnapshot;
import tipfleet.storage.store.DamagedDataException;
import tools.jackson.databind.node.ObjectNode;

/** A gate that the test operates. */
public final class ManualGate implements TipGate {
    public static final Refused CUT_OFF = new Refused("coordinator_unreachable", "cut \"off\"");

    public enum Mode {
        CONFIRM,
        /** Each call waits for {@link #nextCall}. */
        HOLD,
        REFUSE
    }

    public final List<DamagedDataException> damage = new CopyOnWriteArrayList<>();
    public final BlockingQueue<Consumer<Admission>> held = new LinkedBlockingQueue<>();
    public volatile Mode mode = Mode.CONFIRM;
    public volatile Refused closedFor;

    /** Every block that has been on the chain. */
    public final Map<Hash, Block> stored = new ConcurrentHashMap<>();

    public volatile LedgerStatus ledger = LedgerStatus.FOLLOWED;

    private volatile Chain known = Chain.EMPTY;

    /** For the tips to come. */
    public volatile Finality marks = Finality.NONE;

    private final List<ListSnapshot> snapshots = new CopyOnWriteArrayList<>();
    private volatile Admitted current;
    private volatile int level = FeatureLevel.SUPPORTED;

    /** Keeps the tip. */
    public void setLevel(int next) {
        current = new Admitted(
                current.tip(), current.snapshot(), current.highestHeight(), next, current.chain(), current.issuer());
        level = next;
    }

    @Override
    public int level() {
        return level;
    }

    public ListSnapshot moveTo(Block... chain) {
        ListSnapshot snapshot = new ListSnapshot(List.of(chain), stored);
        Stream.of(chain).forEach(block -> stored.put(block.hash(), block));
        snapshots.add(snapshot);
        long highest = snapshots.stream()
                .mapToLong(each -> each.header().height())
                .max()
                .orElseThrow();
        BlockInfo block = new BlockInfo(snapshot.header(), 0, snapshot.header().hash());
        current = new Admitted(
                new Tip(snapshots.size(), block, chain[0].height(), marks),
                snapshot,
                highest,
                level,
                () -> known,
                TipId.NO_ISSUER);
        return snapshot;
    }

    /** Has the chain remember a rewind that gave up this finalized block and its descendants. */
    public void rewoundPast(Block finalized) {
        rewoundPast(finalized, finalized.height());
    }

    public void rewoundPast(Block first, long finalizedHeight) {
        Settled base = new Settled(0, new BlockInfo(stored.get(first.parent()).header(), 0, first.parent()), false);
        Rewound rewound = new Rewound(base, null, 1, first.hash(), finalizedHeight, null);
        ObjectNode chain = Mappers.JSON.valueToTree(Chain.EMPTY);
        chain.set("lineage", Mappers.JSON.valueToTree(List.of(new GenerationStart(1, 2, 1, 0, 1, rewound))));
        known = Mappers.JSON.treeToValue(chain, Chain.class);
    }

    /** After {@link #rewoundPast}: the chain remembers that a plain fork has abandoned those blocks. */
    public void abandonedByFork(Block... blocks) {
        ObjectNode chain = Mappers.JSON.valueToTree(known);
        List<Settled> entries = IntStream.range(0, blocks.length)
                .mapToObj(i -> new Settled(i + 1, new BlockInfo(blocks[i].header(), 0, blocks[i].hash()), true))
                .toList();
        chain.put("settledCount", blocks.length + 1).set("recentSettled", Mappers.JSON.valueToTree(entries));
        known = Mappers.JSON.treeToValue(chain, Chain.class);
    }

    /** Makes that block the chain's head, which is not served yet. */
    public void awaits(Block head) {
        known = Chain.EMPTY.apply(
                new ChainEvent.BlockRegistered(new BlockInfo(head.header(), 0, head.hash()), Finality.NONE));
    }

    public Admitted pin() {
        Admitted admitted = current;
        admitted.snapshot().tryRetain();
        return admitted;
    }

    public int pins() {
        return snapshots.stream()
                .mapToInt(snapshot -> Math.abs(snapshot.pins.get()))
                .sum();
    }

    public Consumer<Admission> nextCall() throws InterruptedException {
        return held.poll(30, TimeUnit.SECONDS);
    }

    @Override
    public Admitted tryAdmit(long epoch, Hash block) {
        return mode == Mode.CONFIRM && tip().epoch() == epoch ? pin() : null;
    }

    @Override
    public void admit(Consumer<Admission> callback) {
        switch (mode) {
            case CONFIRM -> callback.accept(pin());
            case HOLD -> held.add(callback);
            case REFUSE -> callback.accept(CUT_OFF);
        }
    }

    @Override
    public void admit(long epoch, Hash block, Consumer<Admission> callback) {
        if (mode == Mode.REFUSE || tip().epoch() == epoch) {
            admit(callback);
        } else {
            callback.accept(new Refused(UNKNOWN_TIP, "another tip"));
        }
    }

    public Tip tip() {
        return current.tip();
    }

    @Override
    public Refused closedFor() {
        return closedFor;
    }

    @Override
    public boolean ready() {
        return mode != Mode.REFUSE;
    }

    @Override
    public LedgerStatus ledger() {
        return ledger;
    }

    @Override
    public void damaged(DamagedDataException cause) {
        damage.add(cause);
    }
}
