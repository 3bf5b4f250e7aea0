package tipfleet.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class ForwardResolverTest {
    @Test
    void namesAreResolvedButNoAddressIsLookedUp() throws UnknownHostException {
        InetAddress known = InetAddress.getByName("localhost");
        InetSocketAddress client = new InetSocketAddress(InetAddress.getByAddress(known.getAddress()), 1);

        assertThat(known.isLoopbackAddress()).isTrue();
        // The call that the JDK's HTTPS server makes for each connection.
        assertThat(client.getHostName()).isEqualTo(known.getHostAddress());
    }
}
