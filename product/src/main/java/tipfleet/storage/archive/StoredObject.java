package tipfleet.storage.archive;

import java.time.Instant;

/** An object as a listing shows it. {@code modified} is by the store's clock. */
public record StoredObject(String key, long sizeBytes, Instant modified) {}
