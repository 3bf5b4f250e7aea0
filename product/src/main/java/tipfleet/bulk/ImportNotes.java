package tipfleet.bulk;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import tipfleet.protocol.ledger.Hash;
import tipfleet.runtime.net.Codec;
import tipfleet.runtime.os.ChecksummedFrames;
import tipfleet.storage.archive.ArchiveKeys;
import tipfleet.storage.archive.ObjectStore;

/** What an import has done so far, in the archive. A repeat and the other machines go by it. A damaged note counts as absent. */
record ImportNotes<T>(ObjectStore archive, Codec<T> codec) {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    static final String PREFIX = ArchiveKeys.IMPORTS + "1/";

    private static final String BY_DIGEST = "contents/";

    void write(String name, T note) throws IOException {
        byte[] content = ChecksummedFrames.frame(codec.encode(note));
        ImportJobs.retrying(() -> {
            archive.put(PREFIX + name, content, TIMEOUT);
            return name;
        });
    }

    Optional<T> read(String name) throws IOException {
        return ImportJobs.retrying(() -> archive.get(PREFIX + name, TIMEOUT))
                .flatMap(content ->
                        ChecksummedFrames.scan(content).payloads().stream().findFirst())
                .map(codec::decode);
    }

    /** Writes the note under its digest, where no other attempt can change it. */
    Hash keep(T note) throws IOException {
        Hash digest = Hash.sha256(List.of(codec.encode(note)));
        write(BY_DIGEST + name(digest), note);
        return digest;
    }

    T kept(Hash digest) throws IOException {
        return read(BY_DIGEST + name(digest))
                .orElseThrow(() -> new IOException("the archive has lost a note of this import; run it again"));
    }

    /** The names in that folder, in order. */
    List<String> list(String folder) throws IOException {
        return ImportJobs.retrying(() -> archive.listAll(PREFIX + folder, TIMEOUT)).stream()
                .map(object -> object.key().substring(PREFIX.length()))
                .toList();
    }

    void delete(String name) throws IOException {
        archive.delete(PREFIX + name, TIMEOUT);
    }

    static String name(Hash digest) {
        return HexFormat.of().formatHex(digest.toBytes(), 0, 16);
    }
}
