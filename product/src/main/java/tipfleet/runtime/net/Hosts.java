package tipfleet.runtime.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.DatagramChannel;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tipfleet.protocol.chain.Endpoint;

/** Host names as real networks have them. Docker puts underscores in them, for which {@link URI#getHost} gives null. */
public final class Hosts {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}");
    private static final Pattern AUTHORITY =
            Pattern.compile("(?:\\[(?<v6>.*)]|(?<name>[^:]*))(?::(?<port>[0-9]{1,5}))?");

    private Hosts() {}

    /** Whether this is a name, or an IP address without brackets. */
    public static boolean isValid(String host) {
        return NAME.matcher(host).matches() || (NetUtil.isValidIpV6Address(host) && !host.startsWith("["));
    }

    /** The host and port of an HTTP or HTTPS URL. Throws {@link IllegalArgumentException} for any other. */
    public static Endpoint endpoint(URI url) {
        Matcher authority = AUTHORITY.matcher(url.getRawAuthority() == null ? "" : url.getRawAuthority());
        if (authority.matches() && (isSecure(url) || "http".equalsIgnoreCase(url.getScheme()))) {
            String host = authority.group("v6") == null ? authority.group("name") : authority.group("v6");
            String port = authority.group("port");
            if (isValid(host)) {
                return new Endpoint(host, port == null ? (isSecure(url) ? 443 : 80) : Integer.parseInt(port));
            }
        }
        throw new IllegalArgumentException("expected http://HOST:PORT or https://HOST:PORT");
    }

    /** The address of this machine from which it would reach that one. It asks the routing table, and sends nothing. */
    public static String ownAddressToward(Collection<Endpoint> others) {
        IOException failure = new IOException("no other node is known");
        for (Endpoint other : others) {
            try (DatagramChannel probe = DatagramChannel.open()) {
                probe.connect(new InetSocketAddress(InetAddress.getByName(other.host()), other.port()));
                return NetUtil.toAddressString(((InetSocketAddress) probe.getLocalAddress()).getAddress());
            } catch (IOException e) {
                failure = e;
            }
        }
        throw new UncheckedIOException("cannot tell which address reaches the coordinators: " + failure, failure);
    }

    public static boolean isSecure(URI url) {
        return "https".equalsIgnoreCase(url.getScheme());
    }
}
