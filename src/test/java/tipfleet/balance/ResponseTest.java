package tipfleet.balance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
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
            assertThat(Response.read(in, false)).isNull();
            in.writeByte(next);
        }

        Response response = Response.read(in, false);
        assertThat(in.isReadable()).isFalse();
        assertThat(response.status()).isEqualTo(404);
        assertThat(response.header("Ledger-Epoch")).isEqualTo("7");
        assertThat(response.header("Ledger")).isNull();
        assertThat(response.keepsAlive()).isTrue();
        assertThat(response.body().toString(US_ASCII)).isEqualTo(body);
    }

    @Test
    void answerToHeadAndNotModifiedEndWithTheirHeads() throws ProtocolException {
        ByteBuf in = Unpooled.copiedBuffer(
                "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nHTTP/1.1 304 Not Modified\r\n\r\n", US_ASCII);

        assertThat(Response.read(in, true).header("Content-Length")).isEqualTo("9");
        assertThat(Response.read(in, false).status()).isEqualTo(304);
        assertThat(in.isReadable()).isFalse();
    }

    @Test
    void connectionHeaderIsNotPassedOn() throws ProtocolException {
        String text = "HTTP/1.1 204 No Content\r\nA: Connection: b\r\nconnection: close\r\nC: d\r\n\r\n";
        Response response = Response.read(Unpooled.copiedBuffer(text, US_ASCII), false);

        assertThat(response.keepsAlive()).isFalse();
        assertThat(response.endToEndHeaders()).isEqualTo("A: Connection: b\r\nC: d\r\n");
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

        assertThatThrownBy(() -> Response.read(in, false)).isInstanceOf(ProtocolException.class);
    }
}
