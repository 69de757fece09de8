package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.HttpServletRequest;
import java.io.PrintWriter;
import java.net.Authenticator;
import java.net.CookieManager;
import java.net.PasswordAuthentication;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import okhttp3.Cache;
import okhttp3.OkHttpClient;
import org.apache.catalina.LifecycleException;
import org.apache.tomcat.util.descriptor.web.ErrorPage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the conformance kit can't ask of a servlet container or of an HTTP library. */
class HttpTest extends WithNode {
  private Rove bank;
  private Rove shop;
  private Server server;

  @BeforeEach
  void makeServer(@TempDir Path directory) {
    bank = node.client();
    shop = node.client();
    server = new Server(directory).filter("/bank/*", new RoveFilter(bank));
  }

  @AfterEach
  void stopServer() throws LifecycleException {
    server.close();
  }

  private void pay() {
    bank.emit("parcel", "P1", "paid");
  }

  private static URI bankBeside(HttpServletRequest request) {
    return URI.create(request.getRequestURL().toString()).resolve("/bank/pay");
  }

  private Caller caller(String library) {
    return library.equals("JDK") ? Caller.jdk(shop, HttpClient.newBuilder()) : Caller.okHttp(shop, new OkHttpClient.Builder());
  }

  private HttpResponse<String> get(String url) throws Exception {
    return new RoveHttpClient(shop, HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL))
        .send(HttpRequest.newBuilder(URI.create(url)).build(), BodyHandlers.ofString());
  }

  private String pastAfter(Flow.Task<Exception> calls) throws Exception {
    Flow.fork().run(() -> {
      calls.run();
      node.client().emit("parcel", "P1", "released");
    });
    return node.past("released");
  }

  private void assertCarried(int status, Server.Handler handler) throws Exception {
    String url = server.serve("/bank/pay", handler).start();
    assertEquals("paid", pastAfter(() -> assertEquals(status, get(url + "/bank/pay").statusCode())));
    FakeNode.eventually(() -> !bank.tokens.notes.anyGoingOn());
  }

  @Test
  void aSmallResponseHasAllInItsHeaderAndStoresNoNote() throws Exception {
    assertCarried(200, (request, response) -> {
      response.getWriter().print("ok");
      pay();
    });
    assertEquals(List.of(node.event("paid").id()), node.event("released").after().latest());
    assertTrue(node.framesOf(Frame.NOTES).stream().allMatch(frame -> Arrays.equals(bank.tokens.notes.probe(), frame.payload())));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "ISO-8859-1", "UTF-16BE"})
  void theBytesOfAWriterAreCounted(String encoding) throws Exception {
    assertCarried(200, (request, response) -> {
      response.setCharacterEncoding(encoding);
      response.getWriter().append("é€").flush();
      pay();
      response.getWriter().println("📦");
    });
  }

  @Test
  void anExceptionCarriesOrder() throws Exception {
    assertCarried(500, (request, response) -> {
      pay();
      throw new IllegalStateException();
    });
  }

  @Test
  void anErrorPageCarriesOrder() throws Exception {
    ErrorPage page = new ErrorPage();
    page.setErrorCode(402);
    page.setLocation("/bank/error");
    server.serve("/bank/error", (request, response) -> pay()).context.addErrorPage(page);
    assertCarried(402, (request, response) -> response.sendError(402));
  }

  @Test
  void aResetAndAForwardCarryOrder() throws Exception {
    server.serve("/bank/page", (request, response) -> response.getWriter().print("ok"));
    assertCarried(200, (request, response) -> {
      response.getWriter().print("draft");
      pay();
      response.reset();
      request.getRequestDispatcher("/bank/page").forward(request, response);
    });
  }

  @Test
  void anIncludeCarriesOrder() throws Exception {
    server.serve("/bank/part", (request, response) -> {
      pay();
      response.getWriter().append("ok").flush();
    });
    assertCarried(200, (request, response) -> request.getRequestDispatcher("/bank/part").include(request, response));
  }

  @ParameterizedTest
  @ValueSource(strings = {"completes", "streams", "dispatches"})
  void orderIsCarriedByAnAsynchronousServletThat(String ending) throws Exception {
    server.serve("/bank/page", (request, response) -> pay());
    assertCarried(200, (request, response) -> {
      AsyncContext context = request.startAsync();
      PrintWriter out = context.getResponse().getWriter();
      context.start(ending.equals("dispatches") ? () -> context.dispatch("/bank/page") : () -> {
        if (ending.equals("streams")) out.flush();
        pay();
        out.print("ok");
        context.complete();
      });
    });
  }

  @Test
  void orderIsCarriedByAnAsynchronousServletThatTimesOut() throws Exception {
    assertCarried(500, (request, response) -> {
      request.startAsync().setTimeout(1);
      pay();
    });
  }

  @Test
  void aRequestThatAnAuthenticatorRepeatsIsUnsureOfItsRefusalAndOfNothingElse() throws Exception {
    List<String> sentBack = Collections.synchronizedList(new ArrayList<>());
    String url = server.serve("/bank/pay", (request, response) -> {
      if (request.getHeader("Authorization") == null) {
        node.client().emit("parcel", request.getParameter("refuse"), "refused");
        response.setHeader("WWW-Authenticate", "Basic realm=\"bank\"");
        response.setHeader("Set-Cookie", "tries=1");
        response.setStatus(401);
      } else {
        node.client().emit("parcel", "P1", request.getParameter("emit"));
        sentBack.add(request.getHeader("Cookie") + node.past(request.getParameter("emit"))); // while the caller waits
      }
    }).start() + "/bank/pay";
    CookieManager cookies = new CookieManager();
    HttpClient.Builder builder = HttpClient.newBuilder().cookieHandler(cookies).authenticator(new Authenticator() {
      @Override
      protected PasswordAuthentication getPasswordAuthentication() {
        return new PasswordAuthentication("shop", new char[0]);
      }
    });
    Caller caller = Caller.jdk(shop, builder);
    assertEquals("paid refused", pastAfter(() -> caller.call(url + "?refuse=P1&emit=paid", null).get()));
    Flow.fork().run(() -> caller.call(url + "?emit=known", null).get());
    Flow.fork().run(() -> Caller.jdk(shop, builder).call(url + "?refuse=P2&emit=apart", null).get());
    assertEquals(List.of("tries=1?", "tries=1", "tries=1"), sentBack);
    assertEquals("?", node.past("paid"));
    assertEquals(cookies, new RoveHttpClient(shop, builder).cookieHandler().orElseThrow());
    FakeNode.eventually(() -> !shop.tokens.notes.anyOpen());
  }

  @Test
  void anEventAfterSendErrorGivesDoubt() throws Exception {
    String url = server.serve("/bank/pay", (request, response) -> {
      response.sendError(402);
      pay();
    }).start();
    assertEquals("?", pastAfter(() -> get(url + "/bank/pay")));
  }

  @Test
  void aWriteThatBypassesTheFilterGivesDoubt() throws Exception {
    String url = server.serve("/bank/pay", (request, response) -> {
      pay();
      ((ServletResponseWrapper) response).getResponse().getWriter().append("ok").flush();
    }).start();
    assertEquals("?", pastAfter(() -> get(url + "/bank/pay")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"JDK", "OkHttp"})
  void aRedirectCarriesOrderAndIsSealedForAnotherHost(String library, @TempDir Path directory) throws Exception {
    Rove depot = node.client();
    try (Server other = new Server(directory).filter("/*", new RoveFilter(depot))) {
      String next = other.serve("/", (request, response) ->
          depot.emit("parcel", "P1", request.getHeader(Fields.CONTEXT).startsWith("s1.") ? "packed" : "leaked")).start();
      String url = server.serve("/bank/pay", (request, response) -> {
        pay();
        response.sendRedirect(next + "/");
      }).start();
      assertEquals("packed paid", pastAfter(() -> caller(library).call(url + "/bank/pay", null).get()));
      assertEquals("paid", node.past("packed"));
      assertEquals(302, Flow.fork().call(() -> get(url + "/bank/pay")).previousResponse().orElseThrow().statusCode());
    }
  }

  @Test
  void anEventAfterCompleteInTheSameDispatchIsCarried() throws Exception {
    assertCarried(200, (request, response) -> {
      request.startAsync().complete();
      pay();
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"at once", "in a thread", "by a dispatch"})
  void anEventInOnCompleteIsCarried(String ending) throws Exception {
    server.serve("/bank/view", (request, response) -> { });
    assertCarried(200, (request, response) -> {
      var context = request.startAsync();
      context.addListener(onComplete(() -> { }));
      context.addListener(onComplete(this::pay));
      switch (ending) {
        case "at once" -> context.complete();
        case "in a thread" -> context.start(context::complete);
        default -> context.dispatch("/bank/view");
      }
    });
  }

  @Test
  void aStreamWithAListenerIsCarriedOverTwoAsynchronousCycles() throws Exception {
    server.serve("/bank/view", (request, response) -> {
      var context = request.startAsync();
      response.flushBuffer();
      pay();
      response.getWriter().print("paid");
      context.start(context::complete);
    });
    assertCarried(200, (request, response) -> {
      request.startAsync().addListener(onComplete(() -> { }));
      request.getAsyncContext().dispatch("/bank/view");
    });
  }

  private static AsyncListener onComplete(Runnable work) {
    return new AsyncListener() {
      @Override
      public void onComplete(AsyncEvent event) {
        work.run();
      }

      @Override
      public void onTimeout(AsyncEvent event) {}

      @Override
      public void onError(AsyncEvent event) {}

      @Override
      public void onStartAsync(AsyncEvent event) {}
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "text", "bytes"})
  void aForwardCarriesItsTargetsLastEvent(String body) throws Exception {
    server.serve("/bank/view", (request, response) -> {
      if (body.equals("text")) response.getWriter().print("ok");
      if (body.equals("bytes")) response.getOutputStream().write(1);
      pay();
    });
    assertCarried(200, (request, response) -> request.getRequestDispatcher("/bank/view").forward(request, response));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResponseCarriesAnotherFlowThatWritesIt(boolean streams) throws Exception {
    Flow other = bank.importFlow("");
    assertCarried(200, (request, response) -> {
      if (streams) response.flushBuffer();
      other.run(() -> {
        pay();
        response.getWriter().print("ok");
      });
    });
  }

  @Test
  void okHttpsOwnCacheCarriesOrder(@TempDir Path directory) throws Exception {
    String url = server.serve("/bank/pay", (request, response) -> {
      pay();
      response.setHeader("Cache-Control", "max-age=600");
    }).start() + "/bank/pay";
    try (Cache cache = new Cache(directory.resolve("cache").toFile(), 1 << 20)) {
      Caller caller = Caller.okHttp(shop, new OkHttpClient.Builder().cache(cache));
      for (int i = 0; i < 2; i++) assertEquals("paid", pastAfter(() -> caller.call(url, null).get().body().readAllBytes()));
      assertEquals(1, cache.hitCount());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/bank/gateway", "/gateway"})
  void aGatewayThatCopiesHeadersCarriesOrderWithEitherWrapper(String path) throws Exception {
    HttpClient http =
        path.startsWith("/bank") ? HttpClient.newHttpClient() : new RoveHttpClient(node.client(), HttpClient.newBuilder());
    List<String> fields = List.of(Fields.CONTEXT, Fields.NOTE, Fields.STREAM);
    String url = server.serve("/bank/pay", (request, response) -> pay()).serve(path, (request, response) -> {
      HttpRequest.Builder onward = HttpRequest.newBuilder(bankBeside(request));
      for (String name : fields) Collections.list(request.getHeaders(name)).forEach(value -> onward.header(name, value));
      HttpHeaders answer = http.send(onward.build(), BodyHandlers.discarding()).headers();
      for (String name : fields) answer.allValues(name).forEach(value -> response.addHeader(name, value));
    }).start();
    String ordered = tokenOf("ordered");
    assertEquals("ordered paid", pastAfter(() -> {
      shop.absorb(ordered);
      get(url + path);
    }));
    assertEquals("ordered", node.past("paid"));
  }

  @Test
  void baggageCarriesARequestsOrderWithDoubt() throws Exception {
    shop = node.client(options -> options.baggageHosts("*.0.0.1"));
    String url = server.serve("/bank/pay", (request, response) -> pay()).serve("/between", (request, response) ->
        HttpClient.newHttpClient().send(HttpRequest.newBuilder(bankBeside(request))
            .header("Baggage", "user=7, " + request.getHeader("baggage") + ";p=1").build(), BodyHandlers.discarding())).start();
    assertEquals("? ordered", pastAfter(() -> {
      shop.emit("parcel", "P1", "ordered");
      get(url + "/between");
    }));
    assertEquals("? ordered", node.past("paid"));
  }
}
