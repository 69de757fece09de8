package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts the tokens that may reach outsiders, so that only clients with the same secret can read them. */
final class Sealer {
  /** What sealing adds to a token's bytes: a nonce and a tag. */
  static final int OVERHEAD = 28;

  private static final int NONCE_BYTES = 12;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Map<String, SecretKeySpec> keys = new ConcurrentHashMap<>();
  private final boolean prefersCluster;
  private final CompletableFuture<Void> informed = new CompletableFuture<>();
  private volatile SecretKeySpec sealingKey;

  /** Damage that another secret might mend. */
  static final class OtherSecretException extends ProtocolException {
    private static final long serialVersionUID = 1;

    OtherSecretException() {
      super("it is sealed, and was changed on the way or made with a secret that this client lacks;"
          + " give all services the same ROVE_CONTEXT_SECRET");
    }
  }

  /** The bearer token is no key, since an outsider could then test guesses of it. */
  Sealer(String secret, String extraSecret, String bearer) {
    String own = secret.isEmpty() ? bootId() : secret;
    sealingKey = add(own.isEmpty() ? Texts.base64(random(16)) : own);
    if (!extraSecret.isEmpty()) add(extraSecret);
    prefersCluster = secret.isEmpty() && !(bearer.isEmpty() && System.getProperty("os.name").equals("Linux"));
    if (bearer.isEmpty()) informed.complete(null);
  }

  static byte[] random(int size) {
    byte[] bytes = new byte[size];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /** A cluster with no token listens only on loopback, so its clients share one machine. Linux draws this at boot. */
  static String bootId() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
    } catch (IOException e) {
      return "";
    }
  }

  /** Whether the cluster may have a secret that no node has told yet. */
  boolean awaitsSecret() {
    return !informed.isDone();
  }

  /** Whether it has yet to get the secret that other machines expect of it. */
  boolean lacksSecret() {
    return awaitsSecret() && prefersCluster;
  }

  void whenInformed(Runnable action) {
    informed.thenRun(action);
  }

  /** Takes what a node has said of the cluster's secret, which may be nothing. */
  void inform(String secret) {
    if (!secret.isEmpty()) {
      SecretKeySpec key = add(secret);
      if (prefersCluster) sealingKey = key;
    }
    informed.complete(null);
  }

  /** Derives a key by HKDF, of whose output one block is enough. */
  private SecretKeySpec add(String secret) {
    return keys.computeIfAbsent(secret,
        given -> new SecretKeySpec(hmac(hmac(new byte[32], given), "rove sealed token 1\1"), "AES"));
  }

  static byte[] hmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform must have HmacSHA256", e);
    }
  }

  private static Cipher cipher(int mode, SecretKeySpec key, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(8 * (OVERHEAD - NONCE_BYTES), nonce, 0, NONCE_BYTES));
    return cipher;
  }

  byte[] seal(byte[] data) {
    byte[] nonce = random(NONCE_BYTES);
    try {
      return new Encoder().raw(nonce).raw(cipher(Cipher.ENCRYPT_MODE, sealingKey, nonce).doFinal(data)).bytes();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every Java platform must have AES/GCM", e);
    }
  }

  byte[] open(byte[] sealed) throws ProtocolException {
    Decoder.require(sealed.length > OVERHEAD);
    for (SecretKeySpec key : keys.values()) {
      try {
        return cipher(Cipher.DECRYPT_MODE, key, sealed).doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES);
      } catch (GeneralSecurityException e) {
        // Another key may fit.
      }
    }
    throw new OtherSecretException();
  }
}
