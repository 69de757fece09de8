package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** A connection to a drainer. One thread dials and reads, and another writes, so no method waits for the network. */
final class Line {
  static final int LOCAL = -1;

  private static final int MAX_HEAD_BYTES = 16 << 10;
  private static final int MAX_BACKLOG_BYTES = 16 << 20;

  /** Which of the URLs was dialled, or {@link #LOCAL}. */
  final int index;
  /** The dead neighbour's ring that it is for, or null. */
  final Orphan orphan;
  /** Why it has ended, or null. */
  volatile String endedBy;
  /** Some of that ring has left, or a frame has come, since the pump last cleared this. */
  volatile boolean moved;

  // The rest of what is not private is the pump's.
  boolean open;
  /** How long an answer has been owed, or -1. */
  long waited = -1;
  long sent;
  long room;
  long want;

  private final Keeper keeper;
  private final BlockingQueue<byte[]> unwritten = new LinkedBlockingQueue<>();
  private final AtomicLong backlog = new AtomicLong();
  private AutoCloseable connection;
  private volatile Thread writer;

  /** Is called on the line's own threads. */
  interface Keeper {
    void opened(Line line);

    void receive(Line line, Frame frame) throws IOException;

    void ended();
  }

  private interface Loop {
    void run() throws IOException, InterruptedException;
  }

  private interface Sink {
    void write(byte[] data) throws IOException;
  }

  Line(Keeper keeper, int index, Orphan orphan) {
    this.keeper = keeper;
    this.index = index;
    this.orphan = orphan;
  }

  boolean isDialled() {
    return index != LOCAL;
  }

  void accept(SocketChannel channel) {
    connection = channel;
    InputStream in = new BufferedInputStream(Channels.newInputStream(channel));
    start("reader", () -> read(in, data -> channel.write(ByteBuffer.wrap(data))));
  }

  void dial(Settings settings) {
    Socket plain = new Socket();
    connection = plain; // the one below any TLS, whose own closing could block
    waited = 0;
    start("reader", () -> {
      URI url = settings.nodes().get(index);
      Socket socket = connect(plain, url, settings);
      String bearer = settings.token().isEmpty() ? "" : "Authorization: Bearer " + settings.token() + "\r\n";
      socket.getOutputStream().write(("GET " + url.getRawPath().replaceAll("/$", "") + "/v1/stream HTTP/1.1\r\nHost: "
          + url.getRawAuthority() + "\r\nConnection: Upgrade\r\nUpgrade: rove-ring/1\r\n" + bearer + "\r\n").getBytes(UTF_8));
      InputStream in = new BufferedInputStream(socket.getInputStream());
      readUpgrade(in);
      read(in, socket.getOutputStream()::write);
    });
  }

  private Thread start(String job, Loop loop) {
    Thread thread = Threads.daemon(job, () -> {
      String cause = "the line has ended";
      try {
        loop.run();
      } catch (IOException | InterruptedException | IllegalArgumentException e) {
        cause = e instanceof ProtocolException || e instanceof EOFException ? e.getMessage() : e.toString();
      } finally {
        end(cause);
      }
    });
    thread.start();
    return thread;
  }

  private void read(InputStream in, Sink out) throws IOException {
    keeper.opened(this);
    writer = start("writer", () -> {
      while (endedBy == null) {
        byte[] piece = orphan != null && unwritten.isEmpty() ? orphan.next() : null;
        if (piece != null) send(Frame.FILE, piece);
        byte[] data = unwritten.take();
        out.write(data);
        backlog.addAndGet(-data.length);
        moved = true;
      }
    });
    if (endedBy != null) writer.interrupt();
    while (endedBy == null) keeper.receive(this, Frame.read(in));
  }

  private static Socket connect(Socket socket, URI url, Settings settings) throws IOException {
    String host = Settings.hostOf(url);
    int port = Settings.portOf(url);
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    socket.connect(new InetSocketAddress(host, port));
    if (url.getScheme().equals("http")) return socket;
    SSLSocketFactory factory =
        settings.tls() == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : settings.tls().getSocketFactory();
    SSLSocket secure = (SSLSocket) factory.createSocket(socket, host, port, true);
    SSLParameters parameters = secure.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secure.setSSLParameters(parameters);
    return secure;
  }

  private static void readUpgrade(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0 || head.length() > MAX_HEAD_BYTES) throw new ProtocolException("it sent no HTTP answer");
      head.append((char) next);
    }
    String status = head.substring(0, head.indexOf("\r\n"));
    if (!status.startsWith("HTTP/1.1 101")) {
      String body = new String(in.readNBytes(Math.min(in.available(), 512)), UTF_8);
      String advice = status.startsWith("HTTP/1.1 400") ? "; if it is of an earlier release, upgrade the nodes first" : "";
      throw new ProtocolException("it answered " + Json.of(status + ": " + body.strip()) + advice);
    }
  }

  /** Queues a frame. The caller bounds them, by the drainer's room or by {@link #isClogged}. */
  void send(int kind, byte[] payload) {
    byte[] frame = new Frame(kind, payload).encode();
    backlog.addAndGet(frame.length);
    unwritten.add(frame);
  }

  boolean isClogged() {
    return backlog.get() > MAX_BACKLOG_BYTES;
  }

  /** The first cause stands. */
  void end(String cause) {
    if (endedBy == null) endedBy = cause;
    keeper.ended();
    if (writer != null) writer.interrupt();
    close(connection);
  }

  static void close(AutoCloseable part) {
    try {
      part.close();
    } catch (Exception e) {
      // It is of no more use either way.
    }
  }
}
