package tipfleet.lab.chaos;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tipfleet.lab.fleet.LocalNode;

/**
 * Delays the packets between some nodes and the rest. They are routed into a TUN device, held, and written back to be
 * delivered. Unlike netem this works on every kernel. It lasts as long as the process. Faults that overlap share the later one's delay.
 */
final class DelayLine {
    private static final Logger LOG = LoggerFactory.getLogger(DelayLine.class);
    private static final String DEVICE = "delay0";
    private static final int LOCAL_PRIORITY = 1000;
    private static final int MAX_PACKET_BYTES = 65_535;
    private static final long MAX_HELD_BYTES = 256 << 20;

    // From linux/if_tun.h: struct ifreq is a name, then flags; TUN, with no header before each packet.
    private static final long TUNSETIFF = 0x400454CAL;
    private static final int IFREQ_BYTES = 40;
    private static final int FLAGS_OFFSET = 16;
    private static final short IFF_TUN_NO_PI = 0x1001;

    private final Sandbox sandbox;
    private final List<LocalNode> everyone;
    private final DeviceFile device = new DeviceFile(Path.of("/dev/net/tun"), DeviceFile.READ_WRITE);
    private final ScheduledExecutorService releaser = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicInteger faults = new AtomicInteger();
    private volatile Duration delay = Duration.ZERO;

    DelayLine(Sandbox sandbox, List<LocalNode> everyone) throws IOException, InterruptedException {
        this.sandbox = sandbox;
        this.everyone = everyone;
        MemorySegment request = Arena.ofAuto().allocate(IFREQ_BYTES, Long.BYTES);
        request.setString(0, DEVICE);
        request.set(ValueLayout.JAVA_SHORT, FLAGS_OFFSET, IFF_TUN_NO_PI);
        device.control(TUNSETIFF, request);
        // Let loopback addresses leave by the device, and come back from it.
        sandbox.setNetworkOption("ipv4/conf/all/route_localnet", 1);
        sandbox.setNetworkOption("ipv4/conf/all/accept_local", 1);
        sandbox.setNetworkOption("ipv4/conf/all/rp_filter", 0);
        sandbox.setNetworkOption("ipv4/conf/" + DEVICE + "/rp_filter", 0);
        // The rule that delivers locally comes first by default; move it behind ours.
        ip("""
                link set %s mtu %d up
                route add default dev %1$s table 7
                rule add pref %d lookup local
                rule del pref 0
                """.formatted(DEVICE, MAX_PACKET_BYTES, LOCAL_PRIORITY));
        Thread.ofPlatform().name("delay-line").daemon().start(this::hold);
    }

    /** Delays each direction by this much. */
    Undo delay(List<LocalNode> side, Duration by) throws IOException, InterruptedException {
        delay = by;
        // Two faults may need the same rule, which the kernel takes twice only at different priorities.
        int priority = 1 + faults.getAndIncrement() % (LOCAL_PRIORITY - 1);
        ip(rules("add", priority, side));
        return () -> ip(rules("del", priority, side));
    }

    private String rules(String verb, int priority, List<LocalNode> side) {
        StringBuilder rules = new StringBuilder();
        for (LocalNode from : everyone) {
            for (LocalNode to : everyone) {
                if (side.contains(from) != side.contains(to)) {
                    rules.append("rule %s pref %d iif lo from %s to %s lookup 7\n"
                            .formatted(
                                    verb,
                                    priority,
                                    from.endpoint().host(),
                                    to.endpoint().host()));
                }
            }
        }
        return rules.toString();
    }

    private void ip(String script) throws IOException, InterruptedException {
        sandbox.script(script, "ip", "-batch", "-");
    }

    private void hold() {
        MemorySegment buffer = Arena.ofAuto().allocate(MAX_PACKET_BYTES);
        try {
            while (true) {
                byte[] packet = device.read(buffer).toArray(ValueLayout.JAVA_BYTE);
                // Like any router, drop what does not fit.
                if (heldBytes.get() < MAX_HELD_BYTES) {
                    heldBytes.addAndGet(packet.length);
                    releaser.schedule(() -> release(packet), delay.toNanos(), TimeUnit.NANOSECONDS);
                }
            }
        } catch (IOException e) {
            LOG.error("delayed packets are lost from now on", e);
        }
    }

    private void release(byte[] packet) {
        heldBytes.addAndGet(-packet.length);
        try (Arena arena = Arena.ofConfined()) {
            device.write(arena.allocateFrom(ValueLayout.JAVA_BYTE, packet));
        } catch (IOException e) {
            LOG.warn("a delayed packet was lost", e);
        }
    }
}
