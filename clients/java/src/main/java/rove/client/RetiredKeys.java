package rove.client;

import java.util.ArrayList;
import java.util.List;

/**
 * A Bloom filter of the keys that have had an earlier source. A monitor that may have lost events can't judge one that
 * resumes such a source, so a new key should not say that it does.
 */
final class RetiredKeys {
  /** The filter takes 2 MiB up to 800,000 keys, 8 MiB up to 3.3 million, and then 26 MiB. */
  private static final int[] STAGE_WORDS = {2 << 17, 6 << 17, 18 << 17};
  private static final int BITS_FOR_A_KEY = 20;
  /** A key sets one bit in each of so many adjacent words, so a stage costs it about one cache miss. */
  private static final int BLOCK_WORDS = 8;

  private final List<long[]> stages = new ArrayList<>();
  private long room;

  private static int block(long[] stage, long hash) {
    return (int) ((hash >>> 32) * (stage.length / BLOCK_WORDS) >>> 32) * BLOCK_WORDS;
  }

  private static long bit(long hash, int word) {
    return 1L << (hash * 0xc2b2ae3d27d4eb4fL >>> 16 + 6 * word);
  }

  void add(Key key) {
    if (mayHave(key)) return;
    if (--room <= 0 && stages.size() < STAGE_WORDS.length) {
      int words = STAGE_WORDS[stages.size()];
      stages.add(new long[words]);
      room = (long) words * Long.SIZE / BITS_FOR_A_KEY;
    }
    long[] stage = stages.get(stages.size() - 1);
    long hash = key.wideHash();
    for (int word = 0; word < BLOCK_WORDS; word++) stage[block(stage, hash) + word] |= bit(hash, word);
  }

  boolean mayHave(Key key) {
    long hash = key.wideHash();
    for (long[] stage : stages) {
      int word = 0;
      while (word < BLOCK_WORDS && (stage[block(stage, hash) + word] & bit(hash, word)) != 0) word++;
      if (word == BLOCK_WORDS) return true;
    }
    return false;
  }
}
