package tipfleet.serving.http;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import tipfleet.serving.usage.Client;

/** The hosts whose {@code X-Forwarded-For} is believed. Anyone else could take a new share of the fleet with each request. */
public record TrustedProxies(List<IpSubnetFilterRule> subnets) {
    public static final TrustedProxies NONE = new TrustedProxies(List.of());

    /** Each is an IP address, with or without the length of a prefix. A mistake throws {@link IllegalArgumentException}. */
    public static TrustedProxies parse(List<String> texts) {
        return new TrustedProxies(texts.stream().map(TrustedProxies::subnet).toList());
    }

    private static IpSubnetFilterRule subnet(String text) {
        String[] parts = text.split("/", 2);
        try {
            InetAddress address = InetAddress.ofLiteral(parts[0]);
            int bits = parts.length == 2 ? Integer.parseInt(parts[1]) : Byte.SIZE * address.getAddress().length;
            return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("a trusted proxy must be like 10.0.0.5 or 10.0.0.0/24, not " + text, e);
        }
    }

    boolean has(InetAddress peer) {
        return subnets.stream().anyMatch(subnet -> subnet.matches(new InetSocketAddress(peer, 0)));
    }

    /**
     * The client that a trusted proxy names. Each proxy adds whom it heard from to the end of the header, so this is the last element that is not
     * itself a trusted proxy. Whatever stands before that is the client's own word.
     */
    Client clientIn(String forwardedFor) {
        for (int end = forwardedFor.length(); ; ) {
            int comma = forwardedFor.lastIndexOf(',', end - 1);
            Client named = Client.named(forwardedFor.substring(comma + 1, end).strip());
            if (comma < 0 || !named.isAddress() || !has(named.share())) {
                return named;
            }
            end = comma;
        }
    }
}
