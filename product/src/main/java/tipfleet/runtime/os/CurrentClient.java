package tipfleet.runtime.os;

import java.net.InetAddress;

/** Whose query the present thread works for, so that shared limits can give each client its part. {@link Parallel#start} passes it on. */
public final class CurrentClient {
    /** The node's own work counts as one more client. */
    private static final InetAddress NOBODY = InetAddress.ofLiteral("0.0.0.0");

    private static final ScopedValue<InetAddress> CLIENT = ScopedValue.newInstance();

    private CurrentClient() {}

    public static InetAddress get() {
        return CLIENT.orElse(NOBODY);
    }

    public static <R, X extends Throwable> R callAs(InetAddress client, ScopedValue.CallableOp<R, X> work) throws X {
        return ScopedValue.where(CLIENT, client).call(work);
    }
}
