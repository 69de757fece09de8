package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Stands in for a node and its drainer. It takes events as its policy says, and works out an event's past as a cluster would. */
final class FakeNode implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int RECORD_OVERHEAD = 17;

  final List<Event> events = Collections.synchronizedList(new ArrayList<>());
  /** The records of other kinds. */
  final List<Frame> frames = new CopyOnWriteArrayList<>();
  final List<RoveException> errors = new CopyOnWriteArrayList<>();
  final String url;
  /** Says whether to take an event. If not, it is asked again at the next frame, and keeps silent meanwhile. */
  volatile Predicate<Event> policy = event -> true;
  /** Its answer to a dial, or 0 while it takes no lines. */
  volatile int status = 101;
  volatile String secret = "";

  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Rove> clients = new CopyOnWriteArrayList<>();

  FakeNode() throws IOException {
    url = "http://127.0.0.1:" + listener.getLocalPort();
    Threads.daemon("node", this::accept).start();
  }

  static void eventually(BooleanSupplier holds) throws InterruptedException {
    while (!holds.getAsBoolean()) Thread.sleep(5); // until JUnit's own timeout
  }

  /** A client that ends with this node. */
  Rove client(UnaryOperator<Options> setUp) {
    Rove client = new Rove(setUp.apply(new Options().nodes(url).spool("off").onError(errors::add)));
    clients.add(client);
    return client;
  }

  Rove client() {
    return client(options -> options);
  }

  private void accept() {
    try (Socket socket = listener.accept()) {
      sockets.add(socket);
      Threads.daemon("node", this::accept).start();
      InputStream in = new BufferedInputStream(socket.getInputStream());
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0 && head.length() < 1000) head.append((char) in.read());
      int answer = status;
      if (answer == 0) return;
      OutputStream out = socket.getOutputStream();
      socket.setTcpNoDelay(true);
      out.write(("HTTP/1.1 " + answer + " So\r\n\r\n").getBytes(UTF_8));
      if (answer == 101) serve(in, out);
    } catch (IOException e) {
      // The client or the test has ended it.
    }
  }

  private void serve(InputStream in, OutputStream out) throws IOException {
    out.write(new Frame(Frame.SECRET, secret.getBytes(UTF_8)).encode());
    out.write(new Frame(Frame.HELLO, new Encoder().uint(1).uint(0).bytes()).encode());
    ByteBuffer header = Decoder.littleEndian(Frame.read(in).payload());
    Ring.Progress before = Ring.Progress.at(header, 192);
    Deque<Frame> waiting = new ArrayDeque<>();
    ByteBuffer unread = ByteBuffer.allocate(0);
    long settled = before.free();
    long acked = before.acked();
    while (true) {
      Frame frame = Frame.read(in);
      if (frame.kind() == Frame.BYTES) unread = cut(unread, frame.payload(), waiting);
      for (; !waiting.isEmpty() && take(waiting.peek()); settled += RECORD_OVERHEAD + waiting.remove().payload().length) {
        if (waiting.peek().kind() == Frame.EVENTS && waiting.peek().payload()[0] != Event.DROPPED) acked++;
      }
      ByteBuffer progress = Decoder.littleEndian(new byte[Ring.PROGRESS_BYTES]);
      progress.putLong(settled).putLong(settled).putLong(settled).putLong(settled + (1 << 20)).putLong(acked);
      if (waiting.isEmpty()) out.write(new Frame(Frame.PROGRESS, progress.array()).encode());
    }
  }

  /** Adds the whole records that a frame of bytes completes, and returns the rest. */
  private static ByteBuffer cut(ByteBuffer unread, byte[] payload, Deque<Frame> records) throws ProtocolException {
    Decoder head = new Decoder(payload);
    int start = new Encoder().uint(head.uint()).uint(head.uint()).length();
    ByteBuffer data = Decoder.littleEndian(new byte[unread.remaining() + payload.length - start]);
    data.put(unread).put(payload, start, payload.length - start).flip();
    while (data.remaining() > Long.BYTES && data.remaining() >= Long.BYTES + data.getInt(data.position())) {
      int at = data.position();
      int end = at + Long.BYTES + data.getInt(at);
      records.add(new Frame(data.get(at + RECORD_OVERHEAD - 1), Arrays.copyOfRange(data.array(), at + RECORD_OVERHEAD, end)));
      data.position(end);
    }
    return data;
  }

  private boolean take(Frame record) throws ProtocolException {
    if (record.kind() != Frame.EVENTS) return frames.add(record);
    Event event = readEvent(new Decoder(record.payload()));
    return policy.test(event) && events.add(event);
  }

  private static Event readEvent(Decoder in) throws ProtocolException {
    int flags = (int) in.uint();
    Key key = new Key(in.text(), in.text());
    Entry id = new Entry(in.text(), in.uint());
    String type = in.text();
    Clock after = new Clock(key, new ArrayList<>(), in.uint());
    for (long left = in.uint(); left > 0; left--) after.latest().add(new Entry(in.text(), in.uint()));
    return new Event(flags, id, type, after, in.text());
  }

  List<Frame> framesOf(int kind) {
    return frames.stream().filter(frame -> frame.kind() == kind).toList();
  }

  void awaitError(String text) throws InterruptedException {
    eventually(() -> errors.stream().anyMatch(error -> error.getMessage().contains(text)));
  }

  /** The latest event of a type, once all clients have flushed. */
  Event event(String type) {
    clients.forEach(client -> client.flush(PATIENCE));
    return List.copyOf(events).stream().filter(event -> event.type().equals(type)).reduce((a, b) -> b).orElseThrow();
  }

  /** The sorted types of all that the latest event of a type follows, behind a "?" if it is unsure. */
  String past(String type) throws ProtocolException {
    Event event = event(type);
    Past past = new Past(event.after().key());
    past.addBefore(event);
    Set<String> types = new TreeSet<>(past.sure.values());
    if (!past.sure.keySet().containsAll(past.possible)) types.add("?");
    return String.join(" ", types);
  }

  private final class Past {
    final Map<Entry, String> sure = new HashMap<>();
    final Set<Entry> possible = new HashSet<>();
    private final Set<List<?>> visited = new HashSet<>();
    private final Key key;

    Past(Key key) {
      this.key = key;
    }

    void addBefore(Event event) throws ProtocolException {
      if (event.id().seq() > 1) add(new Entry(event.id().source(), event.id().seq() - 1), true);
      for (Entry entry : event.after().latest()) add(entry, true);
    }

    private void add(Entry entry, boolean surely) throws ProtocolException {
      if (!visited.add(List.of(entry, surely)) || entry.source().startsWith("?lost:")) return; // a cause comes beside LOST
      if (entry.isReference()) {
        ask(entry, surely);
      } else if (!surely || entry.equals(Entry.LOST)) {
        possible.add(entry);
      } else {
        Event event = List.copyOf(events).stream()
            .filter(known -> known.id().equals(entry) && known.after().key().equals(key)).findAny().orElseThrow();
        sure.put(entry, event.type());
        addBefore(event);
      }
    }

    private void ask(Entry reference, boolean surely) throws ProtocolException {
      String[] names = reference.source().split("\\?");
      Rove writer = clients.stream().filter(one -> one.tokens.settings.process().equals(names[1])).findAny().orElseThrow();
      Decoder reply = new Decoder(writer.tokens.notes.reply(new Frame.Question(0, names[1], Long.parseLong(names[2]), 0, key)));
      Decoder.require(reply.uint() == 0 && reply.uint() != Notes.State.UNKNOWN.ordinal());
      for (long left = reply.uint(); left > 0; left--) {
        boolean matches = reply.uint() == reference.seq();
        for (Entry entry : TokenReader.parse(reply.text(), null).clock(key).latest()) add(entry, surely && matches);
      }
    }
  }

  /** Ends its lines, and takes no more. */
  void stop() throws IOException {
    status = 0;
    for (Socket socket : sockets) socket.close();
  }

  @Override
  public void close() throws IOException {
    for (Rove client : clients) {
      try {
        client.close(Duration.ZERO);
      } catch (RoveException e) {
        // The test has checked all that it cares about.
      }
    }
    listener.close();
    stop();
  }
}
