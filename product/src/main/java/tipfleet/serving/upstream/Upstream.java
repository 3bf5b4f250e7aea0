package tipfleet.serving.upstream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoop;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.protocol.LedgerStatus;
import tipfleet.runtime.net.FairBudget;
import tipfleet.runtime.os.Lifecycle;
import tipfleet.serving.admission.RefusalException;
import tipfleet.serving.admission.Refusals;
import tipfleet.serving.admission.TipGate.Refused;
import tipfleet.serving.answer.Backend;
import tipfleet.serving.answer.Call;
import tipfleet.serving.answer.Loops;
import tipfleet.serving.answer.Recipient;
import tipfleet.serving.answer.RequestTrace.Wait;
import tipfleet.serving.answer.TipName;
import tipfleet.serving.api.Answer;
import tipfleet.serving.api.RpcHandler;
import tipfleet.serving.api.RpcStep;
import tipfleet.serving.api.Status;
import tipfleet.serving.rpc.Request;
import tipfleet.serving.upstream.SplitRequest.Merged;
import tipfleet.serving.upstream.UpstreamMethods.Destination;

/** A gateway's upstream node. A request that needs it gets a virtual thread; all others stay on their event loop. */
public final class Upstream implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Upstream.class);
    private static final int MAX_REQUESTS = 128;

    /** Room for the largest request with the largest replies. */
    private static final int MAX_KEPT_BYTES = 80 << 20;

    static final Refused BUSY = new Refused("upstream", "too many requests wait for the upstream node; retry");

    private final UpstreamNode node;
    private final UpstreamMethods methods;
    private final FairBudget slots = new FairBudget(MAX_REQUESTS);
    private final FairBudget keptBytes = new FairBudget(MAX_KEPT_BYTES);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public Upstream(URI url, UpstreamMethods methods) {
        this.methods = methods;
        node = new UpstreamNode(url);
    }

    /** The backend for one loop, which leaves to {@code replicas} whatever they can answer. */
    public Backend inFrontOf(Backend replicas, EventLoop loop) {
        return new SplittingBackend(replicas, loop);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        node.close();
    }

    private final class SplittingBackend implements Backend {
        private final Backend replicas;
        private final EventLoop loop;

        SplittingBackend(Backend replicas, EventLoop loop) {
            this.replicas = replicas;
            this.loop = loop;
        }

        @Override
        public void answer(Call call, Recipient recipient) {
            boolean fromClient = call.position().isEmpty() || call.position().equals(RpcHandler.IN_PARTS);
            if (call.isRpc() && fromClient && methods.mayNeedNode(call.body().array())) {
                threads.execute(() -> onLoop(outcome(call, recipient)));
            } else {
                replicas.answer(call, recipient);
            }
        }

        @Override
        public boolean hasNode() {
            return true;
        }

        @Override
        public void callTokens(Call call, TipName tip, RpcStep.CallTokens step, Recipient recipient) {
            call.trace().waitsFor(Wait.UPSTREAM);
            threads.execute(() -> onLoop(withRoom(call, recipient, () -> recipient.refused(BUSY), memory -> {
                int foundBytes = step.found().body().remaining();
                memory.keep(foundBytes);
                var tokens =
                        new NodeTokens(nodeCalls(call, recipient), step.block(), tip.block(), memory, call.trace());
                Answer answer = step.answer().apply(step.found(), tokens);
                memory.keep(Math.max(0, answer.body().remaining() - foundBytes));
                return () -> recipient.answered(tokens.areOfBlock() ? tip : null, answer);
            })));
        }

        @Override
        public boolean mayWaitForNode(byte[] body) {
            return methods.mayWaitForNode(body);
        }

        @Override
        public boolean mayAskPool(byte[] body) {
            return new String(body, ISO_8859_1).contains(UpstreamMethods.BY_HASH);
        }

        @Override
        public boolean maySend(byte[] body) {
            return methods.maySend(body);
        }

        @Override
        public boolean ready() {
            return replicas.ready();
        }

        @Override
        public long generation() {
            return replicas.generation();
        }

        @Override
        public LedgerStatus ledger() {
            return replicas.ledger();
        }

        @Override
        public Refused lostRefusal() {
            return replicas.lostRefusal();
        }

        @Override
        public boolean servesLost() {
            return replicas.servesLost();
        }

        @Override
        public void release() {
            replicas.release();
        }

        /** Does the waiting, and returns what is left for the loop to do. */
        private Runnable outcome(Call call, Recipient recipient) {
            SplitRequest request = new SplitRequest(Request.parse(call.body().array()), methods);
            boolean needsNode = request.has(Destination.PINNED) || request.has(Destination.PASSED);
            // A node that hangs must not take away what the replicas can answer.
            Runnable without = needsNode ? () -> recipient.refused(BUSY) : () -> replicas.answer(call, recipient);
            if (!needsNode && !request.has(Destination.LOCAL_OR_POOL)) {
                return without;
            }
            return withRoom(call, recipient, without, memory -> {
                if (!memory.tryKeepParsed(call.body().array())) {
                    return without;
                }
                call.trace().waitsFor(Wait.UPSTREAM);
                Merged merged = request.answer(
                        (batch, position) -> post(call.innerRpc(batch, position), recipient, memory),
                        nodeCalls(call, recipient),
                        memory,
                        call.trace());
                Status status = merged.body().length == 0 ? Status.NO_CONTENT : Status.OK;
                return () -> recipient.answered(merged.tip(), new Answer(status, ByteBuffer.wrap(merged.body())));
            });
        }

        private NodeCalls nodeCalls(Call call, Recipient recipient) {
            return new NodeCalls(node, call.client(), recipient::isWaiting);
        }

        /** Does the work in one of the slots, or gives {@code without} if the client may have none. */
        private Runnable withRoom(Call call, Recipient recipient, Runnable without, Work work) {
            if (!slots.tryTake(call.client(), 1)) {
                return without;
            }
            try (RequestMemory memory = new RequestMemory(keptBytes, call.client())) {
                return work.run(memory);
            } catch (RefusalException e) {
                return () -> recipient.refused(e.refused);
            } catch (UnwantedTipException e) {
                return () -> {};
            } catch (InterruptedException e) {
                return () -> recipient.refused(Refusals.STOPPING);
            } catch (RuntimeException e) {
                LOG.error("a request for the upstream node failed", e);
                return () -> recipient.refused(Refusals.FAILED);
            } finally {
                call.trace().leavesNode();
                slots.add(call.client(), -1);
            }
        }

        private ReplicaReplies post(Call batch, Recipient client, RequestMemory memory) throws InterruptedException {
            if (!client.isWaiting()) {
                throw new RefusalException(Refusals.HUNG_UP);
            }
            AwaitedAnswer awaited = new AwaitedAnswer(memory, client);
            onLoop(() -> replicas.answer(batch, awaited));
            ReplicaReplies replies = awaited.get();
            batch.trace().waitsFor(Wait.UPSTREAM);
            return replies;
        }

        private void onLoop(Runnable task) {
            Loops.offer(loop, Lifecycle.orCrash(task));
        }
    }

    /** Waits for the node, and returns what is left for the loop to do. */
    private interface Work {
        Runnable run(RequestMemory memory) throws InterruptedException;
    }

    /** The client does not {@link Recipient#takes take} the replicas' tip. */
    private static final class UnwantedTipException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** It never stops waiting, since a cancelled call has no outcome, and its thread would keep its slot for ever. */
    private static final class AwaitedAnswer implements Recipient {
        private record Given(@Nullable TipName tip, Answer answer) {}

        private final CompletableFuture<Given> given = new CompletableFuture<>();
        private final RequestMemory memory;
        private final Recipient client;

        AwaitedAnswer(RequestMemory memory, Recipient client) {
            this.client = client;
            this.memory = memory;
        }

        @Override
        public boolean isWaiting() {
            return true;
        }

        @Override
        public void answered(@Nullable TipName tip, Answer answer) {
            if (tip != null && !client.takes(tip)) {
                given.completeExceptionally(new UnwantedTipException());
            } else if (memory.tryKeep(answer.body().remaining())) {
                given.complete(new Given(tip, answer.copy()));
            } else {
                refused(BUSY);
            }
        }

        @Override
        public void refused(Refused refused) {
            given.completeExceptionally(new RefusalException(refused));
        }

        ReplicaReplies get() throws InterruptedException {
            try {
                Given answer = given.get();
                if (answer.answer().status() != Status.OK) {
                    throw new RefusalException(Refusals.NO_REPLICA);
                }
                return ReplicaReplies.of(answer.tip(), answer.answer().body().array());
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
            }
        }
    }
}
