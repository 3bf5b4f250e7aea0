package tipfleet.serving.rpc;

/** What a JSON-RPC request costs its client. */
public final class RpcCost {
    private RpcCost() {}

    /** The sum of what its calls would cost alone. One that the replicas do not know, or find malformed, costs 1. */
    public static int of(byte[] body) {
        return Request.parse(body).entries().stream().mapToInt(RpcCost::of).sum();
    }

    private static int of(Request.Entry entry) {
        try {
            return entry instanceof Request.Call call
                    ? Methods.parse(call).read().cost().units
                    : 1;
        } catch (RpcException _) {
            return 1;
        }
    }
}
