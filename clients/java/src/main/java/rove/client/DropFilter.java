package rove.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A set of keys, such as those with dropped events, in at most 32 MiB. It may claim too many, never too few. */
final class DropFilter {
  private static final int BUCKETS = 4096;
  private static final int DENSE_BYTES = 8 << 10;
  private static final int PROBES = 6;
  /** About the size of the frames into which a report is cut. */
  private static final int PIECE_BYTES = 1 << 20;

  private final Map<Integer, Bucket> buckets = new TreeMap<>();

  /** Stands for a key. The bucket tells the nodes its shard. */
  record Mark(int bucket, int fingerprint) {
    static Mark of(Key key) {
      long hash = Xxh64.hash(new Encoder().text(key.entity()).raw(key.key().getBytes(UTF_8)).bytes());
      return new Mark((int) hash & BUCKETS - 1, (int) (hash >>> 32));
    }
  }

  void add(Mark mark) {
    buckets.computeIfAbsent(mark.bucket, number -> new Bucket()).add(mark.fingerprint);
  }

  boolean has(Mark mark) {
    Bucket bucket = buckets.get(mark.bucket);
    return bucket != null && bucket.has(mark.fingerprint);
  }

  /** The filter in pieces that each fit a frame. */
  List<byte[]> encode() {
    List<byte[]> pieces = new ArrayList<>();
    Encoder piece = new Encoder();
    buckets.forEach((number, bucket) -> {
      byte[] part = bucket.encode();
      if (piece.uint(number).uint(part.length).raw(part).length() >= PIECE_BYTES) {
        pieces.add(piece.bytes());
        piece.truncate(0);
      }
    });
    if (piece.length() > 0) pieces.add(piece.bytes());
    return pieces;
  }

  /** A list of fingerprints, until a Bloom filter of them is no larger. */
  private static final class Bucket {
    /** Each has its highest bit flipped, so that Java's signed order is the format's unsigned one. */
    private int[] sorted = new int[4];
    private int count;
    private byte[] bitmap;

    private static int bit(int fingerprint, int probe) {
      return fingerprint + probe * (fingerprint >>> 16 | 1) & 0xffff;
    }

    private int search(int fingerprint) {
      return Arrays.binarySearch(sorted, 0, count, fingerprint ^ Integer.MIN_VALUE);
    }

    boolean has(int fingerprint) {
      if (bitmap == null) return search(fingerprint) >= 0;
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(fingerprint, probe);
        if ((bitmap[bit / 8] & 1 << bit % 8) == 0) return false;
      }
      return true;
    }

    void add(int fingerprint) {
      if (has(fingerprint)) return;
      if (bitmap == null && (count + 1) * Integer.BYTES < DENSE_BYTES) {
        int place = -search(fingerprint) - 1;
        if (count == sorted.length) sorted = Arrays.copyOf(sorted, 2 * count);
        System.arraycopy(sorted, place, sorted, place + 1, count++ - place);
        sorted[place] = fingerprint ^ Integer.MIN_VALUE;
        return;
      }
      if (bitmap == null) {
        bitmap = new byte[DENSE_BYTES];
        for (int i = 0; i < count; i++) set(sorted[i] ^ Integer.MIN_VALUE);
        sorted = null;
      }
      set(fingerprint);
    }

    private void set(int fingerprint) {
      for (int probe = 0; probe < PROBES; probe++) {
        int bit = bit(fingerprint, probe);
        bitmap[bit / 8] |= (byte) (1 << bit % 8);
      }
    }

    byte[] encode() {
      if (bitmap != null) return bitmap;
      ByteBuffer list = ByteBuffer.allocate(count * Integer.BYTES);
      for (int i = 0; i < count; i++) list.putInt(sorted[i] ^ Integer.MIN_VALUE);
      return list.array();
    }
  }
}
