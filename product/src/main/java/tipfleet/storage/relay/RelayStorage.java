package tipfleet.storage.relay;

import java.nio.file.Path;
import java.util.Optional;
import tipfleet.protocol.ledger.Hash;

/** The block files that a node has stored. The relay calls this from several threads. On its event loop it only finds recent blocks. */
public interface RelayStorage {
    /** The file of the block with that hash. It may be moved or deleted at any time afterwards. */
    Optional<Path> find(Hash block);

    /** The block's file does not match the digest that a peer knows it by, and should be checked. */
    void damaged(Hash block);
}
