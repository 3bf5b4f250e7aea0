package tipfleet.load;

import tipfleet.record.Reply;

/** One GET at one replica. It ends exactly once, with a response or without, and may be found slow before that. */
abstract class Exchange {
    final Target target;
    final String path;
    final long sentMicros;
    private boolean ended;

    Exchange(Target target, String path, long sentMicros) {
        this.target = target;
        this.path = path;
        this.sentMicros = sentMicros;
    }

    final boolean hasEnded() {
        return ended;
    }

    final void end(Response response, long nowMicros) {
        ended = true;
        responded(response, nowMicros);
    }

    final void end(Reply.None reason, long nowMicros) {
        ended = true;
        unanswered(reason, nowMicros);
    }

    abstract void responded(Response response, long nowMicros);

    abstract void unanswered(Reply.None reason, long nowMicros);

    abstract void slow(long nowMicros);
}
