package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.URI;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** A ring's file and socket, and those of its neighbours. docs/reference/ring.md says where they lie. */
final class RingFile {
  static final int HEADER_BYTES = 4096;
  static final int SLOT_BYTES = 65_536;
  static final int ASLEEP_AT = 16;

  /** Rings leave one of so many parts of their tmpfs to other programs. */
  private static final int SPARE_SHARE = 4;
  private static final int MAX_SLOTS = 1 << 14;
  private static final int SETGID = 0x400;
  private static final long REST_NANOS = 250_000_000;
  private static final byte[] EMPTY_SLOT = new byte[SLOT_BYTES];

  final boolean expectsDrainer;
  final String stem;
  final String neighbourhood;
  /** Only the header and the slots that were added may be touched. */
  final ByteBuffer memory;

  private final String prefix;
  private final File folder;
  private final List<AutoCloseable> parts = new ArrayList<>();
  private final RandomAccessFile file; // which, unlike a channel, no interrupt closes
  private final Set<PosixFilePermission> permissions;
  private final Selector selector;
  private int size = HEADER_BYTES;

  /** Throws, and leaves nothing behind, if there can be none. */
  RingFile(Settings settings, byte[] header) throws IOException {
    String start = startOfStem(settings);
    CRC32 crc = new CRC32();
    crc.update(settings.address().getBytes(UTF_8));
    expectsDrainer = start.endsWith("/");
    prefix = String.format("%s%08x.", start, crc.getValue());
    stem = prefix + settings.process();
    folder = new File(stem).getParentFile();
    if (!Files.getFileStore(folder.toPath()).type().equals("tmpfs")) throw new IOException("it is not on tmpfs");
    if (!hasRoom()) throw new IOException("its tmpfs is nearly full");
    Map<String, Object> about = Files.readAttributes(folder.toPath(), "unix:mode,dev,ino");
    permissions = mode(((int) about.get("mode") & SETGID) != 0 ? "rw-rw----" : "rw-------").value();
    neighbourhood = user() + " " + about.get("dev") + " " + about.get("ino");
    boolean interrupted = Thread.interrupted();
    try {
      selector = keep(Selector.open());
      bind();
      Path path = Files.createFile(Path.of(stem + ".new"), mode("rw-------"));
      file = keep(new RandomAccessFile(path.toFile(), "rw"));
      long slots = Math.min(3 * settings.noticeLimit() / SLOT_BYTES + 64, MAX_SLOTS);
      memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES + slots * SLOT_BYTES);
      memory.order(ByteOrder.LITTLE_ENDIAN);
      file.setLength(0); // mapping has made it as long as it may get
      file.write(header);
      Files.setPosixFilePermissions(path, permissions);
      Files.move(path, Path.of(stem + ".ring"));
    } catch (IOException | RuntimeException e) {
      close();
      remove(stem);
      throw e;
    } finally {
      if (interrupted) Thread.currentThread().interrupt();
    }
  }

  private void bind() throws IOException {
    ServerSocketChannel listener = keep(ServerSocketChannel.open(StandardProtocolFamily.UNIX));
    listener.bind(UnixDomainSocketAddress.of(stem + ".sock")).configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    selector.wakeup();
    Files.setPosixFilePermissions(Path.of(stem + ".sock"), permissions);
  }

  /** Makes the socket anew if something has deleted it. */
  void mend() throws IOException {
    if (!new File(stem + ".sock").exists() && new File(stem + ".ring").exists() && folder.canWrite()) bind();
  }

  private static Object user() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  private static String startOfStem(Settings settings) throws IOException {
    if (!settings.spool().isEmpty()) {
      Path spool = Path.of(settings.spool()).toAbsolutePath();
      return Files.createDirectories(spool, mode("rwx------")) + "/";
    }
    if (Files.isDirectory(Path.of("/run/rove"), LinkOption.NOFOLLOW_LINKS)) return "/run/rove/";
    URI first = settings.nodes().get(0);
    Object network = Files.getAttribute(Path.of("/proc/self/ns/net"), "unix:ino");
    String shared = "/dev/shm/rove-" + network + "-" + Settings.portOf(first);
    boolean loopback = Settings.hostOf(first).matches("localhost|\\[::1]|127(\\.\\d+){3}");
    return shared + (loopback && Files.isDirectory(Path.of(shared), LinkOption.NOFOLLOW_LINKS) ? "/" : ".");
  }

  private static FileAttribute<Set<PosixFilePermission>> mode(String text) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(text));
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.add(part);
    return part;
  }

  static void remove(String stem) {
    for (String suffix : List.of(".ring", ".new", ".sock")) new File(stem + suffix).delete();
  }

  private boolean hasRoom() {
    long total = folder.getTotalSpace();
    return total == 0 || folder.getUsableSpace() - SLOT_BYTES >= total / SPARE_SHARE;
  }

  /** Returns null if the file may not grow. */
  ByteBuffer addSlot() {
    if (size == memory.capacity() || !hasRoom() || !write(EMPTY_SLOT, SLOT_BYTES, size)) return null;
    size += SLOT_BYTES;
    return memory.slice(size - SLOT_BYTES, SLOT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  void ringBell() {
    write(EMPTY_SLOT, 1, ASLEEP_AT);
  }

  private boolean write(byte[] data, int length, int offset) {
    try {
      file.seek(offset);
      file.write(data, 0, length);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Takes connections until it is closed. It outlives any error, since without its socket the writer would seem dead. */
  void listen(Consumer<SocketChannel> taker) {
    while (true) {
      try {
        selector.select();
        Thread.interrupted();
        for (SelectionKey key : selector.selectedKeys()) {
          SocketChannel channel = ((ServerSocketChannel) key.channel()).accept();
          if (channel != null) taker.accept(channel);
        }
        selector.selectedKeys().clear();
      } catch (ClosedSelectorException e) {
        return;
      } catch (IOException | VirtualMachineError e) {
        LockSupport.parkNanos(REST_NANOS);
      }
    }
  }

  void close() {
    parts.forEach(Line::close);
  }

  /** The stems of this user's rings for the same address, whose writers have ended. */
  List<String> deadNeighbours() {
    try (Stream<Path> paths = Files.list(folder.toPath())) {
      return paths.map(Path::toString).filter(path -> path.startsWith(prefix) && path.endsWith(".ring"))
          .map(path -> path.substring(0, path.lastIndexOf('.'))).filter(other -> !other.equals(stem) && isOrphan(other)).toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  private static boolean isOrphan(String stem) {
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      if (!user().equals(Files.getAttribute(Path.of(stem + ".ring"), "unix:uid", LinkOption.NOFOLLOW_LINKS))) return false;
      probe.configureBlocking(false);
      probe.connect(UnixDomainSocketAddress.of(stem + ".sock"));
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }
}
