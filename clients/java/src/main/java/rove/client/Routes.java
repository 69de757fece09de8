package rove.client;

import java.util.LinkedHashMap;
import java.util.Map;

/** What the latest routes have answered. That tells a service with no rove from one whose answer was replaced. */
final class Routes {
  private static final int MAX_ROUTES = 8192;
  private static final int MAX_NAME = 256;

  private final Map<String, Kind> seen = new LinkedHashMap<>();

  /** A route counts as the highest kind of answer that it has given. */
  enum Kind {
    /** A server's error with no sign of rove, which shows nothing. */
    UNKNOWN,
    PLAIN,
    STAMPED,
    /** It was stamped, and its token listed a key. */
    TELLING
  }

  /** Names a route. A segment with a digit is probably an id. */
  static String name(String method, String authority, String path) {
    StringBuilder name = new StringBuilder(method).append(' ').append(authority);
    for (String segment : path.split("/")) {
      name.append(segment.chars().anyMatch(Character::isDigit) ? "*" : segment).append('/');
    }
    return name.substring(0, Math.min(name.length(), MAX_NAME));
  }

  /** Takes note of an answer, and returns the route's kind. */
  synchronized Kind note(String route, Kind answer) {
    Kind earlier = seen.remove(route);
    Kind kind = earlier == null || answer.compareTo(earlier) > 0 ? answer : earlier;
    if (kind != Kind.UNKNOWN) seen.put(route, kind);
    if (seen.size() > MAX_ROUTES) seen.remove(seen.keySet().iterator().next());
    return kind;
  }
}
