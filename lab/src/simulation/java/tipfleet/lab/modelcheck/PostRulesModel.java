package tipfleet.lab.modelcheck;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import tipfleet.lab.modelcheck.PublishingModel.Block;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.ChainEvent;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.ForkOffer;
import tipfleet.protocol.chain.ImportedPast;
import tipfleet.protocol.chain.PostRules;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.ledger.BlockHeader;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.log.Command;
import tipfleet.protocol.log.ReplicatedState;

/**
 * Provisional posts and returns, on the real {@link ReplicatedState}, over the blocks of {@link PublishingModel}.
 *
 * <p>One publisher follows a ledger that moves {@link #MOVES} times, to any block, and posts each new branch block by block. Any of
 * its posts may come again at any time. The tip may move to any successor, and the publisher may end a whole provisional branch with {@code head=true}.
 * Below feature level 3 a timer ends it instead. That a provisional or reported branch becomes overdue, or an import, may take the place of a move.
 *
 * @param posts those sent so far, with the order that each return named
 * @param burst the blocks of the ledger's last move that are still to be posted
 * @param stood the blocks that the ledger has stood on, or that outgrew the head in a burst
 * @param tips the marks of each block that has been the tip
 */
record PostRulesModel(
        Flaw flaw,
        int moves,
        ReplicatedState.Snapshot log,
        List<Post> posts,
        Block ledger,
        List<Block> burst,
        List<Block> stood,
        Map<Block, Finality> tips,
        String broken)
        implements StateExplorer.State<PostRulesModel> {
    enum Flaw {
        NONE,
        EVERY_BLOCK_IS_POSTED_AS_THE_HEAD,
        SILENCE_ENDS_A_BRANCH,
        LACK_OF_ROOM_ENDS_A_BRANCH,
        RETURN_NAMES_ONLY_THE_HEADS_HASH
    }

    record Post(Block block, PostTerms terms) {}

    private static final int MOVES = 4;
    private static final int FORK_WINDOW = 3;

    static PostRulesModel initial(Flaw flaw, int level) {
        ReplicatedState state = new ReplicatedState(ReplicatedState.Snapshot.EMPTY);
        state.apply(new Command.RaiseLevel(0, level));
        return new PostRulesModel(
                flaw, 0, state.snapshot(), List.of(), Block.G, List.of(Block.G), List.of(Block.G), Map.of(), "");
    }

    @Override
    public void steps(BiConsumer<String, PostRulesModel> next) {
        Chain chain = log.chain();
        if (!burst.isEmpty()) {
            next.accept(burst.getFirst() + " is posted", postNext());
        } else if (moves < MOVES) {
            List.of(Block.A1, Block.A2, Block.A4, Block.B1, Block.B3).stream()
                    .filter(block -> block != ledger)
                    .forEach(block -> next.accept("the ledger moves to " + block, moveTo(block)));
        }
        for (Post post : posts) {
            boolean byHash = flaw == Flaw.RETURN_NAMES_ONLY_THE_HEADS_HASH
                    && post.terms().current();
            Post late = byHash ? new Post(post.block(), post.terms().onlyAfterOrder(chain.headVersion())) : post;
            next.accept(post.block() + " comes again", with(after(command(late)), tips, ""));
        }
        Hash provisional = chain.provisional();
        boolean hasTimer =
                flaw == Flaw.SILENCE_ENDS_A_BRANCH || (chain.level() < FeatureLevel.THREE && burst.isEmpty());
        if (provisional != null && hasTimer) {
            next.accept("an old leader's timer fires", with(after(new Command.EndBranch(0, provisional)), tips, ""));
        } else if (provisional != null && moves < MOVES && chain.level() >= FeatureLevel.THREE) {
            ReplicatedState.Snapshot then = after(new Command.WarnOfFork(0, provisional, true));
            String wrong = then.word().lost() ? "" : "a dead branch is served for ever";
            next.accept(
                    "the branch is overdue",
                    new PostRulesModel(flaw, moves + 1, then, posts, ledger, burst, stood, tips, wrong));
        }
        if (provisional == null && moves < MOVES && chain.level() >= FeatureLevel.THREE && isAboutToFork(chain)) {
            next.accept("the publisher reports its branch, and rests", reportAndRest(chain));
        }
        if (burst.isEmpty() && !hasTimer && hash(ledger).equals(provisional)) {
            Post end = new Post(ledger, PostTerms.HEAD);
            next.accept(
                    ledger + " is said to end its branch",
                    new PostRulesModel(
                            flaw, moves, after(command(end)), plus(posts, end), ledger, burst, stood, tips, ""));
        }
        if (moves < MOVES && chain.tip() != null && chain.past() == null) {
            ReplicatedState.Snapshot then = after(new Command.ImportPast(new ImportedPast(0, 1, 0)));
            next.accept(
                    "a past is imported",
                    new PostRulesModel(flaw, moves + 1, then, posts, ledger, burst, stood, tips, ""));
        }
        for (Registered successor : chain.successors()) {
            ChainEvent.TipMoved move = chain.moveTip(successor.hash(), FORK_WINDOW, 0);
            if (chain.allows(move)) {
                next.accept(blockOf(move.block()) + " becomes the tip", serve(move));
            }
        }
    }

    private boolean isAboutToFork(Chain chain) {
        return !burst.isEmpty() && !chain.isHead(hash(burst.getFirst())) && chain.forks(info(burst.getFirst()));
    }

    private PostRulesModel reportAndRest(Chain chain) {
        BlockInfo block = info(burst.getFirst());
        ReplicatedState state = new ReplicatedState(log);
        state.apply(new Command.OfferFork(ForkOffer.of(block, chain).reaching(block)));
        state.apply(new Command.WarnOfFork(0, block.hash(), state.unendedBranch() != null));
        ReplicatedState.Snapshot then = state.snapshot();
        String wrong = then.word().lost() ? "" : "a dead branch is served for ever";
        return new PostRulesModel(flaw, moves + 1, then, posts, ledger, burst, stood, tips, wrong);
    }

    private PostRulesModel moveTo(Block block) {
        List<Block> fresh =
                block.andAncestors().filter(each -> !isPosted(each)).toList().reversed();
        return new PostRulesModel(
                flaw,
                moves + 1,
                log,
                posts,
                block,
                fresh.isEmpty() ? List.of(block) : fresh,
                plus(stood, block),
                tips,
                "");
    }

    /** A publisher stops at a refusal. Block B3 finalizes G, which the marks of branch A then lack. */
    private PostRulesModel postNext() {
        Block block = burst.getFirst();
        Registered head = log.chain().head();
        PostTerms fresh = flaw == Flaw.EVERY_BLOCK_IS_POSTED_AS_THE_HEAD ? PostTerms.HEAD : PostTerms.PLAIN;
        Post post = new Post(
                block,
                isPosted(block)
                        ? PostTerms.returning(head.hash(), log.chain().headVersion())
                        : fresh.with(block == Block.B3 ? new Finality(1L, 1L) : Finality.NONE));
        ReplicatedState.Snapshot then = after(command(post));
        boolean refused = then.chain().known(hash(block)) == null;
        boolean outgrows = head != null && info(block).height() > head.height();
        return new PostRulesModel(
                flaw,
                refused ? MOVES : moves,
                then,
                plus(posts, post),
                ledger,
                refused ? List.of() : burst.subList(1, burst.size()),
                outgrows ? plus(stood, block) : stood,
                tips,
                "");
    }

    private PostRulesModel serve(ChainEvent.TipMoved move) {
        Block tip = blockOf(move.block());
        Map<Block, Finality> more = new HashMap<>(tips);
        Finality earlier = more.put(tip, move.marks());
        String wrong = "";
        if (!stood.contains(tip)) {
            wrong = "the tip is half a branch";
        } else if (tips.keySet().stream()
                .anyMatch(old -> old.andAncestors().skip(1).anyMatch(tip::equals))) {
            wrong = "the tip steps back";
        } else if (earlier != null && !earlier.equals(move.marks())) {
            wrong = "one block has two answers";
        }
        return with(after(new Command.ChooseTip(0, log.chain().lastFork(), move)), more, wrong);
    }

    @Override
    public Optional<String> violation() {
        Chain chain = log.chain();
        boolean atRest = burst.isEmpty()
                && chain.provisional() == null
                && chain.successors().isEmpty();
        if (!broken.isEmpty() || !atRest) {
            return Optional.of(broken).filter(text -> !text.isEmpty());
        }
        boolean follows = blockOf(chain.tip().block().hash()) == ledger;
        return follows == (log.tooDeepFork() == null)
                ? Optional.empty()
                : Optional.of(follows ? "a false alarm" : "a dead branch is served with no alarm");
    }

    @Override
    public long fingerprint() {
        String text = List.of(moves, log, posts, ledger, burst, stood, new TreeMap<>(tips), broken)
                .toString();
        return text.chars().asLongStream().reduce(0, (hash, next) -> (hash ^ hash >>> 31 ^ next) * 0x9e3779b97f4a7c15L);
    }

    private boolean isPosted(Block block) {
        return posts.stream().anyMatch(post -> post.block() == block);
    }

    private PostRulesModel with(ReplicatedState.Snapshot then, Map<Block, Finality> served, String wrong) {
        return new PostRulesModel(flaw, moves, then, posts, ledger, burst, stood, served, wrong);
    }

    private ReplicatedState.Snapshot after(Command command) {
        ReplicatedState state = new ReplicatedState(log);
        state.apply(command);
        return state.snapshot();
    }

    /** The replicas have room for one staged block, or below level 2 for all. */
    private Command command(Post post) {
        int edition = flaw == Flaw.LACK_OF_ROOM_ENDS_A_BRANCH ? 2 : PostRules.editionFor(log.chain());
        long room = log.chain().level() < FeatureLevel.TWO ? Long.MAX_VALUE : 1;
        return new Command.RegisterBlock(info(post.block()), post.terms(), 64, room, edition, 0, null, false);
    }

    private static BlockInfo info(Block block) {
        return new BlockInfo(
                new BlockHeader(block.andAncestors().count(), hash(block), hash(block.parent), 0, 0), 1, hash(block));
    }

    private static Hash hash(Block block) {
        return new Hash(block == null ? -1 : List.of(Block.values()).indexOf(block), 0, 0, 0);
    }

    private static Block blockOf(Hash hash) {
        return List.of(Block.values()).get((int) hash.w0());
    }

    private static <T> List<T> plus(List<T> list, T last) {
        List<T> longer = new ArrayList<>(list);
        longer.add(last);
        return longer;
    }
}
