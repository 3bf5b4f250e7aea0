package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tipfleet.serving.usage.Client;

class TrustedProxiesTest {
    private final TrustedProxies proxies = TrustedProxies.parse(List.of("192.0.2.0/24", "2001:db8:1::/48"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            203.0.113.9                                  | 203.0.113.9
            203.0.113.9,192.0.2.80                       | 203.0.113.9
            203.0.113.9:40001                            | 203.0.113.9
            [2001:DB8:0::7]:40001, [2001:db8:1::1]:443   | 2001:db8::7
            2001:db8::7:80                               | 2001:db8::7:80
            forged, 203.0.113.9, 192.0.2.1:80, 192.0.2.2 | 203.0.113.9
            forged, 192.0.2.1, 203.0.113.9               | 203.0.113.9
            192.0.2.1, 192.0.2.2                         | 192.0.2.1
            forged, alice:1                              | alice:1
            localhost                                    | localhost
            999.1.1.1:80                                 | 999.1.1.1:80
            ,192.0.2.1                                   | ''
            ''                                           | ''
            """)
    void clientIsTheLastElementThatIsNoTrustedProxyWithoutItsPort(String header, String name) {
        Client client = proxies.clientIn(header);

        assertThat(client.name()).isEqualTo(name);
        assertThat(client).isEqualTo(Client.named(name));
    }
}
