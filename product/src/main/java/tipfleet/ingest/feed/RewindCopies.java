package tipfleet.ingest.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Rewind;
import tipfleet.protocol.chain.RewindPlan;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.DurableFiles;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.ArchivedRewinds;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.EncodedBlock;

/**
 * This feed's copies of what a rewind needs from the archive: the deep blocks that it has taken, and the plan. It puts them back if the
 * archive loses them. One thread calls {@link #round}, and any may call the rest.
 */
final class RewindCopies {
    private static final Logger LOG = LoggerFactory.getLogger(RewindCopies.class);
    private static final Codec<RewindPlan> PLANS = new Codec<>(RewindPlan.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int AT_ONCE = 16;
    private static final Duration REST = Duration.ofMillis(500);

    /** A branch that no rewind has used is kept until the head has moved, and none of it has been posted for this long. */
    private static final Duration UNUSED = Duration.ofHours(1);

    private final Spool files;
    private final Path planFile;
    private final ArchivedBlocks blocks;
    private final ArchivedRewinds plans;
    private final Registrar registrar;

    private volatile long postedNanos = System.nanoTime();
    private volatile @Nullable Long headAtPost;
    private @Nullable Rewind crossing;
    private List<BlockInfo> crossed = List.of();

    /** @param files a spool that nobody sweeps */
    RewindCopies(Spool files, Path planFile, ObjectStore archive, Registrar registrar) {
        this.files = files;
        this.planFile = planFile;
        this.registrar = registrar;
        blocks = new ArchivedBlocks(archive);
        plans = new ArchivedRewinds(archive);
    }

    boolean has(BlockInfo block) {
        return files.has(block);
    }

    /** Throws the {@link ApiException} to answer with. */
    void keep(List<EncodedBlock> line) throws InterruptedException {
        postedNanos = System.nanoTime();
        headAtPost = null;
        line.forEach(file -> files.retain(file.info(), false));
        try {
            files.put(line, (_, _) -> {});
        } catch (IOException e) {
            throw PostRefusals.feedDisk(e);
        } finally {
            line.forEach(file -> files.release(file.info(), true));
        }
    }

    /** For the rewind that is about to be asked for. */
    synchronized void keep(RewindPlan plan) {
        try {
            DurableFiles.write(planFile, PLANS.encode(plan));
        } catch (IOException e) {
            throw PostRefusals.feedDisk(e);
        }
    }

    /** Returns how long to rest. */
    Duration round() {
        Chain chain = registrar.current();
        try {
            mendLostBlocks();
            if (chain != null && chain.rewind() != null) {
                watchPlan(chain.rewind());
            } else if (chain != null) {
                release(chain);
            }
        } catch (IOException e) {
            LOG.debug("cannot look after the copies of a rewind: {}", e.toString());
        }
        return REST;
    }

    private void mendLostBlocks() throws IOException {
        List<BlockInfo> lost = registrar.missing().lost().stream()
                .flatMap(hash -> files.find(hash).stream())
                .toList();
        Parallel.forEach(lost, AT_ONCE, this::mend);
    }

    private void mend(BlockInfo block) throws IOException {
        files.check(block);
        blocks.mend(block, files.path(block), TIMEOUT);
    }

    private void watchPlan(Rewind rewind) throws IOException {
        if (!plans.has(rewind.plan()) && Files.exists(planFile)) {
            byte[] content = Files.readAllBytes(planFile);
            if (Hash.sha256(List.of(content)).equals(rewind.plan())) {
                LOG.warn("the archive had lost the plan {}, and has it again", plans.put(PLANS.decode(content)));
            }
        }

        if (!rewind.equals(crossing)) {
            crossed = plans.get(rewind.plan()).branch();
            crossing = rewind;
        }
    }

    /** The replicas hold a branch that has been crossed, as they do any served block. */
    private void release(Chain chain) throws IOException {
        for (BlockInfo block : crossed) {
            if (files.has(block) && !blocks.has(block, TIMEOUT)) {
                mend(block);
            }
            files.remove(block);
        }
        crossed = List.of();
        Long head = headAtPost;
        if (head == null) {
            headAtPost = chain.headOrder();
        } else if (head != chain.headOrder() && System.nanoTime() - postedNanos > UNUSED.toNanos()) {
            files.blocks().forEach(files::remove);
        }
    }
}
