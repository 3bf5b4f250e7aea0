package tipfleet.runtime.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.NetUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import tipfleet.runtime.os.DurableFiles;

/** A cluster's own certificate authority, and the files in a credentials folder that hold its certificates. */
public final class Certificates {
    private static final String AUTHORITY_KEY_FILE = "authority.p12";
    private static final String AUTHORITY_FILE = "ca.pem";
    private static final String HOST_KEY_FILE = "host.p12";
    private static final String ALIAS = "key";
    private static final Duration VALIDITY = Duration.ofDays(3650);
    // File permissions protect the keys, as they do the secret beside them; the format merely insists on a password.
    private static final char[] PASSWORD = "tipfleet".toCharArray();
    private static final KeyStore.PasswordProtection PROTECTION = new KeyStore.PasswordProtection(PASSWORD);

    private final PrivateKey key;
    private final X509Certificate certificate;

    private Certificates(PrivateKey key, X509Certificate certificate) {
        this.key = key;
        this.certificate = certificate;
    }

    /** The authority that is kept in this folder. The first call creates it. */
    public static Certificates authority(Path directory, String cluster) throws IOException, GeneralSecurityException {
        Path file = directory.resolve(AUTHORITY_KEY_FILE);
        if (!Files.exists(file)) {
            KeyPair keys = newKeys();
            X500Principal name = new X500Principal("CN=tipfleet " + cluster);
            X509v3CertificateBuilder draft =
                    draft(name, name, keys).addExtension(Extension.basicConstraints, true, new BasicConstraints(0));
            saveKey(file, keys.getPrivate(), sign(draft, keys.getPrivate()));
        }
        var entry = (KeyStore.PrivateKeyEntry)
                KeyStore.getInstance(file.toFile(), PASSWORD).getEntry(ALIAS, PROTECTION);
        return new Certificates(entry.getPrivateKey(), (X509Certificate) entry.getCertificate());
    }

    /** Writes a new key and certificate for {@code host}, a name or an IP address, and the authority's certificate. */
    public void issue(String host, Path directory) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        GeneralNames names =
                new GeneralNames(new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host));
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubjectX500Principal(), new X500Principal("CN=" + host), keys)
                .addExtension(Extension.subjectAlternativeName, false, names);
        saveKey(directory.resolve(HOST_KEY_FILE), keys.getPrivate(), sign(draft, key), certificate);

        StringWriter pem = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(pem)) {
            writer.writeObject(certificate);
        }
        DurableFiles.write(directory.resolve(AUTHORITY_FILE), pem.toString().getBytes(US_ASCII));
    }

    /** TLS that presents this host's certificate and trusts only the cluster's authority; null with no host key. */
    static @Nullable SSLContext load(Path directory) throws IOException, GeneralSecurityException {
        Path hostKey = directory.resolve(HOST_KEY_FILE);
        if (!Files.exists(hostKey)) {
            return null;
        }
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(KeyStore.getInstance(hostKey.toFile(), PASSWORD), PASSWORD);

        KeyStore trusted = emptyKeyStore();
        try (InputStream in = Files.newInputStream(directory.resolve(AUTHORITY_FILE))) {
            trusted.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);

        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Principal issuer, X500Principal subject, KeyPair keys) {
        Instant start = Instant.now().minus(Duration.ofDays(1));
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, new SecureRandom()),
                Date.from(start),
                Date.from(start.plus(VALIDITY)),
                subject,
                keys.getPublic());
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static void saveKey(Path file, PrivateKey key, Certificate... chain)
            throws IOException, GeneralSecurityException {
        KeyStore store = emptyKeyStore();
        store.setKeyEntry(ALIAS, key, PASSWORD, chain);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        store.store(bytes, PASSWORD);
        DurableFiles.writePrivate(file, bytes.toByteArray());
    }

    private static KeyStore emptyKeyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        return store;
    }
}
