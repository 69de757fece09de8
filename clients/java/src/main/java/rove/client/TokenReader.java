package rove.client;

import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads what {@link TokenWriter} wrote. */
final class TokenReader {
  private static final int MAX_TEXT = 4 << 20;
  private static final String CHANGED = "it was cut short or changed on the way";
  /** Starts the key of a clock in which an earlier release marks many keys. */
  private static final String SUMMARY = "\0marks ";
  /** Names a clock whose references hold for all keys. Earlier releases overlook it, and so can read the rest. */
  private static final Key TUCKED = new Key("", "\0refs");

  private final Decoder body;
  private final List<String> names = new ArrayList<>();

  private TokenReader(byte[] data) {
    body = new Decoder(data);
  }

  static boolean isPlain(String text) {
    return text.startsWith(TokenWriter.PLAIN) || text.startsWith(TokenWriter.WITH_REFS);
  }

  /** Reads a token, or several with commas between, which it joins. */
  static Token parse(String text, Sealer sealer) throws ProtocolException {
    if (text.length() > MAX_TEXT) throw new ProtocolException("it passes the limit of " + MAX_TEXT + " bytes");
    List<Token> tokens = new ArrayList<>();
    for (String part : text.split(",")) {
      if (!part.isBlank()) tokens.add(new TokenReader(unpack(part.strip(), sealer)).token());
    }
    return Token.joinAll(tokens);
  }

  private static byte[] unpack(String text, Sealer sealer) throws ProtocolException {
    boolean sealed = text.startsWith(TokenWriter.SEALED);
    if (!sealed && !isPlain(text)) throw new ProtocolException("it does not start with \"r1.\", \"r2.\" or \"s1.\"");
    byte[] data = fromBase64(text.substring(TokenWriter.PLAIN.length()));
    if (sealed) data = sealer.open(data);
    int end = data.length - TokenWriter.CHECKSUM_BYTES;
    if (end < 1 || TokenWriter.checksum(data, end) != Decoder.littleEndian(data).getInt(end)
        || !sealed && !text.startsWith(TokenWriter.prefixFor(data[0]))) {
      throw new ProtocolException(CHANGED);
    }
    return Arrays.copyOf(data, end);
  }

  private static byte[] fromBase64(String text) throws ProtocolException {
    try {
      byte[] data = Base64.getUrlDecoder().decode(text);
      if (!Texts.base64(data).equals(text)) throw new ProtocolException(CHANGED);
      return data;
    } catch (IllegalArgumentException e) {
      throw new ProtocolException(CHANGED);
    }
  }

  private Token token() throws ProtocolException {
    long flags = body.uint();
    List<Entry> refs = (flags & TokenWriter.HAS_REFS) != 0 ? entries() : List.of();
    Decoder.require(flags <= (TokenWriter.LOSSY | TokenWriter.HAS_REFS) && refs.stream().allMatch(Entry::isReference));
    Map<Key, Clock> clocks = new HashMap<>();
    Key previous = null;
    while (body.hasMore()) {
      Key key = new Key(name(), body.text());
      long hint = body.uint();
      Decoder.require(hint <= 0xffffffffL && (previous == null || Key.ORDER.compare(previous, key) < 0));
      clocks.put(key, new Clock(key, entries(), hint));
      previous = key;
    }
    boolean summarised = clocks.keySet().removeIf(key -> key.entity().isEmpty() && key.key().startsWith(SUMMARY));
    Clock tucked = clocks.remove(TUCKED);
    Token token = new Token(clocks, summarised || (flags & TokenWriter.LOSSY) != 0, refs);
    return tucked == null ? token : token.join(Token.refer(Entry.without(tucked.latest(), entry -> !entry.isReference())));
  }

  private List<Entry> entries() throws ProtocolException {
    List<Entry> entries = new ArrayList<>();
    String previous = "";
    for (long left = body.uint(); left > 0; left--) {
      Entry entry = new Entry(name(), body.uint());
      Decoder.require(entry.seq() > 0 && Texts.compare(previous, entry.source()) < 0);
      entries.add(entry);
      previous = entry.source();
    }
    Decoder.require(!entries.isEmpty());
    return entries;
  }

  private String name() throws ProtocolException {
    long code = body.uint();
    if (code % 2 == 1) {
      Decoder.require(code / 2 < names.size());
      return names.get((int) (code / 2));
    }
    String name = body.text(code / 2);
    names.add(name);
    return name;
  }
}
