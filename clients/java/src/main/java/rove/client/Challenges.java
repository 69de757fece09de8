package rove.client;

import java.io.IOException;
import java.net.CookieHandler;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/**
 * With an Authenticator, the JDK repeats a refused request with the same token. So that token refers to a note, which
 * makes its readers unsure of the refusal's events. Only a cookie handler sees the refusal in time. This one leaves
 * all cookies to the program's own. See journal/bugs/requests-that-an-authenticator-repeats.md.
 */
final class Challenges extends CookieHandler {
  private final Tokens tokens;
  private final CookieHandler cookies;
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();

  /** One request that may be repeated. It takes the refusals of all for its URI, since nothing tells them apart. */
  final class Watch {
    private final URI uri;
    private final AtomicReference<Token> refusals = new AtomicReference<>(Token.EMPTY);
    private final Notes.Note note = tokens.notes.open(about -> List.of(new Notes.Part(0, refusals.get())), true);

    private Watch(URI uri) {
      this.uri = uri;
    }

    Entry reference() {
      return note.reference;
    }

    void end() {
      watches.remove(this);
      note.end();
      tokens.exit.deliver();
    }
  }

  /** The program's handler may be null. */
  Challenges(Tokens tokens, CookieHandler cookies) {
    this.tokens = tokens;
    this.cookies = cookies;
  }

  Watch watch(URI uri) {
    Watch watch = new Watch(uri);
    watches.add(watch);
    return watch;
  }

  @Override
  public Map<String, List<String>> get(URI uri, Map<String, List<String>> request) throws IOException {
    return cookies == null ? Map.of() : cookies.get(uri, request);
  }

  @Override
  public void put(URI uri, Map<String, List<String>> response) throws IOException {
    if (response.containsKey(Fields.CONTEXT)
        && (response.containsKey("WWW-Authenticate") || response.containsKey("Proxy-Authenticate"))) {
      Token refusal = tokens.receive(String.join(",", response.get(Fields.CONTEXT)));
      for (Watch watch : watches) {
        if (watch.uri.equals(uri)) watch.refusals.accumulateAndGet(Exchange.without(refusal, watch.reference()), Token::join);
      }
    }
    if (cookies != null) cookies.put(uri, response);
  }
}
