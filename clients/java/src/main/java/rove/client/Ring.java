package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32;

/** The records of one client, as docs/reference/ring.md gives them. The ledger's monitor guards it. */
final class Ring {
  static final int PROGRESS_BYTES = 128;
  static final int BLOCK_BYTES = RingFile.SLOT_BYTES - Long.BYTES;
  static final int IN_MEMORY_AT = 17;
  static final int DRAINED_AT = 64;
  static final int PUMPED_AT = 192;
  /** What a record takes beside its payload. */
  static final int OVERHEAD = 17;

  private static final int HEAD_BYTES = 8;
  private static final int GREETING_AT = 320;
  private static final int ENTITIES_AT = 2048;

  /** It is null if no file was sought, or this system has no place for one. */
  Place place;
  /** It is null while the whole ring is in memory. */
  RingFile file;
  long tail;
  /** The greatest of each number that any drainer has given. */
  Progress progress = Progress.at(ByteBuffer.allocate(PROGRESS_BYTES), 0);
  /** Counts the blocks that are neither free nor in the file. */
  int inMemory;

  private final int salt;
  private final Settings settings;
  private final TreeMap<Long, ByteBuffer> slots = new TreeMap<>();
  private final Deque<ByteBuffer> spare = new ArrayDeque<>();
  private final CRC32 crc = new CRC32();
  private ByteBuffer header;

  record Progress(long free, long settled, long read, long room, long acked, long conflicts, long dropped, long refused) {
    static Progress at(ByteBuffer data, int offset) {
      long[] numbers = new long[8];
      for (int i = 0; i < numbers.length; i++) numbers[i] = data.getLong(offset + i * Long.BYTES);
      return new Progress(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], numbers[5], numbers[6], numbers[7]);
    }
  }

  Ring(Settings settings, int salt) {
    this.salt = salt;
    this.settings = settings;
    header = Decoder.littleEndian(encodeHeader(settings, salt, nameClock()));
    Exception failure = makeFile();
    if (failure == null || settings.spool().isEmpty()) return;
    settings.errors().report(RoveException.Code.CONNECTION,
        "events are kept in memory, since " + settings.spool() + " can hold no ring: " + failure.getMessage());
  }

  static String nameClock() {
    try {
      return Sealer.bootId() + "\n" + String.join("\n", Files.readAllLines(Path.of("/proc/self/timens_offsets")));
    } catch (IOException e) {
      return Sealer.bootId();
    }
  }

  /** Returns why it could not, or null. */
  private Exception makeFile() {
    if (settings.spool().equals("off")) return null;
    try {
      place = new Place(settings);
      file = new RingFile(place, settings, header());
      header = file.memory;
      return null;
    } catch (IOException | RuntimeException e) {
      return e;
    }
  }

  /** Makes the file anew if no drainer could find it. */
  void mend() {
    if (file != null && !file.isLinked()) {
      look();
      slots.replaceAll((block, slot) -> slot.isDirect() ? move(slot, Decoder.littleEndian(new byte[RingFile.SLOT_BYTES])) : slot);
      close();
    }
    if (file == null) makeFile();
  }

  /** Moves those that are in memory to the file, as far as that has room. */
  void storeBlocks() {
    if (inMemory == 0) return;
    for (Map.Entry<Long, ByteBuffer> block : slots.entrySet()) {
      if (block.getValue().isDirect()) continue;
      ByteBuffer slot = findSlot();
      if (slot == null) return;
      block.setValue(move(block.getValue(), slot));
    }
  }

  /** Copies a block from memory to the file, or back. Its number comes last. */
  private ByteBuffer move(ByteBuffer from, ByteBuffer to) {
    to.put(Long.BYTES, from, Long.BYTES, BLOCK_BYTES).putLong(0, from.getLong(0));
    countMemory(to.isDirect() ? -1 : 1);
    return to;
  }

  /** Lets go of the file, which a drainer may then cut short. */
  void close() {
    if (file == null) return;
    header = Decoder.littleEndian(header());
    spare.clear();
    file.close();
    file = null;
  }

  static byte[] encodeHeader(Settings settings, int salt, String boot) {
    String token = settings.token();
    byte[] proof = token.isEmpty() ? new byte[0] : Sealer.hmac(token.getBytes(UTF_8), "rove ring " + settings.process());
    Encoder greeting = new Encoder().text(settings.process()).text(settings.address()).text(boot).uint(proof.length).raw(proof);
    greeting.uint(settings.bufferBytes()).uint(Math.min(settings.giveUp(), 1L << 40)).uint(settings.window());
    return Decoder.littleEndian(new byte[RingFile.HEADER_BYTES])
        .put("rovring1".getBytes(UTF_8)).putInt(salt).put(GREETING_AT, greeting.bytes()).array();
  }

  /** The time that records have, in microseconds. */
  static long now() {
    return System.nanoTime() / 1000;
  }

  byte[] header() {
    byte[] copy = new byte[RingFile.HEADER_BYTES];
    header.get(0, copy);
    return copy;
  }

  long used() {
    return tail - progress.free;
  }

  void append(int kind, byte[] payload) {
    append(kind, payload, Long.MAX_VALUE);
  }

  /** Returns false if the record would end more than a limit past the free bytes. */
  boolean append(int kind, byte[] payload, long limit) {
    ByteBuffer record = Decoder.littleEndian(new byte[OVERHEAD + payload.length]);
    if (used() + record.capacity() > limit) look();
    if (used() + record.capacity() > limit) return false;
    store(record.position(HEAD_BYTES).putLong(now()).put((byte) kind).put(payload));
    return true;
  }

  /** Appends a record that a drainer has given back. */
  void appendBody(byte[] body) {
    store(Decoder.littleEndian(new byte[HEAD_BYTES + body.length]).put(HEAD_BYTES, body));
  }

  private void store(ByteBuffer record) {
    int size = record.capacity();
    crc.reset();
    crc.update(record.array(), HEAD_BYTES, size - HEAD_BYTES);
    record.putInt(0, size - HEAD_BYTES).putInt(Integer.BYTES, (int) (crc.getValue() ^ tail) ^ salt);
    copy(record.array(), tail, ByteBuffer::put);
    tail += size;
    if (header.get(RingFile.ASLEEP_AT) != 0 && file != null) file.ringBell();
  }

  /** Bytes that are not free. */
  byte[] read(long start, long end) {
    return copy(new byte[(int) (end - start)], start, ByteBuffer::get);
  }

  private interface Way {
    void move(ByteBuffer slot, int within, byte[] data, int offset, int length);
  }

  private byte[] copy(byte[] data, long position, Way way) {
    int done = 0;
    while (done < data.length) {
      int within = (int) ((position + done) % BLOCK_BYTES);
      int length = Math.min(data.length - done, BLOCK_BYTES - within);
      way.move(slotOf((position + done) / BLOCK_BYTES), Long.BYTES + within, data, done, length);
      done += length;
    }
    return data;
  }

  private ByteBuffer slotOf(long block) {
    ByteBuffer slot = slots.get(block);
    if (slot != null) return slot;
    look();
    slot = findSlot();
    if (slot == null) slot = Decoder.littleEndian(new byte[RingFile.SLOT_BYTES]);
    slots.put(block, slot);
    if (!slot.isDirect()) countMemory(1);
    return slot.putLong(0, block + 1);
  }

  private ByteBuffer findSlot() {
    return spare.isEmpty() && file != null ? file.addSlot() : spare.poll();
  }

  private void countMemory(int change) {
    inMemory += change;
    header.put(IN_MEMORY_AT, (byte) Math.min(inMemory, 1));
  }

  /** Takes the progress in the file. A flush goes by its line, where any problems come first. */
  void look() {
    advance(Progress.at(header, DRAINED_AT), progress.settled);
  }

  /** Takes a progress that has come on a line. The header keeps the furthest, from which any new line must begin. */
  Progress take(byte[] data) {
    Progress told = Progress.at(Decoder.littleEndian(data), 0);
    advance(told, told.settled);
    if (told.free == progress.free) header.put(PUMPED_AT, data);
    return told;
  }

  private void advance(Progress told, long settled) {
    if (Math.max(told.free, settled) > tail) return;
    Progress known = progress;
    progress = new Progress(Math.max(known.free, told.free), Math.max(known.settled, settled), 0, 0,
        Math.max(known.acked, told.acked), Math.max(known.conflicts, told.conflicts), Math.max(known.dropped, told.dropped),
        Math.max(known.refused, told.refused));
    Map<Long, ByteBuffer> freed = slots.headMap(progress.free / BLOCK_BYTES);
    while (!freed.isEmpty()) {
      ByteBuffer slot = slots.pollFirstEntry().getValue();
      if (slot.isDirect()) {
        spare.add(slot);
      } else {
        countMemory(-1);
      }
    }
  }

  /** Tells whoever finds this writer dead that these entities have dropped keys which are in no record. */
  void listEntities(Collection<String> entities) {
    Encoder list = new Encoder().uint(entities.size());
    entities.forEach(list::text);
    if (list.length() > RingFile.HEADER_BYTES - ENTITIES_AT) {
      listEntities(List.of(""));
    } else {
      header.put(ENTITIES_AT, list.bytes());
    }
  }
}
