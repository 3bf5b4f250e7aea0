package tipfleet.storage.relay;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import tipfleet.protocol.ledger.Hash;

/** The block files that a node has stored. The relay calls this from several threads. On its event loop it only finds recent blocks. */
public interface RelayStorage {
    /** A name beside the staging files, and a share of the disk's budget that starts at nothing. Any thread may use it. */
    interface DraftRoom {
        Path path();

        /** Returns false if there is no room for a file of that size. */
        boolean growTo(long bytes);

        /** Gives the room back, and leaves the file alone. */
        void release();
    }

    /** Room for a block that is pushed before it is registered. Empty on a node that imports nothing. */
    default Optional<DraftRoom> draftRoom() throws IOException {
        return Optional.empty();
    }

    /** The file of the block with that hash. It may be moved or deleted at any time afterwards. */
    Optional<Path> find(Hash block);

    /** The block's file does not match the digest that a peer knows it by, and should be checked. */
    void damaged(Hash block);
}
