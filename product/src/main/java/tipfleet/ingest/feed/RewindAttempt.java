package tipfleet.ingest.feed;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.LogCut;
import tipfleet.protocol.chain.LogPage;
import tipfleet.protocol.chain.PostTerms;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.chain.RewindRequest;
import tipfleet.protocol.chain.RewindRules;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.message.FromFeed;
import tipfleet.runtime.net.ApiException;
import tipfleet.storage.archive.ArchivedRewinds;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.catalog.ArchivedLog;

/**
 * One try at starting a rewind. It traces the branch, reads both branches back from the archive, stores the plan there, and asks the
 * coordinator. That may take minutes, during which the old tip is served.
 */
final class RewindAttempt {
    private static final Logger LOG = LoggerFactory.getLogger(RewindAttempt.class);

    private final Registrar registrar;
    private final ObjectStore archive;
    private final DeepBlocks blocks;
    private final BlockInfo end;
    private final PostTerms terms;
    private final Set<BlockInfo> readBack = new HashSet<>();
    private @Nullable Finality inherited;

    RewindAttempt(Registrar registrar, ObjectStore archive, DeepBlocks blocks, BlockInfo end, PostTerms terms) {
        this.registrar = registrar;
        this.archive = archive;
        this.blocks = blocks;
        this.end = end;
        this.terms = terms;
    }

    /** Returns once the rewind has committed. It throws an {@link IOException} only for the archive. */
    void run() throws IOException, InterruptedException {
        while (!commits(registrar.awaitChain())) {
            LOG.debug("the tip has moved while the rewind to {} was planned", end);
        }
    }

    private boolean commits(Chain chain) throws IOException, InterruptedException {
        if (chain.rewind() != null) {
            throw PostRefusals.rewinding();
        } else if (chain.served().contains(end)) {
            return true;
        } else if (!chain.isHead(blocks.head())) {
            throw PostRefusals.of(Verdict.HEAD_MOVED, end, chain);
        }
        DeepBlocks.Branch branch = blocks.trace(end, chain);
        BlockInfo base = branch.base();
        if (base == null
                || (chain.past() != null && base.height() < chain.past().ownFirstHeight())) {
            throw refuseAsUsual(branch.blocks().getFirst(), chain);
        } else if (base.equals(chain.tipBranch().getLast().block())) {
            throw ApiException.badRequest(
                    "rewind: the branch descends from the tip, so post it without this parameter");
        }
        List<BlockInfo> ancestors = branch.blocks().subList(0, branch.blocks().size() - 1);
        inherited = inherited == null ? blocks.marksOf(ancestors, chain) : inherited;
        PostTerms marked = terms.with(terms.finality().inheriting(inherited));
        RewindRequest request = new RewindRequest(base, branch.returns(), null);
        if (RewindRules.judge(chain, end, marked, request) == Verdict.TOO_FAR_AHEAD) {
            request = new RewindRequest(base, branch.returns(), secure(base, branch.blocks(), chain));
        }
        Verdict verdict = ask(new FromFeed.Register(end, marked, 0, null, null, request));
        return switch (verdict) {
            case REGISTERED, KNOWN -> true;
            case TOO_FAR_AHEAD -> false;
            case FORK_TOO_DEEP -> {
                ApiException refusal = PostRefusals.needsOperator(chain, end, marked, request);
                LOG.error("{}", refusal.getMessage());
                throw refusal;
            }
            default -> throw PostRefusals.of(verdict, end, chain);
        };
    }

    /** The log hears of the block as of any that it cannot attach, and raises the alarm if that is due. */
    private ApiException refuseAsUsual(BlockInfo first, Chain chain) throws InterruptedException {
        Verdict verdict = ask(new FromFeed.Register(first, terms.with(Finality.NONE), 0, chain.settledCount(), null));
        return PostRefusals.of(Intake.accepts(verdict) ? Verdict.UNKNOWN_PARENT : verdict, first, chain);
    }

    private Verdict ask(FromFeed.Register post) throws InterruptedException {
        return registrar.register(List.of(post)).getFirst().verdict();
    }

    private RewindRequest.Secured secure(BlockInfo base, List<BlockInfo> branch, Chain chain) throws IOException {
        ArchivedLog log = new ArchivedLog(archive, chain);
        List<Settled> removed =
                chain.find(base.hash()) == null ? entriesAfter(base, log, chain.settledCount()) : List.of();
        long count = chain.settledCount() - removed.size();
        // The archive may have no pages yet of what the chain remembers, so none of that may be forgotten.
        long first = Math.clamp(count - LogCut.REMEMBERED, 0, LogPage.firstRemembered(chain));
        List<Settled> kept = new ArrayList<>();
        log.forEach(first, count, kept::add);
        RewindPlan plan = RewindPlan.of(chain, removed, branch);
        LOG.warn(
                "the ledger has forked after block {}; reading back {} served blocks before the fleet rewinds",
                base,
                plan.abandoned().size());
        // The newest tips go first, since another feed may not have uploaded them yet.
        blocks.readBack(Stream.concat(plan.abandoned().reversed().stream(), branch.stream())
                .filter(readBack::add)
                .toList());
        return new RewindRequest.Secured(
                chain.tipBranch().getLast().hash(),
                new ArchivedRewinds(archive).put(plan),
                plan.abandoned().size(),
                LogCut.of(chain, kept, removed));
    }

    /** Abandoned entries lie between the final ones, so the height does not say where a block is. */
    private static List<Settled> entriesAfter(BlockInfo base, ArchivedLog log, long count) throws IOException {
        for (long length = LogPage.ENTRIES; ; length *= 2) {
            List<Settled> last = new ArrayList<>();
            log.forEach(Math.max(0, count - length), count, last::add);
            for (int i = 0; i < last.size(); i++) {
                if (!last.get(i).abandoned() && last.get(i).block().equals(base)) {
                    return last.subList(i + 1, last.size());
                }
            }
            if (length >= count
                    || last.stream()
                            .anyMatch(
                                    entry -> !entry.abandoned() && entry.block().height() <= base.height())) {
                throw new IOException("its settled log lacks block " + base);
            }
        }
    }
}
