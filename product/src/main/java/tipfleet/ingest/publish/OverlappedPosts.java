package tipfleet.ingest.publish;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.IntConsumer;

/**
 * Stages the middle of a branch two blocks at a time, so that one uploads while the feed indexes and stores the other. The
 * feed holds a block until its parent is in. Belongs to one thread.
 *
 * <p>The caller posts the others one by one: the first, since an empty fleet would take its child for the first; the last,
 * which moves the head; and all from the first failure on, which tells it the cause.
 */
public final class OverlappedPosts implements AutoCloseable {
    private static final int AT_ONCE = 2;

    /** Stages the branch's block with that index, on a thread of its own. */
    public interface Stager {
        void stage(int index) throws IOException, InterruptedException;
    }

    private final IntConsumer starting;
    private final Stager stager;
    private final Queue<Future<?>> underWay = new ArrayDeque<>();
    private int end;

    /** @param starting hears of each post before it begins, on the caller's thread */
    public OverlappedPosts(int branchLength, IntConsumer starting, Stager stager) {
        this.starting = starting;
        this.stager = stager;
        end = branchLength - 1;
    }

    /** Call it for each block in turn. Returns true once the block is staged, or false if the caller must post it. */
    public boolean stage(int index) throws InterruptedException {
        if (index == 0 || index >= end) {
            return false;
        }
        while (index + underWay.size() < Math.min(end, index + AT_ONCE)) {
            start(index + underWay.size());
        }
        try {
            underWay.element().get();
            underWay.remove();
            return true;
        } catch (ExecutionException e) {
            close();
            return false;
        }
    }

    @Override
    public void close() {
        end = 0;
        underWay.forEach(post -> post.cancel(true));
    }

    private void start(int index) {
        starting.accept(index);
        FutureTask<?> post = new FutureTask<>(() -> {
            stager.stage(index);
            return null;
        });
        underWay.add(post);
        Thread.startVirtualThread(post);
    }
}
