package tipfleet.storage.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * The chunks that come before the importer has heard of their block, which is most of them. A large block's go into a
 * <i>draft</i> file, which its download takes over, so that the disk's work is spread over the push. The others, and those
 * that find no room on the disk, wait in memory. The event loop owns all but {@link #openFile}.
 */
final class EarlyChunks {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyChunks.class);

    private static final long MAX_MEMORY_BYTES = 64_000_000;
    private static final int CHUNKS_WORTH_A_DRAFT = 4;

    private record Draft(RelayStorage.DraftRoom room, IncomingFile file) {}

    private static final class Waiting {
        final Map<Integer, Message.Push> inMemory = new TreeMap<>();
        boolean draftAsked;

        @Nullable
        Draft draft;
    }

    private final RelayLoop loop;
    private final RelayStorage storage;
    private final Map<Hash, Waiting> blocks = new HashMap<>();

    /** Whoever removes a draft from here must rename or delete its file, and release it. */
    private final Map<Hash, Draft> unclaimed = new ConcurrentHashMap<>();

    /** The blocks whose downloads have a file. A draft that came later would take chunks away from them. */
    private final Set<Hash> downloading = ConcurrentHashMap.newKeySet();

    private long memoryBytes;

    EarlyChunks(RelayLoop loop, RelayStorage storage) {
        this.loop = loop;
        this.storage = storage;
    }

    /** Opens a download's staging file on the caller's thread: the block's draft if there is one, or else an empty file. */
    IncomingFile openFile(Hash block, Path staging) throws IOException {
        Draft draft = claim(block);
        try {
            IncomingFile file = draft == null ? new IncomingFile(loop, staging) : rename(draft, staging);
            file.result.whenComplete((_, _) -> downloading.remove(block));
            return file;
        } catch (IOException e) {
            downloading.remove(block);
            throw e;
        }
    }

    private IncomingFile rename(Draft draft, Path staging) throws IOException {
        try {
            Files.move(draft.room().path(), staging, StandardCopyOption.ATOMIC_MOVE);
            return draft.file();
        } catch (IOException e) {
            loop.execute(() -> discard(draft));
            throw e;
        }
    }

    /** Keeps a verified chunk, if there is room. */
    void hold(Message.Push chunk) {
        Waiting block = blocks.computeIfAbsent(chunk.block(), _ -> new Waiting());
        if ((block.draft != null && write(block.draft, chunk)) || memoryBytes >= MAX_MEMORY_BYTES) {
            return;
        }
        memoryBytes += chunk.bytes().readableBytes();
        Optional.ofNullable(block.inMemory.put(chunk.chunk(), chunk.retained())).ifPresent(this::free);
        if (!block.draftAsked && block.inMemory.size() >= CHUNKS_WORTH_A_DRAFT) {
            block.draftAsked = true;
            loop.offload(
                    this::openDraft,
                    draft -> draft.ifPresent(opened -> adopt(chunk.block(), block, opened)),
                    failure -> LOG.debug("no draft for block {}", chunk.block(), failure));
        }
    }

    /** Hands over the chunks that are in memory, in order, and forgets the block. Its draft is written no more. */
    void drain(Hash hash, Consumer<Message.Push> taker) {
        Waiting block = blocks.remove(hash);
        if (block == null) {
            return;
        }
        block.inMemory.values().forEach(taker.andThen(this::free));
        if (block.draft != null && unclaimed.remove(hash, block.draft)) {
            discard(block.draft);
        } else if (block.draft != null) {
            block.draft.room().release();
        }
    }

    private Optional<Draft> openDraft() throws IOException {
        RelayStorage.DraftRoom room = storage.draftRoom().orElse(null);
        return room == null ? Optional.empty() : Optional.of(new Draft(room, new IncomingFile(loop, room.path())));
    }

    private void adopt(Hash hash, Waiting block, Draft draft) {
        if (blocks.get(hash) != block || !offer(hash, draft)) {
            discard(draft);
            return;
        }
        block.draft = draft;
        block.inMemory.values().removeIf(chunk -> {
            boolean written = write(draft, chunk);
            if (written) {
                free(chunk);
            }
            return written;
        });
    }

    private synchronized boolean offer(Hash block, Draft draft) {
        return !downloading.contains(block) && unclaimed.putIfAbsent(block, draft) == null;
    }

    private synchronized @Nullable Draft claim(Hash block) {
        downloading.add(block);
        return unclaimed.remove(block);
    }

    private static boolean write(Draft draft, Message.Push chunk) {
        return draft.room().growTo((chunk.chunk() + 1L) * ChunkDigests.CHUNK_BYTES)
                && draft.file()
                        .write(chunk.chunk(), chunk.digest(), chunk.bytes().nioBuffer());
    }

    private void discard(Draft draft) {
        draft.file().result.cancel(false);
        draft.file().chunks.release();
        Thread.startVirtualThread(() -> {
            try {
                Files.deleteIfExists(draft.room().path());
            } catch (IOException e) {
                LOG.warn("cannot delete {}: {}", draft.room().path(), e.toString());
            }
            draft.room().release();
        });
    }

    private void free(Message.Push chunk) {
        memoryBytes -= chunk.bytes().readableBytes();
        chunk.bytes().release();
    }
}
