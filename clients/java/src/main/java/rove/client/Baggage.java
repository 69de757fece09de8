package rove.client;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tokens in the W3C header that a service with only OpenTelemetry passes on. */
final class Baggage {
  static final String FIELD = "baggage";
  static final int TOKEN_BYTES = 2000;

  private static final Pattern OWN = Pattern.compile("rove\\s*=([^;]*).*");

  private Baggage() {}

  /** Whether a host matches one of the patterns, each of which is a name, or a star and a suffix. */
  static boolean goesTo(String host, List<String> patterns) {
    String name = host.toLowerCase(Locale.ROOT);
    for (String pattern : patterns) {
      if (pattern.startsWith("*") ? name.endsWith(pattern.substring(1)) : name.equals(pattern)) return true;
    }
    return false;
  }

  /** The field with a token as its first member, in place of any earlier one. */
  static String with(String field, String token) {
    return Stream.concat(Stream.of("rove=" + token), members(field).filter(OWN.asMatchPredicate().negate()))
        .collect(Collectors.joining(","));
  }

  static String tokenIn(String field) {
    return members(field).map(OWN::matcher).filter(Matcher::matches).map(own -> own.group(1).strip())
        .collect(Collectors.joining(","));
  }

  private static Stream<String> members(String field) {
    return Arrays.stream(field.split(",")).map(String::strip).filter(member -> !member.isEmpty());
  }
}
