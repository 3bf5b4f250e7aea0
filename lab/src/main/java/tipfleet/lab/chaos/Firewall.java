package tipfleet.lab.chaos;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import tipfleet.lab.fleet.LocalNode;
import tipfleet.lab.record.FaultKind;

/** Partitions nodes by their loopback addresses. Clients send from 127.0.0.1, which no rule names. */
final class Firewall {
    private final Sandbox sandbox;
    private final List<LocalNode> everyone;
    private final AtomicInteger tables = new AtomicInteger();

    Firewall(Sandbox sandbox, List<LocalNode> everyone) {
        this.sandbox = sandbox;
        this.everyone = everyone;
    }

    /** Drops packets on arrival, so that their senders get no error and must find out by silence. */
    Undo separate(List<LocalNode> side, FaultKind kind) throws IOException, InterruptedException {
        List<LocalNode> others =
                everyone.stream().filter(node -> !side.contains(node)).toList();
        String table = "cut" + tables.incrementAndGet();
        String rules =
                (kind == FaultKind.DEAF ? "" : drop(side, others)) + (kind == FaultKind.MUTE ? "" : drop(others, side));
        sandbox.script(
                "table ip %s {\n chain input {\n type filter hook input priority 0;\n%s }\n}\n".formatted(table, rules),
                "nft",
                "-f",
                "-");
        return () -> sandbox.change("nft", "delete", "table", "ip", table);
    }

    private static String drop(List<LocalNode> from, List<LocalNode> to) {
        return from.isEmpty() || to.isEmpty() ? "" : " ip saddr %s ip daddr %s drop\n".formatted(set(from), set(to));
    }

    private static String set(List<LocalNode> nodes) {
        return nodes.stream().map(node -> node.endpoint().host()).collect(Collectors.joining(", ", "{ ", " }"));
    }
}
