package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;

/** Writes a token's text, as docs/reference/formats.md describes it. */
final class TokenWriter {
  static final String PLAIN = "r1.";
  static final String WITH_REFS = "r2.";
  static final String SEALED = "s1.";
  static final int LOSSY = 1;
  static final int HAS_REFS = 2;
  static final int CHECKSUM_BYTES = 4;

  private final Encoder body = new Encoder().uint(0);
  private final Map<String, Integer> names = new HashMap<>();

  /** A text that is not whole is that of a lossy token. */
  record Fitted(String text, boolean whole) {}

  private TokenWriter() {}

  /** Writes at most so many bytes, and seals them unless the sealer is null. */
  static Fitted fit(Token token, int budget, Sealer sealer) {
    if (token.isEmpty()) return new Fitted("", true);
    long room = (budget - PLAIN.length()) * 3L / 4 - CHECKSUM_BYTES - (sealer == null ? 0 : Sealer.OVERHEAD);
    TokenWriter writer = new TokenWriter();
    boolean hasRefs = !token.refs().isEmpty();
    if (hasRefs && writer.entries(token.refs()) > room) {
      return new Fitted(fit(new Token(token.clocks(), true, List.of()), budget, sealer).text, false);
    }
    boolean whole = writer.clocks(token.clocks().values(), room);
    int end = writer.body.length();
    byte[] data = Arrays.copyOf(writer.body.bytes(), end + CHECKSUM_BYTES);
    data[0] = (byte) ((token.lossy() || !whole ? LOSSY : 0) | (hasRefs ? HAS_REFS : 0));
    Decoder.littleEndian(data).putInt(end, checksum(data, end));
    String text = sealer == null ? prefixFor(data[0]) + Texts.base64(data) : SEALED + Texts.base64(sealer.seal(data));
    return new Fitted(text, whole);
  }

  static String prefixFor(int flags) {
    return (flags & HAS_REFS) != 0 ? WITH_REFS : PLAIN;
  }

  static int checksum(byte[] data, int length) {
    CRC32 crc = new CRC32();
    crc.update(data, 0, length);
    return (int) crc.getValue();
  }

  private boolean clocks(Collection<Clock> clocks, long room) {
    List<Clock> sorted = new ArrayList<>(clocks);
    sorted.sort(Comparator.comparing(Clock::key, Key.ORDER));
    for (Clock clock : sorted) {
      int before = body.length();
      name(clock.key().entity()).text(clock.key().key()).uint(clock.hint());
      if (entries(clock.latest()) > room) {
        body.truncate(before);
        return false;
      }
    }
    return true;
  }

  /** Returns the length so far. */
  private int entries(List<Entry> entries) {
    body.uint(entries.size());
    for (Entry entry : entries) name(entry.source()).uint(entry.seq());
    return body.length();
  }

  private Encoder name(String name) {
    Integer number = names.putIfAbsent(name, names.size());
    if (number != null) return body.uint(2L * number + 1);
    byte[] bytes = name.getBytes(UTF_8);
    return body.uint(2L * bytes.length).raw(bytes);
  }
}
