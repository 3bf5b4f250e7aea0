package tipfleet.serving.api;

import tipfleet.serving.query.Read;

/**
 * Names an answer at one tip.
 *
 * @param form whatever else decides the bytes, compared by {@code equals}
 */
public record AnswerKey(Read<?> read, Object form) {
    public static AnswerKey of(Route.Query<?> query) {
        return new AnswerKey(query.read(), query.form());
    }

    // Written out, since the generated methods took ten times as long over nested records: see journal/query-layer.md.
    @Override
    public boolean equals(Object other) {
        return other instanceof AnswerKey key && form.equals(key.form) && read.equals(key.read);
    }

    @Override
    public int hashCode() {
        return 31 * read.hashCode() + form.hashCode();
    }
}
