package tipfleet.coordinator.raft;

/** One thread and its clock. Tasks that are due at once run in the order given. */
public interface TaskThread {
    long nanos();

    void schedule(Runnable task, long delayNanos);

    default void execute(Runnable task) {
        schedule(task, 0);
    }
}
