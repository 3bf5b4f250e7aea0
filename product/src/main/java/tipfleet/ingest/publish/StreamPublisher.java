package tipfleet.ingest.publish;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.RewindRules;
import tipfleet.protocol.ledger.Block;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.os.BackgroundLoop;
import tipfleet.runtime.os.SetupException;
import tipfleet.storage.blockfile.BinaryBlock;
import tipfleet.storage.blockjson.BlockJson;
import tipfleet.storage.blockjson.StateMarks;

/**
 * Publishes blocks that come one by one. Belongs to one thread.
 *
 * <p>A child of the head is posted at once, and so is a block that cannot move the head, such as a repeat. Any other
 * block begins a branch, which lasts while each block is the child of the one before. So a branch's newest block is held
 * back until it is known whether it is the last, unless the stream says. A branch that is too long to stage ends when it has become the head.
 * One that the stream leaves before it has outgrown the head stays staged.
 *
 * <p>{@link StreamPosition} decides what a block that the fleet knows may do. A block that is refused as too deep begins a {@link DeepStream}.
 */
public final class StreamPublisher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StreamPublisher.class);

    /** The pauses between so many views add up to 1.4 s, and a feed that has not heard its leader for 0.9 s gives none. */
    private static final int MAX_VIEWS = 8;

    private static final Duration VIEW_PAUSE = Duration.ofMillis(50);

    /** Two such requests fit in the 64 heights that may be ahead of the tip. */
    private static final int MOST_TOGETHER = 32;

    /** Far more than a branch and the lag of a view. */
    private static final int MAX_PASSED = 1_024;

    /** @param seen the ledger when it began */
    private record Branch(BranchPoster poster, LedgerView seen, Finality marks) {}

    /** @param own the marks to post it with */
    private record Held(BlockHeader header, Bytes json, Finality own, Branch branch) {}

    private final FeedClient client;
    private final boolean stageOnly;
    private final Consumer<Receipt> receipts;
    private final KeptPosts kept = KeptPosts.withinThisMachinesRoom();
    private final BackgroundLoop reposter;
    private final ForkReporter forks;
    private final BackgroundLoop forkReports;
    private final SequencedSet<Hash> passed = new LinkedHashSet<>();
    private final Set<Hash> refused = new HashSet<>();

    /** The stream's last line of blocks, while the fleet has only staged them or has left them. A deep branch may go on from there. */
    private final SequencedSet<Hash> unserved = new LinkedHashSet<>();

    private @Nullable Held held;
    private @Nullable DeepStream deep;
    private @Nullable BlockHeader stateBlock;

    /** The newest marks of each kind on the stream's last line of blocks, which ends with {@link #lineEnd}. */
    private Finality lineMarks = Finality.NONE;

    private @Nullable Hash lineEnd;
    private boolean mayPause;
    private boolean isRestReported;

    /** The reporter's thread reads this and {@link #wantsHead}. Null before the first block. */
    private volatile @Nullable StreamPosition position;

    /** Whether the stream's newest line of blocks is to be the head, and not only staged. */
    private volatile boolean wantsHead;

    /** The newest block, if the fleet has left it and the end of the input would return there. */
    private @Nullable Held returning;

    private boolean endsStaged;
    private BlockJson.@Nullable Exported newest;
    private byte[] lastJson = new byte[0];

    /** @param stageOnly true to leave the head where it is */
    public StreamPublisher(FeedClient client, boolean stageOnly, Consumer<Receipt> receipts) {
        this.client = client;
        this.stageOnly = stageOnly;
        this.receipts = receipts;
        reposter = new BackgroundLoop("reposter", new Reposter(client, kept)::round);
        forks = new ForkReporter(client);
        forkReports = new BackgroundLoop("fork-reports", () -> forks.round(wantsHead ? position : null));
    }

    /** Says that the input is a pipe, which may fall silent in the middle of a fork. */
    public void expectPauses() {
        mayPause = true;
    }

    public void publish(Block block) throws IOException, InterruptedException {
        publish(new BlockJson.Exported(block, 0, null));
    }

    public void publish(BlockJson.Exported next) throws IOException, InterruptedException {
        publishFirst(List.of(next));
    }

    private void publishFirst(List<BlockJson.Exported> ready) throws IOException, InterruptedException {
        isRestReported = false;
        if (repeatsHeldBranch(ready.getFirst())) {
            return;
        }
        leaveBranchUnlessExtendedBy(ready.getFirst());
        newest = ready.getFirst();
        StreamPosition before = position;
        wantsHead = asksForHead(newest, ready.listIterator(1));
        advance(newest);
        if (mayPause && !endsStaged) {
            position = position().resting();
            // Later blocks of that branch are reported when the pipe runs dry, or in the reporter's rounds.
            if (before == null
                    || !before.rests()
                    || !before.first().equals(position().first())) {
                reportIfNew();
            }
        }
    }

    private StreamPosition position() {
        return Objects.requireNonNull(position);
    }

    /** Tells the fleet at once that the ledger is on the held branch, so that the old one is not served for ever if no more comes. */
    private void reportIfNew() throws InterruptedException {
        if (!endsStaged && position().kind() == StreamPosition.Kind.NEW) {
            position = position().resting();
            forks.reportNow(position());
        }
    }

    /** A producer may send lines again, as after a reconnection. They say nothing new unless they have {@code head}. */
    private boolean repeatsHeldBranch(BlockJson.Exported next) {
        Hash block = next.block().hash();
        return next.head() == null
                && ((held != null && (held.header().hash().equals(block) || unserved.contains(block)))
                        || (deep != null && deep.contains(block)));
    }

    /** Another line shows nothing of where a branch ends, so it ends only one that has outgrown the head or that the stream has ended. */
    private void leaveBranchUnlessExtendedBy(BlockJson.Exported next) throws IOException, InterruptedException {
        if (held != null && !held.header().hash().equals(next.block().parent())) {
            if (hasOutgrownHead()) {
                finishBranch();
            } else {
                reportIfNew();
                stageHeld(held);
            }
        }
        if (deep != null && !deep.isExtendedBy(next.block())) {
            if (deep.lead() > 0 || endsDeepBranch(deep, newest) || endsDeepBranch(deep, next)) {
                finishBranch();
            } else {
                reportIfNew();
                deep.stage();
            }
            deep = null;
        }
    }

    private static boolean endsDeepBranch(DeepStream branch, BlockJson.@Nullable Exported line) {
        return line != null
                && Boolean.TRUE.equals(line.head())
                && branch.newest().hash().equals(line.block().hash());
    }

    /** After a failure, tells the fleet of a fork that was left unfinished. The rest of the input may show that it was to be the head. */
    public void giveUp(Iterator<BlockJson.Exported> rest) throws InterruptedException {
        if (newest != null && position != null && asksForHead(newest, rest)) {
            forks.reportNow(position());
        }
    }

    /** Whether the line that begins with that block has one that may be the head. */
    private boolean asksForHead(BlockJson.Exported first, Iterator<BlockJson.Exported> rest) {
        for (BlockJson.Exported last = first; Boolean.FALSE.equals(last.head()); ) {
            BlockJson.Exported next = rest.hasNext() ? rest.next() : null;
            if (next == null || !next.block().parent().equals(last.block().hash())) {
                return false;
            }
            last = next;
        }
        return !stageOnly;
    }

    private void advance(BlockJson.Exported next) throws IOException, InterruptedException {
        endsStaged = stageOnly || Boolean.FALSE.equals(next.head());
        take(next.block(), marksToPost(next), next.stateFrom());
        noteMarks(next);
        long longestLead = Boolean.TRUE.equals(next.head()) ? 0 : RewindRules.MAX_UNATTENDED_DEPTH;
        if (deep != null && !endsStaged && deep.lead() > longestLead) {
            finishBranch();
        }
        if (held != null && endsStaged) {
            stageHeld(held);
        } else if (held != null && position().endsAtOnce(Boolean.TRUE.equals(next.head()))) {
            finishBranch();
        }
    }

    /** The fleet ignores new marks for a block that it has staged or left, so each later block of that branch repeats them. */
    private Finality marksToPost(BlockJson.Exported next) {
        Hash parent = next.block().parent();
        return parent.equals(lineEnd) && (held != null || unserved.contains(parent))
                ? next.finality().inheriting(lineMarks)
                : next.finality();
    }

    private void noteMarks(BlockJson.Exported next) {
        lineMarks = next.block().parent().equals(lineEnd) ? next.finality().inheriting(lineMarks) : next.finality();
        lineEnd = next.block().hash();
    }

    /** Publishes the first of these blocks, and more in the same request if they are small and only extend the head. Returns how many. */
    public int publishSome(List<BlockJson.Exported> ready) throws IOException, InterruptedException {
        requireNoSecondState(ready.getFirst());
        int together = publishTogether(ready);
        if (together == 0) {
            publishFirst(ready);
        }
        return Math.max(1, together);
    }

    /** An export's first block replaces all earlier accounts, which no post can say. */
    private void requireNoSecondState(BlockJson.Exported next) throws IOException, InterruptedException {
        if (!next.marks().begins()) {
            return;
        }
        BlockHeader state = next.block().header();
        stateBlock = state;
        LedgerView ledger = client.ledger();
        List<Hash> known = Stream.concat(ledger.blocks().stream(), ledger.staged().stream())
                .map(BlockHeader::hash)
                .toList();
        if (known.contains(state.parent()) && !known.contains(state.hash())) {
            throw secondState(state);
        }
    }

    private static SetupException secondState(BlockHeader state) {
        return new SetupException("a second starting state begins at block " + state.height()
                + " and may drop the fleet's accounts, so only `import` can join these chains");
    }

    /** The blocks of a request that is refused are left to go one by one, which finds the one at fault. */
    private int publishTogether(List<BlockJson.Exported> ready) throws IOException, InterruptedException {
        List<Block> line = refused.remove(ready.getFirst().block().hash()) || holdsBlockBack() || stageOnly
                ? List.of()
                : smallLine(ready);
        if (line.size() < 2) {
            return 0;
        }
        LedgerView ledger = ledgerAfterRewind();
        BlockHeader head = ledger.head();
        Optional<byte[]> packed = BranchBody.pack(line);
        if (head == null
                || !head.hash().equals(line.getFirst().parent())
                || ledger.blocks().contains(line.getFirst().header())
                || packed.isEmpty()) {
            return 0;
        }
        kept.noteServed(ledger);
        try {
            client.publishPacked(
                    packed.get(),
                    replacing(ledger)
                            .with(new Finality(null, null, ready.getFirst().stateFrom())));
        } catch (RefusedException e) {
            line.stream().skip(1).forEach(block -> refused.add(block.hash()));
            return 0;
        }
        pass(head.hash());
        ready.subList(0, line.size()).forEach(this::noteMarks);
        for (Block block : line) {
            pass(block.hash());
            kept.keep(block.header(), toLastJson(block));
            receipts.accept(new Receipt(block.height(), block.hash(), Receipt.Status.ACCEPTED, null));
        }
        endsStaged = false;
        wantsHead = true;
        returning = null;
        StreamPosition end =
                StreamPosition.begin(line.getLast().header(), ledger, true).ended();
        position = mayPause ? end.resting() : end;
        return line.size();
    }

    private static List<Block> smallLine(List<BlockJson.Exported> ready) {
        List<Block> line = new ArrayList<>();
        long bytes = 0;
        for (BlockJson.Exported next : ready) {
            bytes += Integer.BYTES + BinaryBlock.size(next.block());
            if (bytes > BranchBody.MAX_PACKED_BYTES
                    || line.size() == MOST_TOGETHER
                    || Boolean.FALSE.equals(next.head())
                    || !next.finality().equals(Finality.NONE)
                    || next.stateFrom() != ready.getFirst().stateFrom()
                    || !(line.isEmpty()
                            || line.getLast().hash().equals(next.block().parent()))) {
                break;
            }
            line.add(next.block());
        }
        return line;
    }

    /** JSON, since the binary form has a lower size limit. */
    private byte[] toLastJson(Block block) throws IOException {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        BlockJson.write(block, json);
        lastJson = json.toByteArray();
        return lastJson;
    }

    /** Holds the block back, unless it cannot become the head. */
    private void take(Block block, Finality own, long stateFrom) throws IOException, InterruptedException {
        byte[] json = toLastJson(block);
        Held parent = held;
        returning = null;
        if (parent != null) {
            stageHeld(parent);
        }
        if (deep != null) {
            position = position().extend(block.header(), List.of());
            pass(block.hash());
            kept.keep(block.header(), json);
            DeepStream branch = deep;
            try {
                branch.add(block, own);
            } catch (RefusedException e) {
                goOnAfterRival(branch, e);
            }
            return;
        } else if (parent != null) {
            position = position().extend(block.header(), parent.branch().seen().staged());
            held = holding(block.header(), own, parent.branch());
            // The tip leaves the old branch at that piece, so holding more back would keep no payment in sight.
            if (parent.branch().poster().hasMovedHead()) {
                finishBranch();
            }
            return;
        }

        pass(block.parent());
        if (!unserved.isEmpty() && !unserved.getLast().equals(block.parent())) {
            unserved.clear();
        }
        LedgerView ledger = ledgerAfterRewind();
        kept.noteServed(ledger);
        begin(block.header(), ledger);
        Finality marks = new Finality(null, null, stateFrom);
        if (stageOnly || !canBecomeHead(block.header(), ledger)) {
            PostTerms terms = stageOnly ? PostTerms.STAGED : replacing(ledger);
            Receipt receipt = stageUnlessDeep(block.header(), own, terms.with(marks), ledger);
            if (receipt == null) {
                beginDeep(block, own, ledger, marks);
                return;
            }
            if (stageOnly || receipt.status() != Receipt.Status.STAGED) {
                position = position().judged(receipt.status());
                if (position().isLeft()) {
                    addBounded(unserved, block.hash(), Chain.MAX_DEAD_BLOCKS);
                }
                if (!endsStaged && position().returnsAtEnd()) {
                    returning = holding(block.header(), own, branchOn(ledger, marks));
                }
                receipts.accept(receipt);
                return;
            }
            ledger = client.ledger();
            position = position().against(ledger.head());
        }
        held = holding(block.header(), own, branchOn(ledger, marks));
    }

    private void begin(BlockHeader block, LedgerView ledger) {
        BlockHeader head = ledger.head();
        position = StreamPosition.begin(block, ledger, head != null && passed.contains(head.hash()));
    }

    private Branch branchOn(LedgerView ledger, Finality marks) {
        return new Branch(new BranchPoster(client, replacing(ledger).with(marks)), ledger, marks);
    }

    /** Null if only a rewind can reach the block. A fleet that gives no order cannot rewind, and must hear of the fork. */
    private @Nullable Receipt stageUnlessDeep(BlockHeader block, Finality own, PostTerms terms, LedgerView ledger)
            throws IOException, InterruptedException {
        boolean mayRewind = !stageOnly && ledger.headOrder() != null;
        BranchPoster.Piece piece = placement -> post(block, lastJson, own, placement);
        try {
            return piece.post(terms.forAncestors());
        } catch (RefusedException e) {
            boolean isDeep = e.code().equals("fork_too_deep") || (e.isDetached() && !unserved.isEmpty());
            return mayRewind && isDeep ? null : new BranchPoster(client, terms).reportIfDetached(piece, e);
        }
    }

    /** The fleet has no copy of the blocks that it left without serving them. */
    private void beginDeep(Block first, Finality own, LedgerView seen, Finality marks)
            throws IOException, InterruptedException {
        if (stateBlock != null && (stateBlock.hash().equals(first.hash()) || unserved.contains(stateBlock.hash()))) {
            // A deep branch always begins above a block of the fleet's.
            throw secondState(stateBlock);
        }
        boolean isOfLine = first.hash().equals(lineEnd) || first.parent().equals(lineEnd);
        DeepStream branch =
                new DeepStream(client, seen, first, own, isOfLine ? lineMarks.inheriting(marks) : marks, receipts);
        for (Hash hash : unserved) {
            byte[] json = kept.read(hash);
            if (json != null) {
                branch.addAncestor(BlockJson.read(new ByteArrayInputStream(json)));
            }
        }
        deep = branch;
    }

    private LedgerView ledgerAfterRewind() throws IOException, InterruptedException {
        LedgerView ledger = client.ledger();
        if (!ledger.rewinding() || stageOnly) {
            return ledger;
        }
        client.awaitRewind();
        return client.ledger();
    }

    private Held holding(BlockHeader block, Finality own, Branch branch) {
        return new Held(block, Bytes.wrap(lastJson), own, branch);
    }

    private void stageHeld(Held block) throws IOException, InterruptedException {
        try {
            receipts.accept(
                    block.branch().poster().addOrRefuse(block.header().height(), placement -> post(block, placement)));
            addBounded(unserved, block.header().hash(), Chain.MAX_DEAD_BLOCKS);
        } catch (RefusedException e) {
            if (canRewind(block, e)) {
                goOnAsDeep(block);
            } else {
                receipts.accept(block.branch().poster().reportIfDetached(placement -> post(block, placement), e));
            }
        }
        held = null;
    }

    /** A tip that lagged may have made the fork final while its branch was being staged. */
    private static boolean canRewind(Held block, RefusedException refusal) {
        return refusal.needsRewind() && block.branch().seen().headOrder() != null;
    }

    private void goOnAsDeep(Held block) throws IOException, InterruptedException {
        Branch branch = block.branch();
        beginDeep(
                BlockJson.read(new ByteArrayInputStream(block.json().array())),
                block.own(),
                branch.seen(),
                branch.marks());
    }

    private static PostTerms replacing(LedgerView ledger) {
        return PostTerms.HEAD.onlyAfter(
                ledger.head() == null ? null : ledger.head().hash());
    }

    /** Whether the last block was only to be staged. */
    public boolean endsStaged() {
        return endsStaged;
    }

    public boolean holdsBlockBack() {
        return held != null || deep != null;
    }

    /** Whether a block is held back whose branch is higher than the head that it replaces, and is not perhaps a replay. */
    public boolean hasOutgrownHead() {
        return deep != null ? deep.lead() > 0 : held != null && position().hasOutgrownHead();
    }

    /** The pipe has no further line at hand, so the ledger may be on the last. A replay that is read in one go reports nothing. */
    public void reportRest() throws InterruptedException {
        if (!isRestReported && position != null && position().restsOnRival()) {
            forks.reportNow(position());
        }
        isRestReported = true;
    }

    /** The input has paused. */
    public void finishOutgrownBranch() throws IOException, InterruptedException {
        if (hasOutgrownHead()) {
            finishBranch();
        }
    }

    /**
     * Finishes the branch, unless a pipe ends on a staged rival or a return. That fails, unless another publisher has followed it. A pipe
     * that ends off the head's branch is reported.
     */
    public void endInput() throws IOException, InterruptedException {
        if (!mayPause || !position().mayBeCutReplay()) {
            finishBranch();
            if (position().restsOnRival()) {
                // A report asks each feed once, and no round follows this one. So wait for a feed first, or fail.
                var _ = client.ledger();
                forks.reportNow(position());
            }
        } else if (position().seenIn(client.ledger()).mayBeCutReplay()) {
            forks.reportNow(position());
            BlockHeader last = position().last();
            throw new IOException(
                    ("the pipe ended on block %d:%s, which the fleet knows and does not follow, as a replay that is cut off"
                                    + " would. Queries are refused if the head stays for 30 s. If the ledger is on that block, publish the input from a file")
                            .formatted(last.height(), last.hash()));
        }
    }

    /** Posts the block that is held back as the last of its branch. With none, the input has ended, and a return to its last block is posted. */
    public void finishBranch() throws IOException, InterruptedException {
        boolean staysStaged = endsStaged && held == null;
        Held last = held != null ? held : returning;
        if (last != null) {
            finishHeld(last, held == null);
        }
        if (deep != null && staysStaged) {
            deep.stage();
        } else if (deep != null) {
            DeepStream branch = deep;
            deep = null;
            try {
                branch.finish();
                position = position().ended();
            } catch (RefusedException e) {
                goOnAfterRival(branch, e);
            }
        }
    }

    /** Another publisher of this ledger may have carried the fleet to a block of the deep branch. Any other refusal is thrown. */
    private void goOnAfterRival(DeepStream branch, RefusedException refusal) throws IOException, InterruptedException {
        BlockHeader head =
                refusal.code().equals("head_moved") ? ledgerAfterRewind().head() : null;
        if (head == null || !branch.hasReached(head)) {
            throw refusal;
        }
        deep = null;
        position = position().ended();
        List<Hash> rest = branch.above(head.hash());
        Finality marks = branch.marks();
        for (Hash hash : rest) {
            byte[] json = kept.read(hash);
            if (json == null) {
                throw refusal;
            }
            publish(new BlockJson.Exported(
                    BlockJson.read(new ByteArrayInputStream(json)),
                    new StateMarks(false, marks.stateFrom(), 0),
                    null,
                    hash.equals(rest.getLast()) ? new Finality(marks.safe(), marks.finalized()) : Finality.NONE));
        }
    }

    private void finishHeld(Held last, boolean isReturn) throws IOException, InterruptedException {
        LedgerView seen = last.branch().seen();
        try {
            receipts.accept(
                    isReturn && seen.head() != null
                            ? post(last, PostTerms.returning(seen.head().hash(), seen.headOrder()))
                            : last.branch().poster().finish(placement -> post(last, placement)));
            position = position().ended();
        } catch (RefusedException e) {
            if (!canRewind(last, e)) {
                throw e;
            }
            goOnAsDeep(last);
        }
        held = null;
        returning = null;
    }

    /** Waits until the last block that was published, or a newer one, is the tip. */
    public Receipt awaitTip() throws IOException, InterruptedException {
        client.awaitRewind();
        return client.publishInEitherForm(lastJson, new PostQuery(PostTerms.STAGED, true));
    }

    /** Like {@link #awaitTip}, but empty if the tip is held up although the fleet has that block, and lacks none. */
    public Optional<Receipt> awaitTipUnlessHeld() throws IOException, InterruptedException {
        try {
            return Optional.of(awaitTip());
        } catch (IOException e) {
            LedgerView ledger = client.ledger();
            if (!ledger.missing().isEmpty() || !ledger.branchOf(ledger.head()).contains(passed.getLast())) {
                throw e;
            }
            LOG.warn("The fleet has every block, but its tip has not reached the last: {}", e.getMessage());
            return Optional.empty();
        }
    }

    @Override
    public void close() throws IOException {
        reposter.close();
        forkReports.close();
        kept.close();
    }

    /**
     * The head may be another than was read: a feed's view may lag, and another publisher of the same ledger may have moved it. If it
     * is a block that this stream has passed, this one comes after it all the same.
     */
    private Receipt post(Held block, PostTerms placement) throws IOException, InterruptedException {
        PostTerms tried = placement;
        for (int views = 0; ; views++) {
            try {
                return post(block.header(), block.json().array(), block.own(), tried);
            } catch (RefusedException e) {
                if (!e.code().equals("head_moved") || views == MAX_VIEWS) {
                    throw e;
                }
                Thread.sleep(VIEW_PAUSE.multipliedBy(views));
                LedgerView ledger = client.ledger();
                BlockHeader head = ledger.head();
                if (head != null && !head.hash().equals(tried.after()) && !passed.contains(head.hash())) {
                    throw e;
                }
                tried = head == null ? tried : tried.onlyAfter(head.hash());
                tried = tried.current() ? tried.onlyAfterOrder(ledger.headOrder()) : tried;
            }
        }
    }

    private void pass(Hash block) {
        addBounded(passed, block, MAX_PASSED);
    }

    private static void addBounded(SequencedSet<Hash> blocks, Hash block, int limit) {
        blocks.addLast(block);
        if (blocks.size() > limit) {
            blocks.removeFirst();
        }
    }

    private Receipt post(BlockHeader block, byte[] json, Finality own, PostTerms placement)
            throws IOException, InterruptedException {
        pass(block.hash());
        kept.keep(block, json);
        return client.publishInEitherForm(
                json, new PostQuery(placement.with(own.inheriting(placement.finality())), false));
    }

    /** Whether it is no mere repeat, and hangs from a block that is not settled or from the newest final one. */
    private static boolean canBecomeHead(BlockHeader block, LedgerView ledger) {
        boolean spent = ledger.blocks().stream().anyMatch(known -> known.hash().equals(block.hash()));
        boolean attached = Stream.concat(ledger.blocks().stream(), ledger.staged().stream())
                .anyMatch(known ->
                        known.hash().equals(block.parent()) || known.parent().equals(block.parent()));
        return ledger.head() == null || (!spent && attached && block.height() > ledger.finalHeight());
    }
}
