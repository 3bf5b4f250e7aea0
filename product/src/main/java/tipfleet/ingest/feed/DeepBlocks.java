package tipfleet.ingest.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import tipfleet.ingest.publish.Receipt;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.Finality;
import tipfleet.protocol.chain.Registered;
import tipfleet.protocol.chain.Settled;
import tipfleet.protocol.chain.Verdict;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.ApiException;
import tipfleet.runtime.os.Parallel;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.blockfile.EncodedBlock;

/**
 * The blocks of branches that would replace one head by a rewind. They go straight to the archive, since no replica has room to be the
 * second copy of so many. So any feed can trace a branch, and what this one remembers only spares it reads. Safe for any thread.
 */
final class DeepBlocks {
    static final int MAX_BRANCH = 100_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int READS_AT_ONCE = 16;

    /**
     * A line of blocks, parents first.
     *
     * @param base the block of the tip's branch that it hangs from; null if its first block's parent is unknown
     * @param returns whether the ledger has been on any of it before
     */
    record Branch(@Nullable BlockInfo base, List<BlockInfo> blocks, boolean returns) {}

    private final Hash head;
    private final ArchivedBlocks archive;
    private final OldBlocks oldBlocks;
    private final Spool spool;
    private final Map<Hash, BlockInfo> unserved = new ConcurrentHashMap<>();

    DeepBlocks(Hash head, ArchivedBlocks archive, OldBlocks oldBlocks, Spool spool) {
        this.head = head;
        this.archive = archive;
        this.oldBlocks = oldBlocks;
        this.spool = spool;
    }

    Hash head() {
        return head;
    }

    /** Takes a block that has never been served. */
    void store(EncodedBlock file, Finality given) throws IOException {
        BlockInfo block = file.info();
        if (unserved.size() > MAX_BRANCH) {
            unserved.clear();
        }
        if (!block.equals(unserved.get(block.hash()))) {
            unserved.put(block.hash(), archive.stage(file, given, TIMEOUT));
        }
    }

    boolean isArchived(Hash block) throws IOException {
        return unserved.containsKey(block) || !archive.versions(block, TIMEOUT).isEmpty();
    }

    /** Follows a block's parents down to the tip's branch. */
    Branch trace(BlockInfo end, Chain chain) throws IOException, InterruptedException {
        List<BlockInfo> line = new ArrayList<>();
        boolean returns = false;
        for (BlockInfo block = end; block != null; ) {
            line.add(block);
            Hash hash = block.parent();
            returns |= chain.wasSpent(block.hash());
            OldBlocks.Stored served = served(hash, chain);
            BlockInfo parent = served != null ? served.info() : unserved(hash, chain);
            if (parent != null && parent.height() != block.height() - 1) {
                throw PostRefusals.of(Verdict.WRONG_HEIGHT, block, chain);
            } else if (line.size() > MAX_BRANCH) {
                throw new ApiException(
                        409, "too_many_staged", "a rewind takes a branch of at most " + MAX_BRANCH + " blocks");
            } else if (served != null && served.fate() == Receipt.Status.TIP) {
                return new Branch(parent, line.reversed(), returns);
            }
            returns |= served != null;
            block = parent;
        }
        return new Branch(null, line.reversed(), returns);
    }

    /** The marks that a child of the line's last block inherits from the line. */
    Finality marksOf(List<BlockInfo> line, Chain chain) throws IOException {
        Finality marks = Finality.NONE;
        for (Finality given : Parallel.map(
                line,
                READS_AT_ONCE,
                block -> chain.finalityOf(block.hash()).inheriting(archive.stagedFinality(block, TIMEOUT)))) {
            marks = given.inheriting(marks);
        }
        return marks;
    }

    /** Throws unless the archive has a sound copy of each. */
    void readBack(List<BlockInfo> blocks) throws IOException {
        Parallel.forEach(blocks, READS_AT_ONCE, this::readBack);
    }

    private void readBack(BlockInfo block) throws IOException {
        if (spool.has(block)) {
            archive.mend(block, spool.path(block), TIMEOUT);
        } else if (!archive.isSound(block, TIMEOUT)) {
            unserved.remove(block.hash());
            throw new IOException("it has no sound copy of block %d, %s; if that lasts, post it again"
                    .formatted(block.height(), block.hash()));
        }
    }

    private OldBlocks.@Nullable Stored served(Hash hash, Chain chain) throws InterruptedException {
        Registered spent = chain.find(hash);
        if (spent != null) {
            return spent.served()
                    ? OldBlocks.Stored.of(spent.block(), !chain.tipBranch().contains(spent))
                    : null;
        }
        for (Settled entry : chain.recentSettled().reversed()) {
            if (entry.block().hash().equals(hash)) {
                return OldBlocks.Stored.of(entry.block(), entry.abandoned());
            }
        }
        return unserved.containsKey(hash)
                ? null
                : oldBlocks.lookUp(hash, chain).await().orElse(null);
    }

    /** Another feed may have stored it. If it was stored with two contents, only posting it again can say which is meant. */
    private @Nullable BlockInfo unserved(Hash hash, Chain chain) throws IOException {
        BlockInfo known = unserved.containsKey(hash) ? unserved.get(hash) : chain.known(hash);
        List<ArchivedBlocks.Version> versions = known == null ? archive.versions(hash, TIMEOUT) : List.of();
        if (versions.size() != 1) {
            return known;
        }
        Path draft = spool.draft();
        try {
            BlockInfo block = archive.describe(hash, versions.getFirst(), draft, TIMEOUT);
            unserved.put(hash, block);
            return block;
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
