package rove.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Trusts the authority in SSL_CERT_FILE, and no other. */
record Trust(SSLContext context, X509TrustManager manager) {
  static Trust fromEnvironment() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null);
    String authority = System.getenv("SSL_CERT_FILE");
    if (authority != null) {
      try (InputStream pem = Files.newInputStream(Path.of(authority))) {
        store.setCertificateEntry("test", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      }
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return new Trust(context, (X509TrustManager) factory.getTrustManagers()[0]);
  }
}
