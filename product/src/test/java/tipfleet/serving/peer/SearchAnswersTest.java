package tipfleet.serving.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tipfleet.protocol.ledger.Bytes;
import tipfleet.runtime.net.Transport;
import tipfleet.runtime.os.ColdReadException;
import tipfleet.runtime.os.PageCache;
import tipfleet.serving.admission.Workers;
import tipfleet.serving.answer.DiskSearches;
import tipfleet.storage.index.Index;
import tipfleet.storage.index.Indexes;
import tipfleet.storage.index.PairIndex;
import tipfleet.storage.needs.SearchFrames;
import tipfleet.storage.run.RunKey;
import tipfleet.storage.run.ScanRange;
import tipfleet.storage.run.Search;
import tipfleet.storage.search.Findings;

class SearchAnswersTest {
    private static final int ON_DISK = 1;
    private static final int IN_MEMORY = 2;
    private static final ScanRange RANGE = ScanRange.up(3, 9, 20);

    private final Semaphore disk = new Semaphore(0);
    private final Semaphore searchedInMemory = new Semaphore(0);
    private final EventLoopGroup loop = Transport.eventLoops("searched", 1);
    private final Socket peer = new Socket();

    @AfterEach
    void stop() throws IOException {
        disk.release();
        peer.close();
        Transport.stop(loop);
    }

    @Test
    void aSearchThatWaitsForTheDiskHoldsUpNoOther() throws IOException {
        connect(PeerFrames.NUMBERED);
        send(PeerFrames.NUMBERED, Indexes.HISTORY, ON_DISK);
        send(PeerFrames.NUMBERED, Indexes.HISTORY, IN_MEMORY);

        for (int point : List.of(IN_MEMORY, ON_DISK)) {
            ByteBuf frame = receive();
            assertThat(frame.readInt()).isEqualTo(point);
            assertThat(SearchFrames.readFindings(frame).nextHeight()).isEqualTo(point);
            disk.release();
        }
    }

    @Test
    void forRelease080ASearchThatWaitsForTheDiskLetsTheLoopGoOnAndKeepsItsPlace() throws IOException {
        connect(PeerFrames.ORDERED);
        send(PeerFrames.ORDERED, Indexes.HISTORY, ON_DISK);
        send(PeerFrames.ORDERED, Indexes.HISTORY, IN_MEMORY);
        searchedInMemory.acquireUninterruptibly();
        disk.release();

        for (int point : List.of(ON_DISK, IN_MEMORY)) {
            assertThat(SearchFrames.readFindings(receive()).nextHeight()).isEqualTo(point);
        }
    }

    @Test
    void aPeerThatLacksTheIndexHasSearchedNothing() throws IOException {
        connect(PeerFrames.ORDERED);
        send(PeerFrames.ORDERED, PairIndex.PAIRS, IN_MEMORY);

        assertThat(SearchFrames.readFindings(receive())).isEqualTo(new Findings(List.of(), RANGE.start()));
    }

    private void connect(PeerFrames frames) throws IOException {
        var searches = new DiskSearches(
                this::find, Workers.threads(1, Thread.ofPlatform().daemon().factory()));
        Channel listener = Transport.bind(
                loop,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                link -> SearchAnswers.serve(link, frames, searches));
        peer.connect(listener.localAddress());
        peer.setSoTimeout(60_000);
    }

    /** The search's number is its point. */
    private void send(PeerFrames frames, Index kind, int point) throws IOException {
        ByteBuf frame = frames == PeerFrames.NUMBERED ? Unpooled.buffer().writeInt(point) : Unpooled.buffer();
        SearchFrames.write(frame, new Search(kind, new RunKey(point, Bytes.wrap(new byte[kind.keyBytes()])), RANGE));
        var out = new DataOutputStream(peer.getOutputStream());
        out.writeInt(frame.readableBytes());
        frame.readBytes(out, frame.readableBytes());
    }

    private ByteBuf receive() throws IOException {
        var in = new DataInputStream(peer.getInputStream());
        return Unpooled.wrappedBuffer(in.readNBytes(in.readInt()));
    }

    private Findings find(Search search) {
        if (search.key().point() == IN_MEMORY) {
            searchedInMemory.release();
        } else if (PageCache.isOnlySource()) {
            throw new ColdReadException();
        } else {
            disk.acquireUninterruptibly();
        }
        return new Findings(List.of(), search.key().point());
    }
}
