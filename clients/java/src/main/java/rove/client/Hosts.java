package rove.client;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An answer that has replaced a handler's has the same bytes as that of a service with no middleware. */
final class Hosts {
  /** Bounds the hosts that a client remembers. Past it, any host may have a middleware. */
  private static final int MAX_HOSTS = 8192;
  private static final Pattern PLACE = Pattern.compile("(\\*[^*/:]*|[^*/:]+|\\[[^*/]+])(?::([0-9]+))?(/[^*]*\\*?|)");

  private final List<Place> uninstrumented;
  /** Those that have shown a sign of rove's middleware. */
  private final Set<String> stamping = ConcurrentHashMap.newKeySet();

  /** Its port may be null. */
  private record Place(String host, String port, String prefix) {
    static Place of(String pattern) {
      Matcher parts = PLACE.matcher(pattern);
      if (!parts.matches()) {
        throw new IllegalArgumentException("rove: the uninstrumented service \"" + pattern
            + "\" is not of the form HOST[:PORT][/PATH], with * only first or last");
      }
      String path = parts.group(3);
      return new Place(bare(parts.group(1)), parts.group(2),
          path.endsWith("*") ? path.replace("*", "") : path.replaceFirst("/?$", "/"));
    }

    boolean has(Exchange.Target target) {
      return Baggage.goesTo(bare(target.host()), List.of(host)) && (port == null || port.equals(String.valueOf(target.port())))
          && (target.path() + "/").startsWith(prefix);
    }
  }

  Hosts(List<String> patterns) {
    uninstrumented = patterns.stream().map(Place::of).toList();
  }

  private static String bare(String host) {
    return host.toLowerCase(Locale.ROOT).replace("[", "").replace("]", "");
  }

  /** Whether an answer may stand in place of one that had a handler's events. A flow gives its status. */
  boolean mayBeReplaced(Exchange.Target from, boolean stamped, int status) {
    String address = bare(from.host()) + ":" + from.port();
    boolean full = stamping.size() >= MAX_HOSTS;
    if (stamped && !full) stamping.add(address);
    if (stamped || uninstrumented.stream().anyMatch(place -> place.has(from))) return false;
    boolean byGateway = status >= 502 && status <= 504; // with these a proxy answers in its origin's place
    return full || byGateway || stamping.contains(address) || Audience.at(from.host()) == Audience.INSIDERS;
  }
}
