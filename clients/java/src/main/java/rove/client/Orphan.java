package rove.client;

import static rove.client.RingFile.HEADER_BYTES;
import static rove.client.RingFile.SLOT_BYTES;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.zip.CRC32;

/** The ring of a neighbour that has ended. Its methods throw once another has delivered it. */
final class Orphan {
  private static final int CHECK_AT = Ring.PROGRESS_BYTES - Integer.BYTES;

  final String stem;

  /** The offsets of the slots that are still to be sent, by their numbers. It is null before the header. */
  private TreeMap<Long, Long> slots;
  private long size;
  private boolean ended;

  Orphan(String stem) {
    this.stem = stem;
  }

  /** The stems of this user's rings that have a prefix, and whose writers have ended. */
  static List<String> stemsWith(String prefix, String own) {
    File start = new File(prefix);
    String[] names = start.getParentFile().list((folder, name) -> name.startsWith(start.getName()) && name.endsWith(".ring"));
    if (names == null) return List.of();
    return Arrays.stream(names).map(name -> start.getParent() + "/" + name.substring(0, name.lastIndexOf('.')))
        .filter(stem -> !stem.equals(prefix + own) && refuses(stem) && !isLocked(stem)).toList();
  }

  private static boolean refuses(String stem) {
    Path file = Path.of(stem + ".ring");
    try (SocketChannel probe = SocketChannel.open(StandardProtocolFamily.UNIX)) {
      if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) return false;
      if (!Place.user().equals(Files.getAttribute(file, "unix:uid", LinkOption.NOFOLLOW_LINKS))) return false;
      probe.configureBlocking(false);
      probe.connect(UnixDomainSocketAddress.of(stem + ".sock"));
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    }
  }

  /** A writer whose program has closed its descriptors still has a lock. */
  private static boolean isLocked(String stem) {
    try (FileChannel file = FileChannel.open(Path.of(stem + ".ring"))) {
      return file.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (IOException | OverlappingFileLockException e) {
      return false; // the kernel has no such locks, or another client of this process has just got one
    }
  }

  /** A kill may have torn it. */
  private static long freeOf(byte[] data, int offset) {
    CRC32 crc = new CRC32();
    crc.update(data, offset, CHECK_AT);
    ByteBuffer numbers = Decoder.littleEndian(data);
    return numbers.getInt(offset + CHECK_AT) == (int) crc.getValue() ? numbers.getLong(offset) : 0;
  }

  private byte[] read(long offset, long count, int length) throws IOException {
    byte[] data = new byte[length];
    try (RandomAccessFile file = new RandomAccessFile(stem + ".ring", "r")) {
      file.seek(offset);
      file.readFully(data, 0, (int) Math.min(count, length));
    }
    return data;
  }

  /** The payload of its next {@code file} frame, or null after the last. */
  byte[] next() throws IOException {
    if (slots == null) {
      slots = new TreeMap<>();
      size = Files.size(Path.of(stem + ".ring"));
      if (size >= HEADER_BYTES) return begin();
    }
    if (!slots.isEmpty()) {
      long at = slots.pollFirstEntry().getValue();
      return read(at, size - at, SLOT_BYTES);
    }
    if (ended) return null;
    ended = true;
    return new byte[0];
  }

  private byte[] begin() throws IOException {
    byte[] header = read(0, HEADER_BYTES, HEADER_BYTES);
    long free = Math.max(freeOf(header, Ring.DRAINED_AT), freeOf(header, Ring.PUMPED_AT));
    for (long at = HEADER_BYTES; at < size; at += SLOT_BYTES) {
      long number = Decoder.littleEndian(read(at, size - at, Long.BYTES)).getLong();
      if (number > free / Ring.BLOCK_BYTES) slots.putIfAbsent(number, at);
      if (number != 0 && at + SLOT_BYTES > size) header[Ring.IN_MEMORY_AT] = 1;
    }
    return header;
  }

  /** Lets the next adoption go on from there. */
  void store(byte[] progress) throws IOException {
    if (freeOf(progress, 0) <= freeOf(read(Ring.PUMPED_AT, progress.length, progress.length), 0)) return;
    try (FileChannel file = FileChannel.open(Path.of(stem + ".ring"), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.wrap(progress), Ring.PUMPED_AT);
    }
  }
}
