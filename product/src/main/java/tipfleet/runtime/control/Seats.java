package tipfleet.runtime.control;

import static java.util.stream.Collectors.joining;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import tipfleet.protocol.chain.Endpoint;
import tipfleet.runtime.net.Hosts;
import tipfleet.runtime.net.Ports;

/** The coordinator's nodes by name, each with the host and port of its URL, as the settings give them. */
public record Seats(Map<String, Endpoint> endpoints) {
    public Seats {
        endpoints = Collections.unmodifiableSortedMap(new TreeMap<>(endpoints));
        if (endpoints.size() != 1 && endpoints.size() != 3 && endpoints.size() != 5) {
            throw new IllegalArgumentException("a cluster has 1, 3 or 5 coordinators, not " + endpoints.size());
        }
        endpoints.values().forEach(Seats::requireNodeAddress);
        if (endpoints.values().stream().distinct().count() < endpoints.size()) {
            throw new IllegalArgumentException("two coordinators have the same address");
        }
    }

    /** Parses {@code ID=HOST:PORT,...}, which is also what {@link #toString} gives. */
    public static Seats parse(String text) {
        SortedMap<String, Endpoint> endpoints = new TreeMap<>();
        for (String seat : text.split(",", -1)) {
            String[] parts = seat.split("=", 2);
            if (parts.length < 2 || parts[0].isBlank()) {
                throw new IllegalArgumentException("expected ID=HOST:PORT for each coordinator, with commas between");
            }
            if (endpoints.put(parts[0].strip(), Endpoint.parse(parts[1])) != null) {
                throw new IllegalArgumentException(parts[0].strip() + " is listed twice");
            }
        }
        return new Seats(endpoints);
    }

    public static Endpoint requireNodeAddress(Endpoint node) {
        if (!Hosts.isValid(node.host())) {
            throw new IllegalArgumentException(node.host() + " is no host name or address");
        }
        if (node.port() < 1 || node.port() > 65_536 - Ports.PER_NODE) {
            throw new IllegalArgumentException("a node's port is from 1 to " + (65_536 - Ports.PER_NODE));
        }
        return node;
    }

    @Override
    public String toString() {
        return endpoints.entrySet().stream().map(Object::toString).collect(joining(","));
    }
}
