package tipfleet.lab.model;

import org.jspecify.annotations.Nullable;

/** How an answer compares with the model. */
public sealed interface Comparison {
    /** Comes with the query for the next page, if there is one. */
    record Right(@Nullable Query nextPage) implements Comparison {}

    record Wrong(String problem) implements Comparison {}
}
