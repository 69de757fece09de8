package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what an {@link Encoder} wrote, and throws at anything else. */
final class Decoder {
  private final byte[] data;
  private int at;

  Decoder(byte[] data) {
    this.data = data;
  }

  static ByteBuffer littleEndian(byte[] data) {
    return ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
  }

  static void require(boolean wellFormed) throws ProtocolException {
    if (!wellFormed) throw new ProtocolException("malformed or truncated data");
  }

  boolean hasMore() {
    return at < data.length;
  }

  /** Reads a number of at most 63 bits. */
  long uint() throws ProtocolException {
    long value = 0;
    for (int shift = 0;; shift += 7) {
      require(hasMore() && shift < 63);
      byte next = data[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) return value;
    }
  }

  String text() throws ProtocolException {
    return text(uint());
  }

  String text(long size) throws ProtocolException {
    require(size <= data.length - at);
    String text = new String(data, at, (int) size, UTF_8);
    at += (int) size;
    return text;
  }
}
