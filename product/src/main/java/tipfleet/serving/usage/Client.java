package tipfleet.serving.usage;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Whose a request is.
 *
 * @param share the address that its shares of the fleet are kept by. For a name that is no address, it is a hash in that form
 * @param name its address, or what a trusted proxy calls it
 */
public record Client(InetAddress share, String name, boolean isAddress) {
    /** As Azure writes them: {@code 192.0.2.1:5000} and {@code [2001:db8::1]:5000}. */
    private static final Pattern WITH_PORT = Pattern.compile("([0-9.]+|\\[[^]]+]):[0-9]{1,5}");

    /** Making a digest costs more than using it. A faster hash would let a client choose a name that has another's share. */
    private static final ThreadLocal<MessageDigest> MD5 = ThreadLocal.withInitial(() -> {
        try {
            return MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    });

    public static Client at(InetAddress address) {
        return new Client(address, NetUtil.toAddressString(address), true);
    }

    /** The text is an address, with or without a port, or else any name. It is never looked up. */
    public static Client named(String text) {
        InetAddress address = addressIn(text);
        return address != null ? at(address) : new Client(hashOf(text), text, false);
    }

    private static @Nullable InetAddress addressIn(String text) {
        Matcher ported = text.indexOf(':') < 0 ? null : WITH_PORT.matcher(text);
        return NetUtil.createInetAddressFromIpAddressString(
                ported != null && ported.matches() ? ported.group(1) : text);
    }

    private static InetAddress hashOf(String name) {
        try {
            return InetAddress.getByAddress(MD5.get().digest(name.getBytes(StandardCharsets.ISO_8859_1)));
        } catch (UnknownHostException e) {
            throw new IllegalStateException(e);
        }
    }
}
