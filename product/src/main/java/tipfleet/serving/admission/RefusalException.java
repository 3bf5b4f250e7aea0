package tipfleet.serving.admission;

import tipfleet.serving.admission.TipGate.Refused;

/** A whole request gets a retryable refusal. */
public final class RefusalException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public final transient Refused refused;

    public RefusalException(Refused refused) {
        super(refused.message(), null, false, false);
        this.refused = refused;
    }
}
