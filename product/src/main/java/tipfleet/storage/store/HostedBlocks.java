package tipfleet.storage.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.protocol.ledger.Hash;
import tipfleet.protocol.shard.HistoryHosts;
import tipfleet.storage.duty.Duties;
import tipfleet.storage.index.BlockBytesIndex;
import tipfleet.storage.run.RunEntry;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;
import tipfleet.storage.search.PeerSearch;

/**
 * Reads block files that this disk lacks at their {@link HistoryHosts}, and answers such reads. They travel as searches of
 * {@link BlockBytesIndex}. Nothing vouches for the bytes but the file's own checksums, which the reader checks. Any thread may use it.
 */
final class HostedBlocks {
    /** Enough for a full-size block's largest index. A longer range is read in the archive. */
    private static final int LONGEST_READ_BYTES = 4 << 20;

    private static final int MOST_REMEMBERED = 4096;

    /** A host needs a few seconds to fetch a file again. */
    private static final Duration REMEMBERED_FOR = Duration.ofMinutes(1);

    private final PeerSearch peers;
    private final Set<Hash> supplied = recentBlocks();
    private final Set<Hash> distrusted = recentBlocks();
    private volatile Duties duties = Duties.UNKNOWN;

    HostedBlocks(PeerSearch peers) {
        this.peers = peers;
    }

    void assign(Duties assigned) {
        duties = assigned;
    }

    /** The other hosts of the block at that height. */
    List<String> of(long height) {
        return duties.hosts(HistoryHosts.slotOfBlock(height));
    }

    /** Never blocks. The result is empty if no host gives the bytes within about a second. */
    CompletableFuture<Optional<byte[]>> read(BlockInfo block, long position, int length) {
        if (of(block.height()).isEmpty()
                || length == 0
                || length > LONGEST_READ_BYTES
                || distrusted.contains(block.hash())) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return peers.ask(of(block.height()), search(block, position, length))
                .thenApply(found -> found.entries().stream().findFirst().map(entry -> {
                    supplied.add(block.hash());
                    return entry.value().array();
                }))
                .exceptionally(_ -> Optional.empty());
    }

    /** Some of the block's bytes have failed their check. If hosts have sent any, the archive is read while they verify their files. */
    void damaged(BlockInfo block) {
        if (supplied.remove(block.hash()) && distrusted.add(block.hash())) {
            for (String host : of(block.height())) {
                var _ = peers.ask(List.of(host), search(block, 0, 0));
            }
        }
    }

    private static Search search(BlockInfo block, long position, int length) {
        ByteBuffer key = block.digest()
                .write(ByteBuffer.allocate(BlockBytesIndex.INSTANCE.keyBytes()))
                .putLong(position)
                .putInt(length);
        return new Search(
                BlockBytesIndex.INSTANCE,
                new RunKey(0, Bytes.wrap(key.array())),
                ScanRange.down(block.height(), block.height(), 1));
    }

    private static Set<Hash> recentBlocks() {
        return Collections.newSetFromMap(Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MOST_REMEMBERED)
                .expireAfterWrite(REMEMBERED_FOR)
                .<Hash, Boolean>build()
                .asMap());
    }

    /** Answers a peer's {@link #read} from this disk. One of no bytes says that the peer has met damage in the file. */
    static Findings answer(Search search, HeightIndex heights, BlockFiles files, Scrubber scrubber) {
        ByteBuffer key = ByteBuffer.wrap(search.key().bytes().array());
        Hash digest = Hash.read(key);
        long position = key.getLong();
        int length = key.getInt();
        BlockInfo block = heights.at(search.range().top());
        if (block == null || !block.digest().equals(digest) || !files.isLocal(block) || length > LONGEST_READ_BYTES) {
            return Findings.none(search);
        } else if (length == 0) {
            scrubber.suspect(block);
        }
        byte[] bytes = new byte[length];
        try {
            files.bytes(block).read(Objects.checkFromIndexSize(position, length, block.sizeBytes()), bytes);
            return new Findings(List.of(new RunEntry(block.height(), 0, Bytes.wrap(bytes))), -1);
        } catch (IOException e) {
            files.noteFailure(block, e);
            return Findings.none(search);
        }
    }
}
