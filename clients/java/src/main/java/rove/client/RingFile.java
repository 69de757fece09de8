package rove.client;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.StandardProtocolFamily;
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
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A ring's file, and the socket that shows that its writer lives. */
final class RingFile {
  static final int HEADER_BYTES = 4096;
  static final int SLOT_BYTES = 65_536;
  static final int ASLEEP_AT = 16;

  /** Slots leave one of so many parts of their tmpfs to other programs, and headers half of that. */
  private static final int SPARE_SHARE = 4;
  private static final int MAX_SLOTS = 1 << 14;
  private static final long REST_NANOS = 250_000_000;
  private static final byte[] EMPTY_SLOT = new byte[SLOT_BYTES];

  final String stem;
  /** Only the header and the slots that were added may be touched. */
  final ByteBuffer memory;

  private final Place place;
  private final List<AutoCloseable> parts = new ArrayList<>();
  private final RandomAccessFile file; // which, unlike a channel, no interrupt closes
  private final Selector selector;
  private int size = HEADER_BYTES;

  /** Throws, and leaves nothing behind, if there can be none. */
  RingFile(Place place, Settings settings, byte[] header) throws IOException {
    this.place = place;
    stem = place.prefix + settings.process();
    if (!Files.getFileStore(place.folder.toPath()).type().equals("tmpfs")) throw new IOException("it is not on tmpfs");
    if (!hasRoom(2 * SPARE_SHARE)) throw new IOException("its tmpfs is nearly full");
    boolean interrupted = Thread.interrupted();
    try {
      selector = keep(Selector.open());
      bind();
      Path path = Files.createFile(Path.of(stem + ".new"), Place.mode("rw-------"));
      file = keep(new RandomAccessFile(path.toFile(), "rw"));
      long slots = Math.min(3 * settings.noticeLimit() / SLOT_BYTES + 64, MAX_SLOTS);
      memory = file.getChannel().map(FileChannel.MapMode.READ_WRITE, 0, HEADER_BYTES + slots * SLOT_BYTES);
      memory.order(ByteOrder.LITTLE_ENDIAN);
      file.setLength(0); // mapping has made it as long as it may get
      file.write(header);
      Files.setPosixFilePermissions(path, place.permissions);
      Files.move(path, Path.of(stem + ".ring"));
    } catch (IOException | RuntimeException e) {
      close();
      remove(stem);
      throw e;
    } finally {
      if (interrupted) Thread.currentThread().interrupt();
    }
  }

  /** The socket gets its name only once it listens, since a refusal would show a death. */
  private void bind() throws IOException {
    Path path = Path.of(stem + ".bind");
    ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
    try {
      listener.bind(UnixDomainSocketAddress.of(path)).configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
      Files.setPosixFilePermissions(path, place.permissions);
      Files.move(path, Path.of(stem + ".sock"), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      listener.close();
      throw e;
    }
    keep(listener);
    selector.wakeup();
  }

  /** Makes the socket anew if something has deleted it. */
  void mend() throws IOException {
    if (!new File(stem + ".sock").exists() && isLinked() && place.folder.canWrite()) bind();
  }

  /** Whether a drainer can still find the file. */
  boolean isLinked() {
    return new File(stem + ".ring").exists();
  }

  private <T extends AutoCloseable> T keep(T part) {
    parts.add(part);
    return part;
  }

  static void remove(String stem) {
    for (String suffix : List.of(".ring", ".new", ".sock", ".bind")) new File(stem + suffix).delete();
  }

  private boolean hasRoom(int share) {
    long total = place.folder.getTotalSpace();
    return total == 0 || place.folder.getUsableSpace() - SLOT_BYTES >= total / share;
  }

  /** Returns null if the file may not grow. */
  ByteBuffer addSlot() {
    if (size == memory.capacity() || !hasRoom(SPARE_SHARE) || !write(EMPTY_SLOT, SLOT_BYTES, size)) return null;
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
}
