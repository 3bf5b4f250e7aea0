package tipfleet.ingest.nodeclient;

/** The node is slow or limits its rate. The same call may work later, so there is no need to ask in another way. */
public final class NodeBusyException extends NodeException {
    private static final long serialVersionUID = 1;

    NodeBusyException(String message) {
        super(message);
    }
}
