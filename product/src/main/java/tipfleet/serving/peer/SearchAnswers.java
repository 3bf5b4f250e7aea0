package tipfleet.serving.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.concurrent.CompletableFuture;
import tipfleet.runtime.net.ChannelFailures;
import tipfleet.runtime.net.FairBudget;
import tipfleet.serving.answer.DiskSearches;
import tipfleet.storage.needs.SearchFrames;
import tipfleet.storage.search.Findings;

/** Answers the searches that one other replica sends. The link's event loop owns it. */
final class SearchAnswers extends SimpleChannelInboundHandler<ByteBuf> {
    /** With so many unanswered, the link is not read. */
    private static final int MOST_UNANSWERED = 64;

    private final PeerFrames frames;
    private final DiskSearches searches;
    private CompletableFuture<?> lastReply = CompletableFuture.completedFuture(null);
    private int unanswered;

    private SearchAnswers(PeerFrames frames, DiskSearches searches) {
        this.frames = frames;
        this.searches = searches;
    }

    static void serve(Channel link, PeerFrames frames, DiskSearches searches) {
        PeerFrames.receive(link, SearchFrames.LONGEST_SEARCH_BYTES, new SearchAnswers(frames, searches));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        Channel link = context.channel();
        int number = frames == PeerFrames.NUMBERED ? frame.readInt() : 0;
        CompletableFuture<Findings> found = searches.answer(frame, FairBudget.clientOf(link), link.eventLoop());
        unanswered++;
        lastReply = (frames == PeerFrames.NUMBERED ? found : lastReply.thenCompose(_ -> found))
                .whenComplete((findings, failure) -> {
                    if (failure != null) {
                        exceptionCaught(context, failure);
                        return;
                    }
                    unanswered--;
                    frames.send(link, number, out -> SearchFrames.write(out, findings));
                    channelWritabilityChanged(context);
                });
        channelWritabilityChanged(context);
    }

    /** A peer that stops reading is not read either, so its answers cannot pile up here. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable() && unanswered < MOST_UNANSWERED);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ChannelFailures.logAndClose(context, cause);
    }
}
