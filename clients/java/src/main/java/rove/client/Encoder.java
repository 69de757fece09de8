package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Builds binary data from varints and texts. */
final class Encoder {
  private byte[] buffer = new byte[128];
  private int length;

  private void reserve(int size) {
    if (length + size > buffer.length) buffer = Arrays.copyOf(buffer, Math.max(2 * length, length + size));
  }

  Encoder uint(long value) {
    reserve(10);
    long rest = value;
    while (rest >>> 7 != 0) {
      buffer[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[length++] = (byte) rest;
    return this;
  }

  Encoder raw(byte[] data) {
    reserve(data.length);
    System.arraycopy(data, 0, buffer, length, data.length);
    length += data.length;
    return this;
  }

  Encoder text(String text) {
    byte[] data = text.getBytes(UTF_8);
    return uint(data.length).raw(data);
  }

  int length() {
    return length;
  }

  void truncate(int size) {
    length = size;
  }

  byte[] bytes() {
    return Arrays.copyOf(buffer, length);
  }
}
