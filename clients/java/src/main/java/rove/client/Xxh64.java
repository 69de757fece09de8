package rove.client;

import java.nio.ByteBuffer;

/** XXH64 with a seed of 0, by which nodes pick a key's shard. */
final class Xxh64 {
  private static final long P1 = 0x9e3779b185ebca87L;
  private static final long P2 = 0xc2b2ae3d27d4eb4fL;
  private static final long P3 = 0x165667b19e3779f9L;
  private static final long P4 = 0x85ebca77c2b2ae63L;
  private static final long P5 = 0x27d4eb2f165667c5L;

  private Xxh64() {}

  static long hash(byte[] data) {
    ByteBuffer in = Decoder.littleEndian(data);
    long hash = (data.length >= 32 ? stripes(in) : P5) + data.length;
    while (in.remaining() >= 8) hash = Long.rotateLeft(hash ^ round(0, in.getLong()), 27) * P1 + P4;
    if (in.remaining() >= 4) hash = Long.rotateLeft(hash ^ (in.getInt() & 0xffffffffL) * P1, 23) * P2 + P3;
    while (in.hasRemaining()) hash = Long.rotateLeft(hash ^ (in.get() & 0xff) * P5, 11) * P1;
    hash = (hash ^ hash >>> 33) * P2;
    hash = (hash ^ hash >>> 29) * P3;
    return hash ^ hash >>> 32;
  }

  private static long stripes(ByteBuffer in) {
    long[] lanes = {P1 + P2, P2, 0, -P1};
    while (in.remaining() >= 32) {
      for (int i = 0; i < lanes.length; i++) lanes[i] = round(lanes[i], in.getLong());
    }
    long hash = Long.rotateLeft(lanes[0], 1) + Long.rotateLeft(lanes[1], 7)
        + Long.rotateLeft(lanes[2], 12) + Long.rotateLeft(lanes[3], 18);
    for (long lane : lanes) hash = (hash ^ round(0, lane)) * P1 + P4;
    return hash;
  }

  private static long round(long sum, long word) {
    return Long.rotateLeft(sum + word * P2, 31) * P1;
  }
}
