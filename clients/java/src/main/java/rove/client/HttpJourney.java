package rove.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import javax.net.ssl.SSLSession;

/** A request of {@link RoveHttpClient} and its redirects, which it follows as the JDK would. */
final class HttpJourney<T> implements BodyHandler<T> {
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
  private static final int MAX_LEGS = Integer.getInteger("jdk.httpclient.redirects.retrylimit", 5);
  private static final Set<String> ORIGIN_FIELDS = Set.of("authorization", "cookie", "origin", "referer", "host");

  final Flow flow = Flow.current();

  private final Rove rove;
  private final HttpClient.Redirect policy;
  private final Challenges challenges;
  private final BodyHandler<T> handler;
  private HttpRequest request;
  private Audience audience;
  private HttpResponse<T> previous;
  private int legs;
  private volatile Exchange exchange;
  private volatile Challenges.Watch watch;
  private volatile boolean answered;

  /** A response with the program's own request, and the responses that led to it. */
  private record Arrival<T>(int statusCode, HttpRequest request, Optional<HttpResponse<T>> previousResponse,
      HttpHeaders headers, T body, Optional<SSLSession> sslSession, URI uri, HttpClient.Version version)
      implements HttpResponse<T> {
    @Override
    public String toString() {
      return "(" + request.method() + " " + uri + ") " + statusCode;
    }
  }

  /** Only a client with an Authenticator has challenges. */
  HttpJourney(Rove rove, HttpClient.Redirect policy, Challenges challenges, HttpRequest request, BodyHandler<T> handler) {
    this.rove = rove;
    this.policy = policy;
    this.challenges = challenges;
    this.request = request;
    this.handler = Objects.requireNonNull(handler);
    audience = Audience.at(request.uri().getHost());
  }

  /** The request of the next leg. */
  HttpRequest depart() {
    URI uri = request.uri();
    BodyPublisher streamed = request.bodyPublisher().filter(CountedPublisher::isStreamed).orElse(null);
    int port = uri.getPort() >= 0 ? uri.getPort() : "https".equalsIgnoreCase(uri.getScheme()) ? 443 : 80;
    Exchange.Target target = new Exchange.Target(uri.getHost(), port, uri.getRawPath());
    legs++;
    answered = false;
    exchange = new Exchange(rove, flow, target, streamed != null);
    watch = challenges == null ? null : challenges.watch(uri);
    Fields head = request.headers()::allValues;
    int headBytes = uri.toASCIIString().length() + head.size(request.headers().map().keySet());
    Map<String, String> fields = exchange.stamp(head, headBytes, audience, watch == null ? null : watch.reference());
    HttpRequest.Builder stamped = HttpRequest.newBuilder(request, (name, value) -> !fields.containsKey(name));
    fields.forEach((name, value) -> {
      if (!value.isEmpty()) stamped.header(name, value);
    });
    if (streamed != null) stamped.method(request.method(), new CountedPublisher(streamed, exchange.upload));
    return stamped.build();
  }

  @Override
  public BodySubscriber<T> apply(ResponseInfo response) {
    answered = true;
    if (watch != null) watch.end();
    Body body = exchange.answered(response.statusCode(), response.headers()::allValues);
    BodySubscriber<T> subscriber = location(response.statusCode(), response.headers()) != null
        ? BodySubscribers.replacing(null) : Flow.callIn(flow, () -> handler.apply(response));
    return body == null ? subscriber : new CountedSubscriber<>(subscriber, body, flow);
  }

  /** Ends a leg. Returns the program's response, or null if another leg follows. */
  HttpResponse<T> arrive(HttpResponse<T> leg) {
    int status = leg.statusCode();
    previous = new Arrival<>(status, request, Optional.ofNullable(previous), withWholeToken(leg.headers()), leg.body(),
        leg.sslSession(), leg.uri(), leg.version());
    // An Authenticator has the JDK repeat a request by itself.
    for (var hidden = leg.previousResponse(); hidden.isPresent(); hidden = hidden.get().previousResponse()) {
      exchange.refused(hidden.get().headers()::allValues);
    }
    exchange.endUpload(); // the JDK sends no more of a request once it has given out the response
    URI next = location(status, leg.headers());
    if (next == null) return previous;
    redirect(status, next);
    return null;
  }

  private HttpHeaders withWholeToken(HttpHeaders headers) {
    String whole = exchange.putBack(headers::allValues);
    if (whole.isEmpty()) return headers;
    Map<String, List<String>> fields = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    fields.putAll(headers.map());
    fields.put(Fields.CONTEXT, List.of(whole));
    return HttpHeaders.of(fields, (name, value) -> true);
  }

  void fail(Throwable error) {
    if (watch != null) watch.end();
    if (answered) {
      exchange.endUpload();
    } else if (exchange != null) {
      exchange.failed(error);
    }
  }

  /** Where a response sends the request, or null if it is the last. */
  private URI location(int status, HttpHeaders headers) {
    if (policy == HttpClient.Redirect.NEVER || !REDIRECTS.contains(status)) return null;
    URI next = request.uri().resolve(headers.firstValue("Location")
        .orElseThrow(() -> new UncheckedIOException(new IOException("Invalid redirection"))));
    boolean safe = "https".equalsIgnoreCase(next.getScheme()) || request.uri().getScheme().equalsIgnoreCase(next.getScheme());
    return legs < MAX_LEGS && (safe || policy == HttpClient.Redirect.ALWAYS) ? next : null;
  }

  private void redirect(int status, URI next) {
    URI from = request.uri();
    boolean sameHost = from.getRawAuthority().equalsIgnoreCase(next.getRawAuthority());
    boolean sameOrigin = sameHost && from.getScheme().equalsIgnoreCase(next.getScheme());
    if (!sameHost) audience = Audience.ANYONE;
    HttpRequest.Builder builder = HttpRequest
        .newBuilder(request, (name, value) -> sameOrigin || !ORIGIN_FIELDS.contains(name.toLowerCase(Locale.ROOT)));
    if (status == 303 || status < 303 && request.method().equals("POST")) builder.GET();
    request = builder.uri(next).build();
  }
}
