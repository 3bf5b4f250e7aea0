package tipfleet.lab.check;

import java.util.List;

/**
 * The result of holding a run against one promise.
 *
 * @param findings what was examined and measured
 * @param evidence the first few violations
 */
public record PromiseResult(
        Promise promise, Status status, List<String> findings, long violations, List<String> evidence) {
    /** What is checked. */
    public enum Promise {
        P1("answers name their block, are identical and equal the model"),
        P2("no request gets an older block than one already answered"),
        P3("a replica that is cut off refuses, promptly and explicitly"),
        P4("a faulty replica stops holding the tip"),
        P5("a tip is never lost"),
        SERVICE("the fleet answers, and healed nodes return");

        private final String text;

        Promise(String text) {
            this.text = text;
        }

        public String text() {
            return text;
        }
    }

    /** A promise is untested if the run held nothing that could have broken it. */
    public enum Status {
        KEPT,
        BROKEN,
        UNTESTED
    }

    static PromiseResult of(Promise promise, boolean tested, List<String> findings, Violations violations) {
        Violations.Found found = violations.found();
        Status unbroken = tested ? Status.KEPT : Status.UNTESTED;
        return new PromiseResult(
                promise, found.count() > 0 ? Status.BROKEN : unbroken, findings, found.count(), found.examples());
    }
}
