/**
 * Decides whether a request is answered now, and from which tip. Every answer comes from a snapshot that {@link
 * tipfleet.serving.admission.TipGate} handed out after the request had arrived; the rest sheds overload.
 */
package tipfleet.serving.admission;
