package tipfleet.runtime.authority;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import tipfleet.runtime.net.CredentialFiles;
import tipfleet.runtime.os.DurableFiles;

/** One signing key of a cluster. Its certificates have every extension that strict verifiers ask for. */
final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final KeyPurposeId[] PURPOSES = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};

    private final PrivateKey key;
    private final X509Certificate certificate;

    private CertificateAuthority(PrivateKey key, X509Certificate certificate) {
        this.key = key;
        this.certificate = certificate;
    }

    /** The authority that is kept in this file. The first call creates it. */
    static CertificateAuthority in(Path file, String name) throws IOException, GeneralSecurityException {
        if (Files.notExists(file)) {
            KeyPair keys = newKeys();
            X500Principal self = new X500Principal("CN=" + name);
            X509v3CertificateBuilder draft = draft(self, keys.getPublic(), self, keys.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            saveKey(file, keys.getPrivate(), sign(draft, keys.getPrivate()));
        }
        KeyStore.PrivateKeyEntry entry = CredentialFiles.readKey(file);
        return new CertificateAuthority(entry.getPrivateKey(), (X509Certificate) entry.getCertificate());
    }

    /** Writes a new key and its certificate to the file. */
    void issue(CredentialHolder holder, Path file) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        X500Principal subject = new X500Principal("CN=" + holder.name() + ",OU=" + holder.role());
        X509v3CertificateBuilder draft = draft(
                        certificate.getSubjectX500Principal(), certificate.getPublicKey(), subject, keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(PURPOSES));
        String host = holder.host();
        if (host != null) {
            boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
            GeneralName name = new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
            draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name));
        }
        saveKey(file, keys.getPrivate(), sign(draft, key), certificate);
    }

    boolean issued(X509Certificate other) {
        return other.getIssuerX500Principal().equals(certificate.getSubjectX500Principal());
    }

    /** A bearer token that only this authority's key gives, so that tokens rotate with it and none needs storing. */
    String token(String seed) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key.getEncoded(), "HmacSHA256"));
        return HexFormat.of().formatHex(mac.doFinal(seed.getBytes(UTF_8)));
    }

    String pem() throws IOException {
        StringWriter pem = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(pem)) {
            writer.writeObject(certificate);
        }
        return pem.toString().strip();
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Principal issuer, PublicKey issuerKey, X500Principal subject, PublicKey subjectKey)
            throws IOException, GeneralSecurityException {
        Instant start = Instant.now().minus(Duration.ofDays(1));
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(start),
                        Date.from(start.plus(VALIDITY)),
                        subject,
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, identifiers.createAuthorityKeyIdentifier(issuerKey));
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
        char[] password = CredentialFiles.KEY_PASSWORD.toCharArray();
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry(CredentialFiles.KEY_ALIAS, key, password, chain);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        store.store(bytes, password);
        DurableFiles.writePrivate(file, bytes.toByteArray());
    }
}
