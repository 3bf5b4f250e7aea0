package tipfleet.ingest.publish;

/** Looked at before a post is repeated. It throws if the post is no longer wanted. */
public interface Precondition {
    Precondition NONE = () -> {};

    void require() throws InterruptedException;
}
