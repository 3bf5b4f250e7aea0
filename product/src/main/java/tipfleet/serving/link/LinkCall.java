package tipfleet.serving.link;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tipfleet.protocol.ledger.Hash;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.storage.needs.NeedFrames;
import tipfleet.storage.search.Need;
import tipfleet.storage.search.NeedSource;
import tipfleet.storage.search.Supply;

/** A gateway's call at its replica, and the way to that gateway for its needs. The link's event loop owns it. */
final class LinkCall implements Recipient, NeedSource {
    /** The most calls that wait for one link's gateway to meet their needs. A small replica has fewer even while the archive hangs. */
    static final int MOST_SUSPENDED = 2048;

    static final int NO_ROUND = 0;

    final int id;
    final Call call;
    final long epoch;
    final Hash block;
    volatile boolean waiting = true;
    boolean prefetched;
    private final GatewayLink link;
    private boolean settled;
    private boolean knownToWait;
    private int round = NO_ROUND;

    /** Stands for the call's present stretch of work on this machine, which the reply waits for. */
    private long work;

    LinkCall(GatewayLink link, int id, Call call, long epoch, Hash block) {
        this.link = link;
        this.id = id;
        this.call = call;
        this.epoch = epoch;
        this.block = block;
        work = link.clock.beginWork();
    }

    @Override
    public boolean isWaiting() {
        return waiting;
    }

    @Override
    public @Nullable NeedSource needs() {
        return link.meetsNeeds ? this : null;
    }

    @Override
    public CompletableFuture<List<Supply>> meet(List<Need> needs, InetAddress asker, long deadlineNanos) {
        endRound();
        CompletableFuture<List<Supply>> supplies = new CompletableFuture<>();
        if (!waiting || link.openQuestions() >= MOST_SUSPENDED) {
            supplies.complete(unavailable(needs));
            return supplies;
        }
        round = link.nextRound();
        link.awaitResult(round, asker, encoded -> decodeSupplies(encoded, needs), met -> {
            round = NO_ROUND;
            if (waiting) {
                endWork();
                work = link.clock.beginWork();
            }
            supplies.complete(met == null ? unavailable(needs) : met);
        });
        settle();
        int start = LinkFrames.begin(link.out(), LinkFrames.NEEDS);
        LinkFrames.writeTimeLeft(link.out().writeInt(round).writeInt(id), deadlineNanos, System.nanoTime());
        NeedFrames.writeNeeds(link.out(), needs);
        link.endFrame(start);
        return supplies;
    }

    @Override
    public void waitsElsewhere() {
        settle();
        if (!knownToWait) {
            knownToWait = true;
            tell(LinkFrames.WAITING);
        }
    }

    @Override
    public void turnedCostly() {
        settle();
        tell(LinkFrames.COSTLY);
    }

    @Override
    public void answered(@Nullable TipName tip, Answer answer) {
        ByteBuffer body = answer.body().slice();
        boolean large = body.limit() > PIECE_BYTES;
        if (!waiting || (large && !link.largeBodies.trySend(id, call.client(), body))) {
            refused(Refusals.OVERLOADED);
            return;
        }
        settle();
        end();
        link.replica.metrics.responded(
                call.route(), answer.status(), call.deadline().arrivedNanos());
        int start = LinkFrames.begin(link.out(), LinkFrames.ANSWER);
        link.out()
                .writeInt(id)
                .writeShort(answer.status().code)
                .writeBoolean(tip != null)
                .writeInt(body.limit());
        if (!large) {
            link.out().writeBytes(body);
        }
        link.endFrame(start);
    }

    @Override
    public void refused(Refused refused) {
        if (waiting) {
            settle();
            end();
            link.writeRefusal(id, refused);
        }
    }

    void cancel() {
        if (!settled) {
            settled = true;
            link.account.cancel();
        }
        end();
    }

    private void end() {
        waiting = false;
        link.calls.remove(id);
        endWork();
        endRound();
    }

    private void endRound() {
        if (round != NO_ROUND) {
            link.giveUp(round);
        }
    }

    /** The call no longer waits for this machine. */
    private void settle() {
        endWork();
        if (!settled) {
            settled = true;
            link.account.settle();
        }
    }

    private void endWork() {
        link.clock.endWork(work);
        work = ReplyClock.NO_WORK;
    }

    private void tell(byte type) {
        if (waiting) {
            int start = LinkFrames.begin(link.out(), type);
            link.out().writeInt(id);
            link.endFrame(start);
        }
    }

    private static List<Supply> decodeSupplies(ByteBuf encoded, List<Need> needs) {
        List<Supply> supplies = NeedFrames.readSupplies(encoded);
        if (supplies.size() != needs.size()) {
            throw new CorruptedFrameException(supplies.size() + " supplies for " + needs.size() + " needs");
        }
        return supplies;
    }

    private static List<Supply> unavailable(List<Need> needs) {
        return Collections.nCopies(needs.size(), Supply.Failure.UNAVAILABLE);
    }
}
