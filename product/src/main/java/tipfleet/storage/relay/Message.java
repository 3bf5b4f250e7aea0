package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.FileRegion;
import java.util.BitSet;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * What a sink and its source say to each other. A file is named by its content digest. A push begins before that is
 * known, so it is named by the block's hash.
 *
 * <pre>
 * sink                   source
 *   Subscribe ------->            for as long as the source is its parent in a tree
 *             &lt;-------  Push     each chunk of the stripes, unasked
 *             &lt;-------  Announce among those, or after them
 *
 *   Want      ------->            at once, or whenever it comes to have the file
 *             &lt;-------  Manifest
 *             &lt;-------  Have     again for each chunk that it gains
 *   Request   ------->
 *             &lt;-------  Chunk or Declined
 *   Unwant    ------->
 * </pre>
 */
sealed interface Message {
    /** Keeps an idle connection, and the network's path for it, warm. */
    record Ping() implements Message {}

    /** Asks to be pushed the stripes of new blocks whose bits are set. */
    record Subscribe(int stripes, StallCount stalls) implements Message {
        static final Subscribe NOTHING = new Subscribe(0, StallCount.NONE);
    }

    /** The block's file is complete and has these digests. Whatever has not been pushed of it is about to be. */
    record Announce(Hash block, ChunkDigests chunks) implements Message {}

    /** A message with a chunk's bytes, which its receiver releases. */
    sealed interface Received extends Message {
        ByteBuf bytes();
    }

    /**
     * A chunk on its way down a tree. Its digest is only the feed's word until the block's is registered.
     *
     * @param delta whether the bytes are one of the {@link Deltas}, and not the chunk itself
     */
    record Push(Hash block, int chunk, Hash digest, boolean delta, ByteBuf bytes) implements Received {
        Push retained() {
            return new Push(block, chunk, digest, delta, bytes.retainedDuplicate());
        }
    }

    record Want(Hash digest, Hash block) implements Message {}

    record Unwant(Hash digest) implements Message {}

    record Request(Hash digest, int chunk, Urgency urgency) implements Message {}

    /** The chunk did not match its digest. */
    record Corrupt(Hash digest, int chunk) implements Message {}

    /** The digests of the file's chunks. Their root says which file. */
    record Manifest(ChunkDigests chunks) implements Message {}

    record Have(Hash digest, BitSet chunks) implements Message {}

    record Declined(Hash digest, int chunk) implements Message {}

    /** A requested chunk as it leaves. The kernel copies it to the socket. */
    record ChunkOut(Hash digest, int chunk, FileRegion bytes) implements Message {}

    /** A requested chunk as it arrives. */
    record ChunkIn(Hash digest, int chunk, ByteBuf bytes) implements Received {}
}
