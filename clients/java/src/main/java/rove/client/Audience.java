package rove.client;

import java.util.Locale;
import java.util.regex.Pattern;

/** Who may read a token's text. */
enum Audience {
  /** The program's own queue or database, which always gets it plain. */
  STORE,
  /** A host on a private network, which gets it plain unless the client always seals. */
  INSIDERS,
  ANYONE;

  /** A name with no dot, or one that the public DNS never resolves, or a private IPv4 address. */
  private static final Pattern PRIVATE = Pattern.compile("(?i)(([^.:]*|[^:]*\\.(localhost|local|localdomain|internal|svc"
      + "|home\\.arpa))\\.?|((127|10)\\.\\d+|192\\.168|172\\.(1[6-9]|2\\d|3[01]))\\.\\d+\\.\\d+)(:\\d+)?");
  private static final Pattern PRIVATE_V6 = Pattern.compile("(?i)\\[?(f[cd]\\p{XDigit}{2}:.*|[0:]*:[0:]*:0*1(].*)?)");
  private static final Pattern SEPARATORS = Pattern.compile("[,; ]+");

  /** The audience at a host, with or without a port. It looks no name up. */
  static Audience at(String host) {
    return PRIVATE.matcher(host).matches() || PRIVATE_V6.matcher(host).matches() ? INSIDERS : ANYONE;
  }

  /**
   * The audience of a response, by its caller's address and those that proxies have named. A proxy may not name its
   * callers, so one that shows no sign of a rove client counts as an outsider.
   */
  static Audience behind(String address, Fields request) {
    boolean library = !request.get(Fields.STREAM).isEmpty()
        || request.get("Sec-Fetch-Site").isEmpty() && TokenReader.isPlain(request.get(Fields.CONTEXT));
    if (!library) return ANYONE;
    String hosts = String.join(",", address, request.get("X-Forwarded-For"), request.get("X-Real-Ip"),
        request.get("Forwarded").toLowerCase(Locale.ROOT).replace("for=", "").replace("\"", ""));
    return SEPARATORS.splitAsStream(hosts).allMatch(host -> host.contains("=") || at(host) == INSIDERS) ? INSIDERS : ANYONE;
  }
}
