package tipfleet.storage.archive;

import java.net.InetAddress;

/**
 * A query's read of part of an object: see {@link ObjectStore#read}.
 *
 * @param client whose query it is, since clients take turns
 * @param deadlineNanos by {@link System#nanoTime}. Give all reads of a call the same one, so that they are served or refused together
 */
public record RangeRead(String key, long offset, int length, InetAddress client, long deadlineNanos) {
    public RangeRead {
        ArchiveKeys.checked(key);
        if (offset < 0 || length < 0) {
            throw new IllegalArgumentException("cannot read " + length + " bytes at " + offset + " of " + key);
        }
    }

    Deadline deadline() {
        return new Deadline(deadlineNanos);
    }
}
