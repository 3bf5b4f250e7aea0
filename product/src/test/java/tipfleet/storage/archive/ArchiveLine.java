package tipfleet.storage.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import tipfleet.protocol.shard.Shards;

/** One node's way to a bucket, which can fail for that node alone, and at a chosen call. */
public final class ArchiveLine {
    private final FakeObjectStore bucket;
    private final BooleanSupplier dead;
    private final Thread owner = Thread.currentThread();
    private final Queue<Runnable> lateWrites = new ConcurrentLinkedQueue<>();
    private volatile Predicate<String> fails = _ -> false;
    private volatile boolean landsLate;
    private int callsLeft = -1;
    private Runnable interruption;

    /** No call of a node that is dead gets through. */
    public ArchiveLine(FakeObjectStore bucket, BooleanSupplier dead) {
        this.dead = dead;
        this.bucket = bucket;
    }

    public ObjectStore store() {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> call(method, arguments));
    }

    /** Calls for that share of the keys time out. The seed picks the keys, so the order of the calls does not matter. */
    public void timeOut(int percent, long seed, boolean writesLandLate) {
        landsLate = writesLandLate;
        fails = key -> percent == 100
                || (!key.equals(ArchiveKeys.MARKER) && Math.floorMod(Shards.mix(seed, key.hashCode()), 100) < percent);
    }

    public void heal() {
        fails = _ -> false;
        callsLeft = -1;
    }

    /** The writes and deletions that had timed out take effect after all. */
    public void landLateWrites() {
        for (Runnable write = lateWrites.poll(); write != null; write = lateWrites.poll()) {
            write.run();
        }
    }

    /** Runs that just before a later call, counting only those of the thread that made this line. */
    public void interruptAfter(int calls, Runnable action) {
        callsLeft = calls;
        interruption = action;
    }

    private Object call(Method method, Object[] arguments) throws Throwable {
        if (arguments != null && arguments[0] instanceof String key) {
            if (Thread.currentThread().equals(owner) && callsLeft >= 0 && callsLeft-- == 0) {
                interruption.run();
            }
            if (dead.getAsBoolean()) {
                throw new ArchiveAwayException("the node is dead");
            }
            if (fails.test(key)) {
                if (landsLate && List.of("put", "delete").contains(method.getName())) {
                    byte[] content = switch (arguments[1]) {
                        case Path file -> Files.readAllBytes(file);
                        case byte[] bytes -> bytes;
                        default -> null;
                    };
                    lateWrites.add(() -> write(key, content));
                }
                throw new ArchiveAwayException("the archive did not answer in time");
            }
        }
        try {
            return method.invoke(bucket, arguments);
        } catch (InvocationTargetException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    private void write(String key, byte[] content) {
        try {
            if (content == null) {
                bucket.delete(key, Archives.TIMEOUT);
            } else {
                bucket.put(key, content, Archives.TIMEOUT);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
