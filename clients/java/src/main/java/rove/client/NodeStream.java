package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** A stream to a node. One thread dials and reads, and another writes, so no method waits for the network. */
final class NodeStream {
  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int MAX_BACKLOG_BYTES = 16 << 20;
  private static final byte[] FAREWELL = new Frame(Frame.FAREWELL).encode();

  private final URI url;
  private final Settings settings;
  private final Listener listener;
  private final Socket socket = new Socket();
  private final BlockingQueue<byte[]> unwritten = new LinkedBlockingQueue<>();
  private final AtomicLong backlog = new AtomicLong();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** Is called on the stream's own threads. */
  interface Listener {
    void receive(Frame frame) throws IOException;

    void end(String cause);
  }

  private interface Loop {
    void run() throws IOException, InterruptedException;
  }

  NodeStream(URI url, Settings settings, Listener listener) {
    this.url = url;
    this.settings = settings;
    this.listener = listener;
  }

  void dial() {
    start("reader", this::read);
  }

  private void start(String job, Loop loop) {
    Threads.daemon(job, () -> {
      String cause = "the stream has ended";
      try {
        loop.run();
      } catch (IOException | InterruptedException | IllegalArgumentException e) {
        cause = e instanceof ProtocolException || e instanceof EOFException ? e.getMessage() : e.toString();
      } finally {
        listener.end(cause);
        close();
      }
    }).start();
  }

  private void read() throws IOException {
    Socket connected = connect();
    OutputStream out = connected.getOutputStream();
    String bearer = settings.token().isEmpty() ? "" : "Authorization: Bearer " + settings.token() + "\r\n";
    out.write(("GET " + url.getRawPath().replaceAll("/$", "") + "/v1/stream HTTP/1.1\r\nHost: " + url.getRawAuthority()
        + "\r\nConnection: Upgrade\r\nUpgrade: rove-stream/1\r\nRove-Deciding: 1\r\nRove-Notes: 1\r\n" + bearer + "\r\n")
        .getBytes(UTF_8));
    InputStream in = new BufferedInputStream(connected.getInputStream());
    readUpgrade(in);
    start("writer", () -> write(out));
    while (!closed.isDone()) listener.receive(Frame.read(in));
  }

  private Socket connect() throws IOException {
    var address = url.toURL(); // unlike a URI, it takes a host with an underscore
    int port = address.getPort() < 0 ? address.getDefaultPort() : address.getPort();
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.connect(new InetSocketAddress(address.getHost(), port));
    if (url.getScheme().equals("http")) return socket;
    SSLSocketFactory factory =
        settings.tls() == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : settings.tls().getSocketFactory();
    SSLSocket secure = (SSLSocket) factory.createSocket(socket, address.getHost(), port, true);
    SSLParameters parameters = secure.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secure.setSSLParameters(parameters);
    return secure;
  }

  private void readUpgrade(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0 || head.length() > MAX_HEAD_BYTES) throw new ProtocolException("it sent no HTTP answer");
      head.append((char) next);
    }
    String status = head.substring(0, head.indexOf("\r\n"));
    if (!status.startsWith("HTTP/1.1 101")) {
      String body = new String(in.readNBytes(Math.min(in.available(), 512)), UTF_8);
      throw new ProtocolException("it answered " + Json.of(status + ": " + body.strip()));
    }
    if (field(head, "Rove-Notes").isEmpty()) {
      throw new ProtocolException("it is of an earlier release: upgrade the nodes first");
    }
    settings.sealer().inform(field(head, "Rove-Context-Secret"));
  }

  private static String field(CharSequence head, String name) {
    Matcher line = Pattern.compile("(?i)\r\n" + name + ":([^\r]*)").matcher(head);
    return line.find() ? line.group(1).strip() : "";
  }

  private void write(OutputStream out) throws IOException, InterruptedException {
    byte[] data;
    do {
      data = unwritten.take();
      out.write(data);
      backlog.addAndGet(-data.length);
    } while (data != FAREWELL);
  }

  /** Queues encoded frames. The caller bounds them, by its window or by {@link #isClogged}. */
  void send(byte[] frames) {
    backlog.addAndGet(frames.length);
    unwritten.add(frames);
  }

  boolean isClogged() {
    return backlog.get() > MAX_BACKLOG_BYTES;
  }

  /** Tells the node that no event is lost with the stream, and closes it within a second. */
  CompletableFuture<Void> leave() {
    send(FAREWELL);
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run).execute(this::close);
    return closed;
  }

  void close() {
    try {
      socket.close(); // the one below any TLS, whose own closing could block
    } catch (IOException e) {
      // It is of no more use either way.
    }
    unwritten.add(FAREWELL); // wakes the writer, whose write then fails
    closed.complete(null);
  }
}
