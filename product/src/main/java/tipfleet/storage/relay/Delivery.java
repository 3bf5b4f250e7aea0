package tipfleet.storage.relay;

/** How a chunk comes. */
enum Delivery {
    /** From the mesh, in answer to a request. */
    REQUESTED,
    /** Down a tree. */
    PUSHED,
    /** Down a tree, as one of the {@link Deltas}. */
    DELTA
}
