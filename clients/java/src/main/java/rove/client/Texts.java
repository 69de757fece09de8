package rove.client;

import java.util.Base64;

/** Java's strings, as the UTF-8 that the formats have. */
final class Texts {
  private Texts() {}

  /** Orders texts by their UTF-8 bytes. Java's own order differs past U+FFFF. */
  static int compare(String a, String b) {
    for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
      if (a.charAt(i) != b.charAt(i)) return a.codePointAt(i) - b.codePointAt(i);
    }
    return a.length() - b.length();
  }

  /** What can't be a name becomes empty. UTF-8 would replace half a surrogate pair, so two keys could become one. */
  static String asName(String text) {
    if (text == null) return "";
    int at = 0;
    while (at < text.length()) {
      int point = text.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) return "";
      at += Character.charCount(point);
    }
    return text;
  }

  /** Counts two bytes for each half of a surrogate pair, since the halves may come apart. */
  static long utf8Length(CharSequence text) {
    long length = text.length();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= 0x80) length += c < 0x800 || Character.isSurrogate(c) ? 1 : 2;
    }
    return length;
  }

  static String base64(byte[] data) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(data);
  }
}
