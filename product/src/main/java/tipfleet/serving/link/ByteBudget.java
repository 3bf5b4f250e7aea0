package tipfleet.serving.link;

/** Bounds the memory that large answers take on their way. Any thread may use it. */
public final class ByteBudget {
    private final long limitBytes;
    private long takenBytes;

    public ByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** The first taker always has room, or an answer over the limit could never be had. */
    synchronized boolean tryTake(int bytes) {
        boolean fits = takenBytes == 0 || takenBytes + bytes <= limitBytes;
        takenBytes += fits ? bytes : 0;
        return fits;
    }

    synchronized void giveBack(int bytes) {
        takenBytes -= bytes;
    }
}
