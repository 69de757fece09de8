package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.servlet.DispatcherType;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A wrapped client or servlet behaves as it does unwrapped. */
class HarmlessTest extends WithNode {
  private static HttpRequest.Builder to(String url) {
    return HttpRequest.newBuilder(URI.create(url));
  }

  @Test
  void cancellingADerivedFutureAbortsTheRequest() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var body = new RoveHttpClient(node.client(), HttpClient.newBuilder())
          .sendAsync(to("http://localhost:" + silent.getLocalPort()).build(), BodyHandlers.ofString())
          .thenApply(HttpResponse::body);
      try (Socket caller = silent.accept()) {
        caller.setSoTimeout(30_000);
        assertEquals('G', caller.getInputStream().read());
        assertTrue(body.cancel(true));
        caller.getInputStream().readAllBytes();
      }
    }
  }

  @Test
  void aTokenLeavesTomcatRoomForALongBearerToken(@TempDir Path directory) throws Exception {
    Rove shop = node.client();
    try (Server server = new Server(directory).serve("/", (request, response) -> { })) {
      HttpRequest request = to(server.start()).header("Authorization", "x".repeat(1500)).build();
      HttpClient client = new RoveHttpClient(shop, HttpClient.newBuilder());
      Flow.fork().run(() -> {
        for (int i = 0; i < 300; i++) {
          shop.emit("parcel", String.format("%036d", i), "paid");
          assertEquals(200, client.send(request, BodyHandlers.discarding()).statusCode());
        }
      });
    }
  }

  @Test
  void aForwardAnswersOnlyOnceTheFiltersHaveEnded(@TempDir Path directory) throws Exception {
    CompletableFuture<Boolean> early = new CompletableFuture<>();
    try (Server server = new Server(directory).filter("/*", new RoveFilter(node.client()))) {
      server.filter("/*", (request, response, chain) -> {
        chain.doFilter(request, response);
        if (request.getDispatcherType() == DispatcherType.REQUEST) early.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
      });
      server.serve("/view", (request, response) -> response.getWriter().print("paid"));
      server.serve("/pay", (request, response) -> request.getRequestDispatcher("/view").forward(request, response));
      assertEquals("paid", HttpClient.newHttpClient().send(to(server.start() + "/pay").build(), BodyHandlers.ofString()).body());
      assertFalse(early.complete(true));
    }
  }
}
