package tipfleet.storage.run;

import java.util.concurrent.atomic.AtomicInteger;

/** A count of references that starts at one, and stays at zero once it gets there. */
public final class ReferenceCount {
    private final AtomicInteger count = new AtomicInteger(1);

    public boolean tryRetain() {
        for (int seen = count.get(); seen > 0; seen = count.get()) {
            if (count.compareAndSet(seen, seen + 1)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether that was the last reference. */
    public boolean release() {
        int left = count.decrementAndGet();
        if (left < 0) {
            throw new IllegalStateException("released more often than retained");
        }
        return left == 0;
    }

    public boolean isHeld() {
        return count.get() > 0;
    }
}
