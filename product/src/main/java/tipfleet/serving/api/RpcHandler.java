package tipfleet.serving.api;

import tipfleet.serving.admission.TipGate.Admitted;

/** What stands behind {@code POST /rpc}. The server does HTTP, limits and admission; the handler does JSON-RPC. */
public interface RpcHandler {
    /** The position of a request whose result may come in parts. */
    String IN_PARTS = "parts";

    /**
     * Begins the position of a batch in which some calls for blocks need only their names. A number in hex follows, with a bit for each call.
     */
    String NAMES_ONLY = "names ";

    /**
     * Answers one request or batch from one tip. Called on a bounded pool, never on an event loop. The caller owns
     * the pin, and turns a {@link tipfleet.storage.store.DamagedDataException} into a refusal.
     */
    Reply answer(byte[] body, Admitted admitted);

    /**
     * The same, for a caller that takes {@link Turn}s, which come with the status {@link Status#PARTIAL}. A large result's
     * last part has the status OK, and any other status there means that it cannot be finished.
     *
     * @param position {@link #IN_PARTS} at first, and then each turn's; or empty, for a whole answer or none
     */
    default Reply answer(Route.Rpc route, byte[] body, String position, Admitted admitted) {
        return answer(body, admitted);
    }

    /**
     * The body of the HTTP 429 that refuses this request or batch: error -32005 with the message, for each id. Called
     * on an event loop, so it must be quick, and it must not throw however malformed the body is.
     */
    byte[] refuse(byte[] body, String message);

    /**
     * What goes back to the client.
     *
     * @param namesBlock whether the body names the tip, so that the block headers go with it; false for a malformed
     *     request
     * @param body JSON, or empty when there is nothing to say
     */
    @SuppressWarnings("ArrayRecordComponent") // Handed over once and never compared.
    record Reply(int status, boolean namesBlock, byte[] body) {}
}
