package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tipfleet.ingest.feed.ChainViews;
import tipfleet.ingest.feed.ForkOffers;
import tipfleet.ingest.publish.ForkReport;
import tipfleet.ingest.publish.LedgerView;
import tipfleet.ingest.publish.Receipt;
import tipfleet.ingest.publish.StreamPosition;
import tipfleet.ingest.publish.StreamPosition.Kind;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;

/**
 * Pipes into {@code publish}, on the real {@link StreamPosition}, {@link ReplicatedState} and the feed's rule for reports. The order of
 * {@code StreamPublisher}'s posts is copied here, without deep forks.
 *
 * <p>The ledger moves to new blocks, or returns to the end of a branch, and writes each move with or without {@code head} members. A
 * producer gives those lines in order, and may jump to any line, back or ahead. A publisher may run dry, rest, die, start anew and
 * reach the end of its input. Since a publisher may lag by any amount, the ledger makes all its moves first.
 *
 * <pre>
 * G - A1 - A2
 *   \ B1 - B2 - B3
 *   \ C1
 * </pre>
 */
final class PipeModel implements StateExplorer.State<PipeModel> {
    enum Flaw {
        NONE,
        A_REPEATED_LEFT_BLOCK_IS_IGNORED,
        A_MOVED_HEAD_ENDS_THE_REPORTS,
        A_RETURN_IS_FOLLOWED_AT_ONCE,
        THE_HEAD_WITHDRAWS_A_REPORT,
        THE_HEAD_WITHDRAWS_THE_PIPES_OWN_REPORT,
        A_PAUSE_ENDS_A_STAGED_BRANCH,
        A_PAUSE_ENDS_ANY_BRANCH,
        AN_OLD_FILE_RETURNS,
        THE_END_OF_A_PIPE_IS_BELIEVED,
        A_NEW_BLOCK_ON_A_LEFT_BRANCH_IS_ONLY_REPORTED,
        A_BLOCK_THAT_ANOTHER_FOLLOWED_IS_STILL_REPORTED,
        A_DRY_PIPE_WAITS_FOR_THE_ROUNDS,
        A_PIPE_ENDS_ON_A_LEFT_BLOCK_UNREPORTED
    }

    /** @param jumps of producers, and restarts, in all */
    record Setup(Flaw flaw, int publishers, int moves, int jumps) {}

    private enum Block {
        G(null),
        A1(G),
        A2(A1),
        B1(G),
        B2(B1),
        B3(B2),
        C1(G);

        final Block parent;

        Block(Block parent) {
            this.parent = parent;
        }

        Stream<Block> andAncestors() {
            return Stream.iterate(this, Objects::nonNull, block -> block.parent);
        }

        boolean isInLineWith(Block other) {
            return andAncestors().anyMatch(other::equals)
                    || other.andAncestors().anyMatch(this::equals);
        }
    }

    /** @param ends whether the ledger stood on it */
    private record Line(Block block, Boolean saysHead, boolean ends) {}

    private static final class Pipe {
        int next;
        boolean hasJumped;
        boolean isDead;
        StreamPosition position;

        /** The ledger when the held branch began; null if none is held. */
        LedgerView held;

        boolean holdsReplay;
        boolean isIgnored;
        boolean ownsReport;

        /** The line that it read last. */
        int line = -1;

        Set<Block> passed = EnumSet.noneOf(Block.class);

        Pipe copy() {
            Pipe copy = new Pipe();
            copy.next = next;
            copy.hasJumped = hasJumped;
            copy.isDead = isDead;
            copy.position = position;
            copy.held = held;
            copy.holdsReplay = holdsReplay;
            copy.isIgnored = isIgnored;
            copy.ownsReport = ownsReport;
            copy.line = line;
            copy.passed = EnumSet.copyOf(passed);
            return copy;
        }

        long fingerprint() {
            return isDead
                    ? 0
                    : StateExplorer.mix(
                            next,
                            line,
                            bits(hasJumped, held != null, held != null && holdsReplay, isIgnored, ownsReport),
                            mask(passed.stream()),
                            held == null ? 0 : mask(held.staged().stream().map(PipeModel::blockOf)),
                            position == null
                                    ? 0
                                    : StateExplorer.mix(
                                            position.first().hash().w0(),
                                            position.last().hash().w0(),
                                            position.kind().name().hashCode(),
                                            position.head().hash().w0(),
                                            bits(position.rests())));
        }
    }

    /** Stands for the ledger's next block, whatever its parent. */
    private static final Hash NEXT = new Hash(99, 0, 0, 0);

    private final Setup setup;
    private List<Line> lines = List.of(new Line(Block.G, true, true));
    private List<Pipe> pipes = List.of();
    private ReplicatedState.Snapshot fleet;
    private int jumps;

    /** The line that moved the head last. */
    private int headLine;

    /** The lines that any publisher has read, as bits. */
    private int read;

    private String broken = "";

    PipeModel(Setup setup) {
        this.setup = setup;
        fleet = ReplicatedState.Snapshot.EMPTY;
        apply(new Command.RaiseLevel(0, FeatureLevel.THREE));
        post(info(Block.G), PostTerms.HEAD);
    }

    private PipeModel(PipeModel before) {
        setup = before.setup;
        lines = before.lines;
        pipes = before.pipes.stream().map(Pipe::copy).toList();
        fleet = before.fleet;
        jumps = before.jumps;
        headLine = before.headLine;
        read = before.read;
    }

    @Override
    public void steps(BiConsumer<String, PipeModel> next) {
        if (pipes.isEmpty()) {
            ledgerSteps(next);
        }
        for (int index = 0; index < pipes.size(); index++) {
            if (!pipes.get(index).isDead) {
                publisherSteps(index, next);
            }
        }
    }

    private void ledgerSteps(BiConsumer<String, PipeModel> next) {
        next.accept(
                "the publishers start",
                after(then -> then.pipes =
                        Stream.generate(Pipe::new).limit(setup.publishers()).toList()));
        if (lines.stream().filter(Line::ends).count() > setup.moves()) {
            return;
        }
        for (Block end : Block.values()) {
            if (end != ledger() && lines.stream().noneMatch(line -> line.block().parent == end) && end != Block.G) {
                for (boolean marked : List.of(true, false)) {
                    List<Line> longer = new ArrayList<>(lines);
                    end.parent.andAncestors().toList().reversed().stream()
                            .filter(block -> lines.stream().noneMatch(line -> line.block() == block))
                            .forEach(block -> longer.add(new Line(block, marked ? false : null, false)));
                    longer.add(new Line(end, marked ? true : null, true));
                    next.accept(
                            "the ledger moves to " + end + (marked ? ", and says so" : ""),
                            after(then -> then.lines = longer));
                }
            }
        }
    }

    private void publisherSteps(int index, BiConsumer<String, PipeModel> next) {
        BiConsumer<String, BiConsumer<PipeModel, Pipe>> step = (what, change) ->
                next.accept("pipe " + index + " " + what, after(then -> change.accept(then, then.pipes.get(index))));
        Pipe now = pipes.get(index);
        if (now.next < lines.size() && canAttach(now, lines.get(now.next).block())) {
            step.accept("reads " + lines.get(now.next).block(), PipeModel::readLine);
        }
        if (now.position != null) {
            step.accept("runs dry", PipeModel::runDry);
            step.accept("rests", PipeModel::rest);
            step.accept("dies", (_, pipe) -> pipe.isDead = true);
        }
        if (now.position != null && now.line == now.next - 1 && mayEnd(now)) {
            step.accept("ends", PipeModel::endInput);
        }
        // A branch whose last block is new ends with the input, even if that splits it.
        if (now.position != null && (now.held == null || now.position.kind() != Kind.NEW)) {
            step.accept("loses its producer", PipeModel::loseProducer);
        }
        if (jumps == setup.jumps()) {
            return;
        }
        for (int line = 0; line < lines.size(); line++) {
            int target = line;
            step.accept("jumps to line " + line, (then, pipe) -> {
                then.jumps++;
                pipe.next = target;
                pipe.hasJumped = pipe.position != null;
            });
            step.accept("starts anew at line " + line, (then, _) -> {
                then.jumps++;
                then.pipes = new ArrayList<>(then.pipes);
                then.pipes.set(index, new Pipe());
                then.pipes.get(index).next = target;
            });
        }
    }

    /** The end of a file is the producer's word. An old file is told from it only on a ledger that has made no return. */
    private boolean mayEnd(Pipe pipe) {
        boolean isOldFile = !pipe.hasJumped
                && lines.get(pipe.line).ends()
                && lines.stream().map(Line::block).distinct().count() == lines.size();
        return pipe.next == lines.size() || (isOldFile && pipe.held == null);
    }

    private boolean canAttach(Pipe pipe, Block block) {
        return block == Block.G
                || chain().known(hash(block.parent)) != null
                || (pipe.held != null && blockOf(pipe.position.last()) == block.parent);
    }

    private void readLine(Pipe pipe) {
        int index = pipe.next++;
        Line line = lines.get(index);
        Block block = line.block();
        boolean isReplay = (read >> index & 1) == 1 && chain().known(hash(block)) != null;
        boolean isRepeat = pipe.passed.contains(block);
        read |= 1 << index;
        if (pipe.held != null && line.saysHead() == null && isOnHeldBranch(pipe, block)) {
            return;
        }
        take(pipe, info(block), line.saysHead(), index);
        pipe.holdsReplay = isReplay;
        pipe.isIgnored = has(Flaw.A_REPEATED_LEFT_BLOCK_IS_IGNORED) && isRepeat && !pipe.passed.contains(head());
        if (!pipe.isDead) {
            place(pipe, line.saysHead());
        }
    }

    private static boolean isOnHeldBranch(Pipe pipe, Block block) {
        return blockOf(pipe.position.last()).andAncestors().anyMatch(block::equals)
                && block.andAncestors().anyMatch(blockOf(pipe.position.first())::equals);
    }

    private void take(Pipe pipe, BlockInfo block, Boolean saysHead, int line) {
        if (pipe.held != null && !pipe.position.last().hash().equals(block.parent())) {
            if (hasOutgrownHead(pipe)) {
                finish(pipe);
            } else {
                reportIfNew(pipe);
                stage(pipe);
                pipe.held = null;
            }
        }
        if (pipe.isDead) {
            return;
        }
        pipe.line = line;
        if (pipe.held != null) {
            stage(pipe);
            pipe.position = pipe.position.extend(block.header(), pipe.held.staged());
            return;
        }
        pass(pipe, block.parent());
        LedgerView view = view();
        pipe.position = StreamPosition.begin(
                block.header(), view, pipe.passed.contains(head()) || has(Flaw.AN_OLD_FILE_RETURNS));
        if (!chain().wasSpent(block.hash())) {
            pipe.held = view;
            return;
        }
        pass(pipe, block.hash());
        pipe.position = pipe.position.judged(Receipt.Status.ACCEPTED);
        if (Boolean.TRUE.equals(saysHead)
                && (chain().isHead(block.hash())
                        ? has(Flaw.THE_HEAD_WITHDRAWS_A_REPORT) || pipe.ownsReport
                        : has(Flaw.A_RETURN_IS_FOLLOWED_AT_ONCE) && pipe.position.returnsAtEnd())) {
            pipe.holdsReplay = true;
            postReturn(pipe);
        }
    }

    private void place(Pipe pipe, Boolean saysHead) {
        if (Boolean.FALSE.equals(saysHead)) {
            if (pipe.held != null) {
                stage(pipe);
            }
            pipe.held = null;
            return;
        }
        boolean isBarred = has(Flaw.A_NEW_BLOCK_ON_A_LEFT_BRANCH_IS_ONLY_REPORTED)
                && chain().wasSpent(pipe.position.last().parent())
                && fleet.word().lost();
        if (pipe.held != null && !isBarred && pipe.position.endsAtOnce(saysHead != null)) {
            finish(pipe);
        }
        pipe.position = pipe.position.resting();
        if (pipe.held != null) {
            reportIfNew(pipe);
        }
    }

    private boolean hasOutgrownHead(Pipe pipe) {
        StreamPosition position = pipe.position;
        return position.hasOutgrownHead()
                || (has(Flaw.A_PAUSE_ENDS_A_STAGED_BRANCH)
                        && position.last().height() > position.head().height());
    }

    /** The next line is not at hand. The publisher may be killed before the reporter's next round. */
    private void runDry(Pipe pipe) {
        if (pipe.position.restsOnRival() && !has(Flaw.A_DRY_PIPE_WAITS_FOR_THE_ROUNDS)) {
            reportNow(pipe);
        }
        requireNoSilenceWithout(pipe);
    }

    /** A publisher that stops can answer only for the head that its branch met. */
    private void requireNoSilenceWithout(Pipe pipe) {
        if (pipe.line == lines.size() - 1
                && !pipe.position.isOvertaken(view())
                && after(PipeModel::countToThirty).servesDeadBranch()) {
            broken = "a stopped publisher leaves a dead branch in silence";
        }
    }

    private void countToThirty() {
        if (new ReplicatedState(fleet).unendedBranch() != null) {
            apply(new Command.WarnOfFork(0, fleet.word().offeredFork().hash(), true));
        }
    }

    private boolean servesDeadBranch() {
        return !head().isInLineWith(ledger()) && !fleet.word().lost();
    }

    /** Long enough for the reporter's rounds, and for the leader's count of 30 s. */
    private void rest(Pipe pipe) {
        if (pipe.held != null && (hasOutgrownHead(pipe) || has(Flaw.A_PAUSE_ENDS_ANY_BRANCH))) {
            finish(pipe);
        }
        if (pipe.isDead) {
            return;
        }
        boolean stops = has(Flaw.A_MOVED_HEAD_ENDS_THE_REPORTS) && pipe.position.isOvertaken(view());
        boolean reports = pipe.position.rests() && !pipe.isIgnored && !stops && report(pipe);
        countToThirty();
        boolean knowsLedger = pipe.line == lines.size() - 1;
        if (knowsLedger && servesDeadBranch()) {
            broken = "a dead branch is served in silence";
        } else if (knowsLedger && head() == ledger() && reports) {
            broken = "a pipe that is on the head disputes it";
        }
    }

    private void endInput(Pipe pipe) {
        if (pipe.held != null) {
            finish(pipe);
        } else if (pipe.position.rests() && pipe.position.returnsAtEnd()) {
            pipe.holdsReplay = pipe.line < lines.size() - 1;
            postReturn(pipe);
        }
        pipe.isDead = true;
    }

    private void loseProducer(Pipe pipe) {
        if (has(Flaw.THE_END_OF_A_PIPE_IS_BELIEVED) || !pipe.position.mayBeCutReplay()) {
            endInput(pipe);
        }
        if (pipe.position.restsOnRival()
                && !(has(Flaw.A_PIPE_ENDS_ON_A_LEFT_BLOCK_UNREPORTED) && pipe.position.kind() == Kind.LEFT)) {
            reportNow(pipe);
        }
        requireNoSilenceWithout(pipe);
        pipe.isDead = true;
    }

    private void reportIfNew(Pipe pipe) {
        if (pipe.position.kind() == Kind.NEW) {
            pipe.position = pipe.position.resting();
            reportNow(pipe);
        }
    }

    private void reportNow(Pipe pipe) {
        if (!pipe.position.isOvertaken(view())) {
            report(pipe);
        }
    }

    /** Returns whether the pipe had a report. */
    private boolean report(Pipe pipe) {
        LedgerView view = view();
        StreamPosition seen = pipe.position.seenIn(view);
        boolean isBlind = has(Flaw.A_BLOCK_THAT_ANOTHER_FOLLOWED_IS_STILL_REPORTED) && !seen.isLeft();
        ForkReport report = (isBlind ? pipe.position : seen).report(view);
        if (report == null) {
            return false;
        }
        BlockInfo first = info(blockOf(report.hash()));
        if (ForkOffers.isRivalOfHead(first, report.head(), chain())) {
            pipe.ownsReport |= has(Flaw.THE_HEAD_WITHDRAWS_THE_PIPES_OWN_REPORT)
                    && fleet.word().offeredFork() == null;
            apply(new Command.OfferFork(ForkOffer.of(first, chain())
                    .reaching(info(blockOf(report.newest().hash())))));
        }
        return true;
    }

    private void stage(Pipe pipe) {
        pass(pipe, pipe.position.last().hash());
        post(info(pipe.position.last()), PostTerms.STAGED);
    }

    private void finish(Pipe pipe) {
        moveHead(pipe, PostTerms.HEAD.onlyAfter(chain().head().hash()));
        pipe.held = null;
    }

    private void postReturn(Pipe pipe) {
        moveHead(pipe, PostTerms.returning(chain().head().hash(), chain().shownOrder()));
    }

    /** A publisher replaces only the head that it saw, or one that it has passed. It stops at any other. */
    private void moveHead(Pipe pipe, PostTerms terms) {
        BlockHeader last = pipe.position.last();
        Block before = head();
        pass(pipe, last.hash());
        if (pipe.position.isOvertaken(view())
                && !pipe.passed.contains(before)
                && (terms.current() || !chain().wasSpent(last.hash()))) {
            pipe.isDead = true;
            return;
        }
        boolean wasLost = fleet.word().lost();
        long replacedHeight = pipe.position.head().height();
        post(info(last), terms);
        pipe.position = pipe.position.ended();
        if (pipe.line == lines.size()) {
            return;
        }
        Line line = lines.get(pipe.line);
        if (head() == before) {
            if (wasLost && !fleet.word().lost() && !before.isInLineWith(ledger())) {
                broken = "a dead branch is served again";
            }
            return;
        }
        if (pipe.holdsReplay && pipe.line < headLine && !head().isInLineWith(ledger())) {
            broken = "a replay moves the head back";
        } else if (!line.ends() && (line.saysHead() != null || last.height() <= replacedHeight)) {
            broken = "a fork is split";
        }
        headLine = pipe.line;
    }

    @Override
    public Optional<String> violation() {
        if (broken.isEmpty() && fleet.word().lost() && !recovers()) {
            return Optional.of("the ledger's next block does not end the refusals");
        }
        return Optional.of(broken).filter(text -> !text.isEmpty());
    }

    /** The first publisher reads on to the ledger's next block, and is started again if it stops. The other stays stuck. */
    private boolean recovers() {
        PipeModel then = new PipeModel(this);
        BlockHeader end = info(ledger()).header();
        BlockInfo next = info(new BlockHeader(end.height() + 1, NEXT, end.hash(), 0, 0));
        for (Pipe pipe : List.of(then.pipes.getFirst(), new Pipe())) {
            while (!pipe.isDead
                    && pipe.next < lines.size()
                    && then.canAttach(pipe, lines.get(pipe.next).block())) {
                then.readLine(pipe);
            }
            if (!pipe.isDead && pipe.next == lines.size()) {
                then.take(pipe, next, true, lines.size());
                if (!pipe.isDead) {
                    then.place(pipe, true);
                }
            }
            if (then.chain().isHead(NEXT)) {
                return !then.fleet.word().lost();
            }
        }
        return false;
    }

    /** It leaves out the orders of the fleet's heads, since no post is late here. */
    @Override
    public long fingerprint() {
        long hash = StateExplorer.mix(
                jumps,
                headLine,
                read,
                broken.hashCode(),
                hash(head()).w0(),
                mask(chain().blocks().stream().map(entry -> blockOf(entry.hash()))),
                mask(chain().staged().stream().map(entry -> blockOf(entry.hash()))),
                bits(fleet.word().lost(), fleet.word().offeredNewest() != null));
        for (Line line : lines) {
            hash = StateExplorer.mix(hash, hash(line.block()).w0(), bits(line.saysHead() == null, line.ends()));
        }
        for (long pipe : pipes.stream()
                .map(Pipe::fingerprint)
                .sorted(Comparator.naturalOrder())
                .toList()) {
            hash = StateExplorer.mix(hash, pipe);
        }
        return hash;
    }

    private PipeModel after(Consumer<PipeModel> change) {
        PipeModel then = new PipeModel(this);
        change.accept(then);
        return then;
    }

    private boolean has(Flaw flaw) {
        return setup.flaw() == flaw;
    }

    private Block ledger() {
        return lines.getLast().block();
    }

    /** The next block counts as its parent. */
    private Block head() {
        return chain().isHead(NEXT) ? ledger() : blockOf(chain().head().hash());
    }

    private Chain chain() {
        return fleet.chain();
    }

    private LedgerView view() {
        return ChainViews.ledger(chain(), null, List.of(), _ -> true, null);
    }

    private void post(BlockInfo block, PostTerms terms) {
        apply(new Command.RegisterBlock(block, terms, 64, Long.MAX_VALUE, PostRules.EDITION, 0, null, false));
    }

    private void apply(Command command) {
        ReplicatedState state = new ReplicatedState(fleet);
        state.apply(command);
        fleet = state.snapshot();
    }

    private static void pass(Pipe pipe, Hash block) {
        if (block.w0() >= 0 && !block.equals(NEXT)) {
            pipe.passed.add(blockOf(block));
        }
    }

    private static BlockInfo info(Block block) {
        return info(new BlockHeader(block.andAncestors().count(), hash(block), hash(block.parent), 0, 0));
    }

    private static BlockInfo info(BlockHeader block) {
        return new BlockInfo(block, 1, block.hash());
    }

    private static Hash hash(Block block) {
        return new Hash(block == null ? -1 : List.of(Block.values()).indexOf(block), 0, 0, 0);
    }

    private static Block blockOf(BlockHeader block) {
        return blockOf(block.hash());
    }

    private static Block blockOf(Hash hash) {
        return List.of(Block.values()).get((int) hash.w0());
    }

    private static long mask(Stream<Block> blocks) {
        return blocks.mapToLong(block -> 1L << hash(block).w0()).sum();
    }

    private static long bits(boolean... flags) {
        long bits = 0;
        for (boolean flag : flags) {
            bits = 2 * bits + (flag ? 1 : 0);
        }
        return bits;
    }
}
