package tipfleet.storage.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.BitSet;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import tipfleet.protocol.ledger.Hash;

class MessageCodecTest {
    @Provide
    Arbitrary<List<Message>> conversations() {
        Arbitrary<Hash> hashes =
                Arbitraries.longs().tuple4().map(w -> new Hash(w.get1(), w.get2(), w.get3(), w.get4()));
        Arbitrary<Integer> chunks = Arbitraries.integers().greaterOrEqual(0);
        Arbitrary<BitSet> sets =
                Arbitraries.bytes().array(byte[].class).ofMaxSize(40).map(BitSet::valueOf);
        return Arbitraries.<Message>oneOf(
                        Arbitraries.just(new Message.Ping()),
                        Combinators.combine(hashes, hashes).as(Message.Want::new),
                        hashes.map(Message.Unwant::new),
                        Combinators.combine(chunks, chunks)
                                .as((some, all) -> new Message.Subscribe(5, new StallCount(some, all))),
                        Combinators.combine(hashes, chunks, Arbitraries.of(Urgency.class))
                                .as(Message.Request::new),
                        Combinators.combine(hashes, chunks).as(Message.Corrupt::new),
                        Combinators.combine(hashes, sets).as(Message.Have::new),
                        Combinators.combine(hashes, chunks).as(Message.Declined::new))
                .list()
                .ofMaxSize(12);
    }

    @Property(seed = "1", tries = 300)
    void messagesSurviveBeingCutAnywhere(
            @ForAll("conversations") List<Message> sent, @ForAll @IntRange(min = 1, max = 90) int pieceBytes) {
        EmbeddedChannel sender = new EmbeddedChannel(new MessageEncoder());
        sent.forEach(sender::writeOutbound);
        ByteBuf wire = Unpooled.buffer();
        sender.outboundMessages().forEach(frame -> wire.writeBytes((ByteBuf) frame));
        sender.finishAndReleaseAll();

        EmbeddedChannel receiver = new EmbeddedChannel(new MessageDecoder());
        while (wire.isReadable()) {
            receiver.writeInbound(wire.readBytes(Math.min(pieceBytes, wire.readableBytes())));
        }

        assertThat(receiver.inboundMessages()).containsExactlyElementsOf(sent);
    }

    @Property(seed = "2", tries = 3000)
    void anyFrameIsOneMessageOrCorruptAndLeaksNothing(
            @ForAll @IntRange(min = -1, max = 12) int type, @ForAll @Size(max = 90) byte[] body) {
        ByteBuf frame = MessageEncoder.seal(
                Unpooled.buffer()
                        .writeZero(MessageDecoder.HEADER_BYTES)
                        .writeByte(type)
                        .writeBytes(body),
                0);
        EmbeddedChannel receiver = new EmbeddedChannel(new MessageDecoder());

        Throwable failure = catchThrowable(() -> receiver.writeInbound(frame));

        if (failure == null) {
            assertThat(receiver.inboundMessages()).hasSize(1);
        } else {
            assertThat(failure).isInstanceOf(CorruptedFrameException.class);
        }
        if (receiver.readInbound() instanceof Message.Received chunk) {
            chunk.bytes().release();
        }
        assertThat(frame.refCnt()).isZero();
    }

    @Example
    void aHugeLengthIsRefusedBeforeItsBytesArrive() {
        EmbeddedChannel receiver = new EmbeddedChannel(new MessageDecoder());

        ByteBuf header = MessageEncoder.seal(Unpooled.buffer().writeZero(MessageDecoder.HEADER_BYTES + 1), 1 << 30);

        assertThatThrownBy(() -> receiver.writeInbound(header)).isInstanceOf(CorruptedFrameException.class);
    }

    @Example
    void anyFlippedBitOfAFrameIsNoticedWithoutWaitingForMore() {
        EmbeddedChannel sender = new EmbeddedChannel(new MessageEncoder());
        sender.writeOutbound(new Message.Want(new Hash(1, 2, 3, 4), new Hash(5, 6, 7, 8)));
        byte[] sound = ByteBufUtil.getBytes(sender.readOutbound());

        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            EmbeddedChannel receiver = new EmbeddedChannel(new MessageDecoder());
            assertThatThrownBy(() -> receiver.writeInbound(Unpooled.wrappedBuffer(damaged)))
                    .as("bit %d", bit)
                    .isInstanceOf(CorruptedFrameException.class);
        }
    }
}
