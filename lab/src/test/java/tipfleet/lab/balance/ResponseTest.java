package tipfleet.lab.balance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseTest {
    @Test
    void responseThatArrivesByteByByteIsTakenOnlyWhenWhole() throws ProtocolException {
        String body = "\r\nConnection: close\r\n\r\n";
        String text =
                "HTTP/1.1 404 Not Found\r\nledger-epoch:  7\r\nCONTENT-LENGTH:" + body.length() + "\r\n\r\n" + body;
        ByteBuf in = Unpooled.buffer();

        for (byte next : text.getBytes(US_ASCII)) {
            assertThat(Response.read(in)).isNull();
            in.writeByte(next);
        }

        Response response = Response.read(in);
        assertThat(in.isReadable()).isFalse();
        assertThat(response.status()).isEqualTo(404);
        assertThat(response.header("Ledger-Epoch")).isEqualTo("7");
        assertThat(response.header("Ledger")).isNull();
        assertThat(response.keepsAlive()).isTrue();
        assertThat(response.body().toString(US_ASCII)).isEqualTo(body);
    }

    @Test
    void notModifiedEndsWithItsHead() throws ProtocolException {
        ByteBuf in = Unpooled.copiedBuffer("HTTP/1.1 304 Not Modified\r\n\r\n", US_ASCII);

        assertThat(Response.read(in).status()).isEqualTo(304);
        assertThat(in.isReadable()).isFalse();
    }

    @Test
    void connectionHeaderIsFoundInAnyCase() throws ProtocolException {
        String text = "HTTP/1.1 204 No Content\r\nA: Connection: b\r\nconnection: close\r\nC: d\r\n\r\n";
        Response response = Response.read(Unpooled.copiedBuffer(text, US_ASCII));

        assertThat(response.keepsAlive()).isFalse();
    }

    @Test
    void mangledResponseIsAnErrorOrIncompleteOrEndsWhereItsLengthSays() {
        byte[] whole =
                "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 12\r\n\r\n0123456789abcdef".getBytes(US_ASCII);
        byte[] noise = "\r\n: -09x\0".getBytes(US_ASCII);
        var random = new SplittableRandom(1);
        var outcomes = new HashSet<String>();
        for (int i = 0; i < 50_000; i++) {
            ByteBuf in = Unpooled.copiedBuffer(whole);
            for (int edits = random.nextInt(1, 5); edits > 0; edits--) {
                in.setByte(random.nextInt(whole.length), noise[random.nextInt(noise.length)]);
            }
            try {
                Response response = Response.read(in);
                if (response == null) {
                    assertThat(in.readerIndex()).isZero();
                } else {
                    int head = in.toString(0, whole.length, US_ASCII).indexOf("\r\n\r\n") + 4;
                    assertThat(in.readerIndex()).isEqualTo(head + Integer.parseInt(response.header("Content-Length")));
                }
                outcomes.add(response == null ? "incomplete" : "whole");
            } catch (ProtocolException e) {
                outcomes.add("error");
            }
        }
        assertThat(outcomes).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SSH-2.0-OpenSSH_9.2",
                "HTTP/1.1 2",
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked",
                "HTTP/1.1 200 OK\r\nContent-Length: -1",
                "HTTP/1.1 200 OK\r\nContent-Length: 99999999"
            })
    void responseOfUnknownOrExcessiveLengthIsAnError(String head) {
        ByteBuf in = Unpooled.copiedBuffer(head + "\r\n\r\n", US_ASCII);

        assertThatThrownBy(() -> Response.read(in)).isInstanceOf(ProtocolException.class);
    }
}
