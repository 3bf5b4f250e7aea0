package tipfleet.runtime.net;

import static io.netty.handler.ssl.OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;

/**
 * A holder's certificate, and whom it trusts, as its folder had them at one moment.
 *
 * @param expiry when the certificate or its authority's ends, whichever is sooner
 */
record TlsIdentity(
        Contexts contexts, Principal self, Instant expiry, List<X509Certificate> authorities, Set<BigInteger> revoked) {

    /** BoringSSL's, which cost a cold process a fraction of the JDK's: see journal/roles-and-rotation.md. */
    record Contexts(SslContext client, SslContext serverForNodes, SslContext serverForAll) {}

    static TlsIdentity read(Path folder) throws IOException, GeneralSecurityException {
        KeyStore.PrivateKeyEntry key = CredentialFiles.readKey(folder.resolve(CredentialFiles.HOST_KEY));
        List<X509Certificate> authorities;
        try (InputStream in = Files.newInputStream(folder.resolve(CredentialFiles.AUTHORITIES))) {
            authorities = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        }
        TlsIdentity identity = new TlsIdentity(
                contexts(key, authorities),
                new Principal((X509Certificate) key.getCertificate()),
                Collections.min(Arrays.stream(key.getCertificateChain())
                        .map(link -> ((X509Certificate) link).getNotAfter().toInstant())
                        .toList()),
                authorities,
                CredentialFiles.lines(folder.resolve(CredentialFiles.REVOKED)).stream()
                        .map(serial -> new BigInteger(serial, 16))
                        .collect(toUnmodifiableSet()));
        if (!identity.trustsIssuerOf(identity.self())) {
            throw new GeneralSecurityException("no authority in ca.pem issued host.p12");
        }
        return identity;
    }

    TlsIdentity alsoRevoking(Set<BigInteger> serials) {
        Set<BigInteger> all = Stream.concat(revoked.stream(), serials.stream()).collect(toUnmodifiableSet());
        return new TlsIdentity(contexts, self, expiry, authorities, all);
    }

    boolean isRevoked(Principal peer) {
        return revoked.contains(peer.certificate().getSerialNumber());
    }

    /** For a certificate whose signature has been checked before. Each of a cluster's authorities has its own name. */
    boolean trustsIssuerOf(Principal peer) {
        return authorities.stream()
                .anyMatch(authority -> authority
                        .getSubjectX500Principal()
                        .equals(peer.certificate().getIssuerX500Principal()));
    }

    private static Contexts contexts(KeyStore.PrivateKeyEntry key, List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        TrustManager trust = new RememberingTrust(authorities);
        X509Certificate own = (X509Certificate) key.getCertificate();
        // Compressing a certificate of 500 bytes saves nothing, and takes time in each handshake.
        var uncompressed = OpenSslCertificateCompressionConfig.newBuilder().build();
        SslContextBuilder server = SslContextBuilder.forServer(key.getPrivateKey(), own)
                .option(CERTIFICATE_COMPRESSION_ALGORITHMS, uncompressed)
                .sslProvider(SslProvider.OPENSSL)
                .trustManager(trust);
        return new Contexts(
                SslContextBuilder.forClient()
                        .option(CERTIFICATE_COMPRESSION_ALGORITHMS, uncompressed)
                        .sslProvider(SslProvider.OPENSSL)
                        .keyManager(key.getPrivateKey(), own)
                        .trustManager(trust)
                        // TlsChannels checks the name, or accepts a group's certificate.
                        .endpointIdentificationAlgorithm(null)
                        .protocols("TLSv1.3")
                        .build(),
                server.clientAuth(ClientAuth.REQUIRE).protocols("TLSv1.3").build(),
                server.clientAuth(ClientAuth.OPTIONAL)
                        .protocols("TLSv1.2", "TLSv1.3")
                        .build());
    }
}
