package tipfleet.coordinator.node;

import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.control.Move;
import tipfleet.runtime.net.Mappers;
import tools.jackson.core.JacksonException;

/**
 * Moves as JSON, in a node's folder and in the archive.
 *
 * @param checksum the CRC-32C of the same JSON with none. Releases before 0.6.0 wrote none
 */
record StoredMoves(
        int version,
        @Nullable List<@Nullable Move> moves,
        @Nullable Integer checksum) {
    private static final int VERSION = 1;

    static byte[] encode(List<Move> moves) {
        return Mappers.JSON.writeValueAsBytes(new StoredMoves(VERSION, List.copyOf(moves), checksumOf(moves)));
    }

    /** Empty if the bytes are damaged, or of another version. */
    static Optional<List<Move>> decode(byte[] bytes) {
        try {
            StoredMoves stored = Mappers.JSON.readValue(bytes, StoredMoves.class);
            if (stored == null || stored.version != VERSION || stored.moves == null || stored.moves.contains(null)) {
                return Optional.empty();
            }
            List<Move> moves = List.copyOf(stored.moves);
            return Optional.of(moves).filter(_ -> stored.checksum == null || stored.checksum == checksumOf(moves));
        } catch (JacksonException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    static int checksumOf(List<Move> moves) {
        CRC32C crc = new CRC32C();
        crc.update(Mappers.JSON.writeValueAsBytes(new StoredMoves(VERSION, List.copyOf(moves), null)));
        return (int) crc.getValue();
    }
}
