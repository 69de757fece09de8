package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** The header of an HTTP message, whichever library has it. */
interface Fields {
  /** Carries a token, in requests and in responses. */
  String CONTEXT = "Rove-Context";
  /** Says that the body may tell more than the token, and which of its references stands for that. */
  String NOTE = "Rove-Note";
  /** Is {@link #KEEPS} in a library's request, and "whole" in the answer. */
  String STREAM = "Rove-Stream";
  String KEEPS = "keeps";

  /** The lines of a field, whose name may be in any case. */
  List<String> lines(String name);

  /** Those lines as one, which is empty if there are none. */
  default String get(String name) {
    return String.join(",", lines(name));
  }

  /** The bytes that some fields take, without rove's own. */
  default int size(Set<String> names) {
    return names.stream().filter(name -> !isOwn(name))
        .flatMapToInt(name -> lines(name).stream().mapToInt(value -> name.length() + value.length() + ": \r\n".length())).sum();
  }

  /** Names a reference in {@link #NOTE}, and tells an outsider nothing. */
  static String digest(Entry reference) {
    byte[] source = reference.source().getBytes(UTF_8);
    return HexFormat.of().toHexDigits(TokenWriter.checksum(source, source.length));
  }

  static boolean isOwn(String name) {
    return CONTEXT.equalsIgnoreCase(name) || NOTE.equalsIgnoreCase(name) || STREAM.equalsIgnoreCase(name);
  }
}
