package tipfleet.runtime.net;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Whom a certificate of the cluster's authority names. The role is its subject's organizational unit. */
record Principal(X509Certificate certificate) {
    private static final Pattern UNIT = Pattern.compile("(?:^|,)OU=([a-z]+)");

    CredentialRole role() {
        Matcher unit = UNIT.matcher(certificate.getSubjectX500Principal().getName());
        return unit.find() ? CredentialRole.parse(unit.group(1)) : CredentialRole.ANY;
    }

    /** A group's certificate, such as the one that all replicas share, names no host. */
    boolean isGroup() {
        return hosts().isEmpty();
    }

    /** The JDK's own check refuses every name with an underscore. The authority issues no wildcards. */
    boolean names(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return hosts().stream()
                .anyMatch(named -> address == null
                        ? named.equalsIgnoreCase(host)
                        : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(named)));
    }

    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }

    List<String> hosts() {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream().map(name -> String.valueOf(name.get(1))).toList();
        } catch (CertificateParsingException e) {
            throw new IllegalStateException("a certificate that was verified cannot be read", e);
        }
    }
}
