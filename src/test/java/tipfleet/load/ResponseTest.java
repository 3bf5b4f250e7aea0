package tipfleet.load;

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
    private final Response response = new Response();

    @Test
    void responseThatArrivesByteByByteIsTakenOnlyWhenWhole() throws ProtocolException {
        String body = "\r\nConnection: close\r\n\r\n";
        String text =
                "HTTP/1.1 404 Not Found\r\nledger-epoch:  7\r\nCONTENT-LENGTH:" + body.length() + "\r\n\r\n" + body;
        ByteBuf in = Unpooled.buffer();

        for (byte next : text.getBytes(US_ASCII)) {
            assertThat(response.readFrom(in)).isFalse();
            in.writeByte(next);
        }

        assertThat(response.readFrom(in)).isTrue();
        assertThat(in.isReadable()).isFalse();
        assertThat(response.status()).isEqualTo(404);
        assertThat(response.header("Ledger-Epoch")).isEqualTo("7");
        assertThat(response.header("Ledger")).isNull();
        assertThat(response.keepsAlive()).isTrue();
        assertThat(new String(response.body(), 0, response.length(), US_ASCII)).isEqualTo(body);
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

        assertThatThrownBy(() -> response.readFrom(in)).isInstanceOf(ProtocolException.class);
    }
}
