package tipfleet.lab.balance;

import io.netty.buffer.ByteBuf;

/** One request at one replica. It ends exactly once, with a response or without, and may be found slow before that. */
public abstract class Exchange {
    /** Why no whole response arrived. */
    public enum Failure {
        TIMED_OUT,
        CONNECTION_FAILED
    }

    public final Target target;
    public final String path;
    public final long sentMicros;
    private boolean ended;

    protected Exchange(Target target, String path, long sentMicros) {
        this.target = target;
        this.path = path;
        this.sentMicros = sentMicros;
    }

    public final boolean hasEnded() {
        return ended;
    }

    final void end(Response response, long nowMicros) {
        ended = true;
        responded(response, nowMicros);
    }

    final void end(Failure reason, long nowMicros) {
        ended = true;
        unanswered(reason, nowMicros);
    }

    /** Writes the whole request: a bare GET, unless this is overridden. */
    protected void writeRequest(ByteBuf out) {
        target.writeRequestStart(out, "GET", path);
        out.writeByte('\r').writeByte('\n');
    }

    /** The response is valid only during the call. */
    protected abstract void responded(Response response, long nowMicros);

    protected abstract void unanswered(Failure reason, long nowMicros);

    protected void slow(long nowMicros) {}
}
