package tipfleet.ingest.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.chain.Chain;
import tipfleet.protocol.chain.FeatureLevel;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ArchivedBlocks;
import tipfleet.storage.archive.Deadline;
import tipfleet.storage.archive.ObjectStore;
import tipfleet.storage.blockfile.BlockFile;
import tipfleet.storage.blockfile.DamagedFileException;

/**
 * The archive's copies of blocks that are registered but not served, under {@code pending/}. A feed puts a block there when no replica
 * takes it in time, and a replica before it evicts a staged one. Any feed takes it from there once no live feed has it, and deletes it once it is served or dropped. One thread calls
 * {@link #round}, and any may call the rest.
 */
final class PendingBlocks {
    private static final Logger LOG = LoggerFactory.getLogger(PendingBlocks.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration REST = Duration.ofMillis(500);

    /** What a dead feed has left behind is looked for this often: every ten minutes. */
    private static final int ROUNDS_BETWEEN_LISTINGS = 1_200;

    /** A listing is judged 20 s later, since this feed may not have heard of a block that another has just uploaded. */
    private static final int ROUNDS_OF_DOUBT = 40;

    private final ObjectStore archive;
    private final ArchivedBlocks copies;

    /** Where an unserved block may be. A replica that is out of room offloads one of the head's branch as it does any other. */
    private final List<ArchivedBlocks> places;

    private final Registrar registrar;
    private final Spool spool;
    private final Map<Hash, BlockInfo> known = new ConcurrentHashMap<>();
    private final Set<String> listed = new HashSet<>();

    /** One round may see a list that is older than the file. */
    private final Map<Hash, BlockInfo> strandedLastRound = new HashMap<>();

    private long rounds;

    PendingBlocks(ObjectStore archive, Registrar registrar, Spool spool) {
        this.archive = archive;
        ArchivedBlocks offloaded = new ArchivedBlocks(archive);
        copies = offloaded.pending();
        places = List.of(copies, offloaded, offloaded.spares());
        this.registrar = registrar;
        this.spool = spool;
    }

    /** Whether this feed has put or found the registered block with that hash there. */
    boolean has(Hash hash) {
        BlockInfo block = known.get(hash);
        return block != null && registrar.lastKnown().unserved().contains(block);
    }

    BlockInfo upload(BlockInfo block) throws IOException {
        copies.replace(block, spool.path(block), TIMEOUT);
        known.put(block.hash(), block);
        registrar.archived(block);
        return block;
    }

    /** Returns how long to rest. */
    Duration round() {
        // In this order, the chain has heard of each.
        List<BlockInfo> uploaded = List.copyOf(known.values());
        Chain chain = registrar.current();
        if (chain != null && chain.level() >= FeatureLevel.ONE) {
            try {
                List<BlockInfo> unserved = chain.unserved();
                strandedLastRound.keySet().retainAll(registrar.missing().blocks());
                for (BlockInfo block : unserved) {
                    if (registrar.missing().blocks().contains(block.hash())) {
                        supply(block);
                    }
                }
                for (BlockInfo block : chain.served()) {
                    if (isWanted(block) && !spool.has(block)) {
                        restore(block, copies.key(block));
                    }
                }
                deleteAllBut(unserved, uploaded);
            } catch (IOException e) {
                LOG.debug("cannot look after the archive's pending blocks: {}", e.toString());
            }
        }
        return REST;
    }

    /** A block that is missing though this feed has it is stranded here, and the other feeds can get it only from the archive. */
    private void supply(BlockInfo block) throws IOException {
        if (spool.has(block) && !has(block.hash()) && block.equals(strandedLastRound.put(block.hash(), block))) {
            upload(block);
        }
        for (ArchivedBlocks place : places) {
            if (!spool.has(block)) {
                restore(block, place.key(block));
            }
        }
    }

    /** While no feed ran, a block may have been served on the strength of its copy here. It must reach its lasting place before that goes. */
    private boolean isWanted(BlockInfo served) {
        return listed.contains(copies.key(served)) || registrar.missing().lost().contains(served.hash());
    }

    private void restore(BlockInfo block, String key) throws IOException {
        Path draft = spool.draft();
        try {
            if (archive.download(key, draft, Deadline.forTransfer(block.sizeBytes(), TIMEOUT))) {
                BlockFile.verify(draft, block);
                spool.restore(block, draft);
                known.put(block.hash(), block);
                LOG.info("no feed had block {}; took it from the archive", block);
            }
        } catch (DamagedFileException e) {
            LOG.warn("the archive's copy of block {} is damaged; publishing it again restores it", block);
            if (key.equals(copies.key(block))) {
                archive.delete(key, TIMEOUT);
            }
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private void deleteAllBut(List<BlockInfo> unserved, List<BlockInfo> uploaded) throws IOException {
        for (BlockInfo block : uploaded) {
            if (!unserved.contains(block) && !spool.owesArchive(block)) {
                known.remove(block.hash(), block);
                archive.delete(copies.key(block), TIMEOUT);
            }
        }
        long round = rounds++ % ROUNDS_BETWEEN_LISTINGS;
        if (round == 0) {
            archive.listAll(ArchiveKeys.PENDING, TIMEOUT).forEach(object -> listed.add(object.key()));
        } else if (round == ROUNDS_OF_DOUBT) {
            unserved.forEach(block -> listed.remove(copies.key(block)));
            known.values().forEach(block -> listed.remove(copies.key(block)));
            for (String key : List.copyOf(listed)) {
                archive.delete(key, TIMEOUT);
                listed.remove(key);
            }
        }
    }
}
