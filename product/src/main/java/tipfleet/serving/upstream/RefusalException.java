package tipfleet.serving.upstream;

import tipfleet.serving.admission.TipGate.Refused;

/** A whole request gets a retryable refusal. */
final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Refused refused;

    RefusalException(Refused refused) {
        super(refused.message(), null, false, false);
        this.refused = refused;
    }
}
