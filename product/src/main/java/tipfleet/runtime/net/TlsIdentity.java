package tipfleet.runtime.net;

import static java.util.stream.Collectors.toUnmodifiableSet;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * A holder's certificate, and whom it trusts, as its folder had them at one moment.
 *
 * @param expiry when the certificate or its authority's ends, whichever is sooner
 */
record TlsIdentity(
        SSLContext context,
        Principal self,
        Instant expiry,
        List<X509Certificate> authorities,
        Set<BigInteger> revoked) {

    static TlsIdentity read(Path folder) throws IOException, GeneralSecurityException {
        KeyStore.PrivateKeyEntry key = CredentialFiles.readKey(folder.resolve(CredentialFiles.HOST_KEY));
        List<X509Certificate> authorities;
        try (InputStream in = Files.newInputStream(folder.resolve(CredentialFiles.AUTHORITIES))) {
            authorities = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        }
        TlsIdentity identity = new TlsIdentity(
                context(key, authorities),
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

    private static SSLContext context(KeyStore.PrivateKeyEntry key, List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        char[] password = CredentialFiles.KEY_PASSWORD.toCharArray();
        KeyStore own = emptyStore();
        own.setKeyEntry(CredentialFiles.KEY_ALIAS, key.getPrivateKey(), password, key.getCertificateChain());
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(own, password);

        KeyStore trusted = emptyStore();
        for (Certificate authority : authorities) {
            trusted.setCertificateEntry("authority-" + trusted.size(), authority);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);

        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    /** JKS, because PKCS12 would stretch the password for each key, and this store never leaves memory. */
    private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
