package rove.client;

import java.util.List;

/** An event as the stream has it, or the notice of a dropped one. */
record Event(int flags, Entry id, String type, Clock after, String attrs) {
  static final int DROPPED = 1;
  /** It also follows the key's events from this client's earlier sources. */
  static final int RESUMES = 2;
  static final int MAX_BYTES = 256 << 10;

  static Event notice(Key key, Entry id) {
    return new Event(DROPPED, id, "", new Clock(key, List.of(), 0), "");
  }

  byte[] encode() {
    Encoder out = new Encoder().uint(flags).text(after.key().entity()).text(after.key().key());
    out.text(id.source()).uint(id.seq()).text(type).uint(after.hint()).uint(after.latest().size());
    for (Entry entry : after.latest()) out.text(entry.source()).uint(entry.seq());
    return out.text(attrs).bytes();
  }
}
