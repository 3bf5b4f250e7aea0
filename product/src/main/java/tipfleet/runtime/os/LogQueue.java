package tipfleet.runtime.os;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Stands between the log and its destination, so that a full pipe or a hung disk stops no thread that logs. Past
 * {@link #MAX_BYTES} it drops what is written, and says how much once the destination works again.
 */
final class LogQueue extends OutputStream {
    static final int MAX_BYTES = 1 << 20;

    private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>();
    private final Semaphore room = new Semaphore(MAX_BYTES);
    private final AtomicLong droppedBytes = new AtomicLong();

    LogQueue(PrintStream destination) {
        Thread.ofPlatform().daemon().name("log-writer").start(() -> copyTo(destination));
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (room.tryAcquire(length)) {
            queue.add(Arrays.copyOfRange(bytes, offset, offset + length));
        } else {
            droppedBytes.addAndGet(length);
        }
    }

    /** Waits until everything so far is written, or for that long. */
    void drain(Duration patience) {
        try {
            if (room.tryAcquire(MAX_BYTES, patience.toNanos(), TimeUnit.NANOSECONDS)) {
                room.release(MAX_BYTES);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void copyTo(PrintStream destination) {
        try {
            while (true) {
                byte[] bytes = queue.take();
                destination.writeBytes(bytes);
                long dropped = queue.isEmpty() ? droppedBytes.getAndSet(0) : 0;
                if (dropped > 0) {
                    destination.writeBytes(
                            (dropped + " bytes of this log were dropped, since nothing read them\n").getBytes(UTF_8));
                }
                destination.flush();
                room.release(bytes.length);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
