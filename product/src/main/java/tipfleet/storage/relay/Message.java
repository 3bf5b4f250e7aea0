package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.FileRegion;
import io.netty.util.ReferenceCounted;
import java.util.BitSet;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * What a sink and its source say to each other. A file is named by its content digest.
 *
 * <pre>
 * sink                   source
 *   Subscribe ------->            for as long as the source is its parent in a tree
 *             &lt;-------  Announce
 *             &lt;-------  Chunk    each one of the stripes, unasked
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

    /** The chunks of the file with these digests are about to be pushed. */
    record Announce(ChunkDigests chunks) implements Message {}

    record Want(Hash digest, Hash block) implements Message {}

    record Unwant(Hash digest) implements Message {}

    record Request(Hash digest, int chunk, Urgency urgency) implements Message {}

    /** The chunk did not match its digest. */
    record Corrupt(Hash digest, int chunk) implements Message {}

    /** The digests of the file's chunks. Their root says which file. */
    record Manifest(ChunkDigests chunks) implements Message {}

    record Have(Hash digest, BitSet chunks) implements Message {}

    record Declined(Hash digest, int chunk) implements Message {}

    /** A chunk as it leaves: a {@link ByteBuf}, or a {@link FileRegion} that the kernel copies to the socket. */
    record ChunkOut(Hash digest, int chunk, ReferenceCounted bytes, Delivery delivery) implements Message {}

    /** A chunk as it arrives. The receiver releases the bytes. */
    record ChunkIn(Hash digest, int chunk, ByteBuf bytes, Delivery delivery) implements Message {}
}
