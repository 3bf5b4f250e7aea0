package tipfleet.storage.relay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.FileRegion;
import java.util.BitSet;
import tipfleet.protocol.ledger.Hash;
import tipfleet.storage.blockfile.ChunkDigests;

/**
 * What a sink and its source say to each other. A file is named by its content digest.
 *
 * <pre>
 * sink                   source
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

    record Want(Hash digest, Hash block) implements Message {}

    record Unwant(Hash digest) implements Message {}

    record Request(Hash digest, int chunk, Urgency urgency) implements Message {}

    /** The chunk did not match its digest. */
    record Corrupt(Hash digest, int chunk) implements Message {}

    /** The digests of the file's chunks. Their root says which file. */
    record Manifest(ChunkDigests chunks) implements Message {}

    record Have(Hash digest, BitSet chunks) implements Message {}

    record Declined(Hash digest, int chunk) implements Message {}

    /** A chunk as it leaves: the kernel copies it from the file to the socket. */
    record ChunkOut(Hash digest, int chunk, FileRegion bytes) implements Message {}

    /** A chunk as it arrives. The receiver releases the bytes. */
    record ChunkIn(Hash digest, int chunk, ByteBuf bytes) implements Message {}
}
