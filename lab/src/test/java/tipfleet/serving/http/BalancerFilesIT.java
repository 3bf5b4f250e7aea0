package tipfleet.serving.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tipfleet.lab.fleet.Child;
import tipfleet.lab.fleet.FreePorts;
import tipfleet.lab.fleet.Haproxy;
import tipfleet.lab.fleet.Nginx;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.os.ReadMeter;
import tipfleet.serving.api.Sample;

/** The shipped HAProxy and nginx files, in front of a real query port whose JSON-RPC call takes three seconds. */
@Tag("tools")
class BalancerFilesIT {
    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"haproxy", "nginx"})
    void longCallIsAskedOnceAndAnswered(String balancer) throws Exception {
        try (TestServer replica = new TestServer()) {
            AtomicInteger asked = new AtomicInteger();
            replica.snapshot.duringRead = () -> {
                ReadMeter.charge(16 << 20);
                asked.incrementAndGet();
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3));
            };
            int port = FreePorts.findRange(1);
            Endpoint behind = new Endpoint("127.0.0.1", replica.server.port());
            try (Child _ = balancer.equals("nginx")
                    ? Nginx.start(List.of(behind), port, folder)
                    : Haproxy.start(List.of(behind), port, folder)) {
                await().ignoreExceptions().until(() -> send(port, Wire.request("GET", "/v1/tip")) == 200);
                String call =
                        "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"eth_getBalance\",\"params\":[\"%s\",\"latest\"]}"
                                .formatted(Sample.BOB);

                assertThat(send(port, Wire.post("/rpc", call))).isEqualTo(200);
                assertThat(asked).hasValue(1);
            }
        }
    }

    private static int send(int port, String request) throws IOException {
        try (Wire wire = new Wire(port)) {
            return wire.send(request).read().status();
        }
    }
}
