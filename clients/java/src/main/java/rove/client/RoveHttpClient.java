package rove.client;

import java.io.IOException;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** An {@link HttpClient} whose requests carry the current flow's past, and whose responses add to that flow. */
public final class RoveHttpClient extends HttpClient {
  private final Rove rove;
  private final HttpClient base;
  private final Redirect redirects;
  private final Optional<CookieHandler> cookies;
  private final Challenges challenges;

  /**
   * Builds a client as the builder says. It follows redirects itself, so that each response's token reaches the next
   * request, and a token for another host is sealed.
   */
  public RoveHttpClient(Rove rove, HttpClient.Builder builder) {
    this.rove = rove;
    HttpClient asGiven = builder.build();
    redirects = asGiven.followRedirects();
    cookies = asGiven.cookieHandler();
    challenges = asGiven.authenticator().isPresent() ? new Challenges(rove.tokens, cookies.orElse(null)) : null;
    if (challenges != null) builder.cookieHandler(challenges);
    base = redirects == Redirect.NEVER && challenges == null ? asGiven : builder.followRedirects(Redirect.NEVER).build();
    builder.followRedirects(redirects);
    cookies.ifPresent(builder::cookieHandler);
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler) throws IOException, InterruptedException {
    HttpJourney<T> journey = new HttpJourney<>(rove, redirects, challenges, request, handler);
    try {
      HttpResponse<T> response = null;
      while (response == null) response = journey.arrive(base.send(journey.depart(), journey));
      return response;
    } catch (IOException | InterruptedException | RuntimeException e) {
      journey.fail(e);
      throw e;
    }
  }

  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(HttpRequest request, BodyHandler<T> handler) {
    return sendAsync(request, handler, null);
  }

  /** Completes its future in the caller's flow, so that the stages which depend on it run there. */
  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler, PushPromiseHandler<T> pushes) {
    CompletableFuture<HttpResponse<T>> result = new Stage<>(null);
    travel(new HttpJourney<>(rove, redirects, challenges, request, handler), pushes, result);
    return result;
  }

  /** As with the JDK's own client, cancelling any future that derives from a request's aborts that request. */
  private static final class Stage<T> extends CompletableFuture<T> {
    private final CompletableFuture<?> request;

    Stage(CompletableFuture<?> request) {
      this.request = request;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new Stage<>(request == null ? this : request);
    }

    @Override
    public boolean cancel(boolean interrupt) {
      boolean cancelled = super.cancel(interrupt);
      if (cancelled && interrupt && request != null) request.cancel(true);
      return cancelled;
    }
  }

  private <T> void travel(HttpJourney<T> journey, PushPromiseHandler<T> pushes, CompletableFuture<HttpResponse<T>> result) {
    CompletableFuture<HttpResponse<T>> leg;
    try {
      leg = base.sendAsync(journey.depart(), journey, pushes);
    } catch (RuntimeException e) {
      journey.fail(e);
      throw e;
    }
    result.whenComplete((response, error) -> {
      if (result.isCancelled()) leg.cancel(true);
    });
    leg.thenAccept(answer -> {
      HttpResponse<T> response = journey.arrive(answer);
      if (response == null) {
        travel(journey, pushes, result);
      } else {
        Flow.callIn(journey.flow, () -> result.complete(response));
      }
    }).exceptionally(error -> {
      journey.fail(error);
      Flow.callIn(journey.flow, () -> result.completeExceptionally(error));
      return null;
    });
  }

  @Override
  public WebSocket.Builder newWebSocketBuilder() {
    return base.newWebSocketBuilder();
  }

  @Override
  public Redirect followRedirects() {
    return redirects;
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return cookies;
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return base.connectTimeout();
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return base.proxy();
  }

  @Override
  public SSLContext sslContext() {
    return base.sslContext();
  }

  @Override
  public SSLParameters sslParameters() {
    return base.sslParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return base.authenticator();
  }

  @Override
  public Version version() {
    return base.version();
  }

  @Override
  public Optional<Executor> executor() {
    return base.executor();
  }
}
