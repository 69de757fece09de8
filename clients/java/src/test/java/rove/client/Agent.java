package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.annotations.SerializedName;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.sql.DataSource;
import okhttp3.OkHttpClient;

/** The Java agent of the conformance kit in clients/kit. The doc.go there describes its steps. */
final class Agent {
  private static final Gson GSON = new Gson();
  private static final boolean BARE = System.getenv("KIT_BARE") != null;

  private final int buffer = Integer.parseInt(System.getenv().getOrDefault("KIT_BUFFER", String.valueOf(32 << 20)));
  private final Rove rove = new Rove(new Options().name("java").bufferBytes(buffer).onError(error -> { }));
  private final Map<String, Named> names = new ConcurrentHashMap<>();
  private final Caller caller;

  private record Step(@SerializedName("do") String action, String flow, String name,
      String key, String type, String text, int bytes, int status, List<List<String>> fields, List<Step> steps) {}

  /** What the steps know by one name: a flow, which may be a handler's, a call or a body. */
  private static final class Named {
    final CompletableFuture<HttpServletResponse> response = new CompletableFuture<>();
    final CompletableFuture<Void> served = new CompletableFuture<>();
    final Caller.Upload upload = new Caller.Upload();
    volatile Flow flow;
    volatile Future<Caller.Answer> answer;
    volatile InputStream body;
  }

  private Agent(String library) throws Exception {
    Trust trust = Trust.fromEnvironment();
    SSLContext tls = trust.context();
    caller = library.equals("OkHttp")
        ? Caller.okHttp(BARE ? null : rove, new OkHttpClient.Builder().sslSocketFactory(tls.getSocketFactory(), trust.manager()))
        : Caller.jdk(BARE ? null : rove, HttpClient.newBuilder().sslContext(tls));
  }

  /** Its argument names the library that makes its calls. */
  public static void main(String[] args) throws Exception {
    Agent agent = new Agent(args[0]);
    Server server = new Server(Files.createTempDirectory("agent")).serve("/step", agent::step);
    server.filter("/layer/*", (in, out, chain) -> chain.doFilter(in, new HttpServletResponseWrapper((HttpServletResponse) out)));
    for (String pattern : List.of("/plain/*", "/layer/*")) {
      server.serve(pattern, agent::serve);
      if (!BARE) server.filter(pattern, new RoveFilter(agent.rove));
    }
    System.out.println(server.start());
    Thread.currentThread().join();
  }

  private Named get(String name) {
    return names.computeIfAbsent(name, unused -> new Named());
  }

  private void serve(HttpServletRequest request, HttpServletResponse response) throws Exception {
    String name = request.getPathInfo().substring(1);
    get(name).flow = BARE ? Flow.fork() : Flow.current();
    get(name + ".request").body = request.getInputStream();
    get(name).response.complete(response);
    get(name).served.get();
  }

  private void step(HttpServletRequest request, HttpServletResponse response) throws IOException {
    Step step = GSON.fromJson(request.getReader(), Step.class);
    Map<String, String> result;
    try {
      result = Map.of("value", Flow.callIn(get(step.flow).flow, () -> ask(step, get(step.name))));
    } catch (Exception e) {
      result = Map.of("error", e.toString());
    }
    response.getOutputStream().write(GSON.toJson(result).getBytes(UTF_8));
  }

  private String ask(Step step, Named named) throws Exception {
    return switch (step.action) {
      case "export" -> rove.export();
      case "answer" -> answer(named);
      case "read" -> summary(read(named.body, step.bytes));
      case "drain" -> summary(named.body.readAllBytes());
      case "stats" -> rove.stats().emitted() + " " + rove.stats().acked() + " " + rove.stats().dropped();
      default -> {
        act(step, named);
        yield "";
      }
    };
  }

  private void act(Step step, Named named) throws Exception {
    switch (step.action) {
      case "begin", "fork" -> named.flow = Flow.fork();
      case "import" -> named.flow = rove.importFlow(step.text);
      case "join" -> named.flow.join();
      case "emit" -> rove.emit("parcel", step.key, step.type);
      case "absorb" -> rove.absorb(step.text);
      case "call" -> {
        named.upload.add(content(step.bytes));
        named.answer = caller.call(step.text, step.bytes > 0 ? named.upload : null);
      }
      case "send" -> named.upload.add(content(step.bytes));
      case "sent" -> named.upload.add(null);
      case "cancel" -> named.body.close();
      case "accept" -> named.response.get();
      case "transaction" -> transact(Objects.requireNonNullElse(step.steps, List.of()));
      case "settle" -> rove.flush(Duration.ofSeconds(30));
      case "close" -> rove.close();
      default -> respond(step, get(step.flow));
    }
  }

  private static void respond(Step step, Named handler) throws Exception {
    HttpServletResponse response = handler.response.getNow(null);
    try {
      if (step.bytes > 0) response.getOutputStream().write(content(step.bytes));
      switch (step.action) {
        case "head" -> {
          response.setStatus(step.status);
          if (step.fields != null) step.fields.forEach(field -> response.addHeader(field.get(0), field.get(1)));
        }
        case "flush" -> response.flushBuffer();
        case "abort" -> handler.served.cancel(false);
        case "write", "end" -> { }
        default -> throw new IllegalArgumentException("unknown step " + step.action);
      }
    } finally {
      if (step.action.equals("end")) handler.served.complete(null);
    }
  }

  private static String answer(Named call) throws Exception {
    Caller.Answer answer = call.answer.get();
    call.body = answer.body();
    Map<String, List<String>> fields = new TreeMap<>(answer.fields());
    fields.keySet().removeIf(name -> name.matches("(?i)date|rove-.*"));
    return answer.status() + " " + fields;
  }

  private void transact(List<Step> steps) throws SQLException {
    DataSource source = Database.at(System.getenv("KIT_DATABASE"));
    try (Connection db = (BARE ? source : Outbox.wrap(rove, source)).getConnection()) {
      db.setAutoCommit(false);
      try {
        for (Step step : steps) {
          if (step.action.equals("rollback")) throw new SQLException("the program has rolled back");
          if (step.action.equals("sql")) Database.execute(db, step.text);
          if (step.action.equals("unseen")) Database.execute(db.getMetaData().getConnection(), step.text);
          if (step.action.equals("direct")) rove.emit("parcel", step.key, step.type);
          if (step.action.equals("emit") && !BARE) Outbox.emit(db, "parcel", step.key, step.type);
        }
        db.commit();
      } finally {
        db.rollback();
      }
    }
  }

  /** Unlike {@code readNBytes(int)}, it does not end with a read of no bytes, at which some streams wait for more. */
  private static byte[] read(InputStream body, int size) throws IOException {
    byte[] data = new byte[size];
    return Arrays.copyOf(data, body.readNBytes(data, 0, size));
  }

  private static byte[] content(int size) {
    return Arrays.copyOf("rove".repeat(size / 4 + 1).getBytes(UTF_8), size);
  }

  private static String summary(byte[] data) {
    return data.length + " " + Integer.toUnsignedString(TokenWriter.checksum(data, data.length));
  }
}
