package tipfleet.storage.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.chain.BlockInfo;
import tipfleet.protocol.ledger.Hash;

/** The name of an unsettled block's marker: what was registered about its file, which the file cannot vouch for. */
record BlockMarker(Hash hash, Hash digest, long sizeBytes) {
    private static final Pattern NAME = Pattern.compile("(0x[0-9a-f]{64})\\.(0x[0-9a-f]{64})\\.([0-9]{1,10})");

    static BlockMarker of(BlockInfo block) {
        return new BlockMarker(block.hash(), block.digest(), block.sizeBytes());
    }

    static @Nullable BlockMarker parse(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? new BlockMarker(
                        Hash.parse(parts.group(1)), Hash.parse(parts.group(2)), Long.parseLong(parts.group(3)))
                : null;
    }

    @Override
    public String toString() {
        return hash + "." + digest + "." + sizeBytes;
    }
}
