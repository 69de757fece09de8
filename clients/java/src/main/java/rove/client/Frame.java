package rove.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A unit of a line. docs/reference/ring.md describes the kinds, which are also those of a ring's records. */
record Frame(int kind, byte[] payload) {
  static final int HELLO = 1;
  static final int EVENTS = 2;
  static final int DROPS = 4;
  static final int GOODBYE = 6;
  static final int WRITER = 12;
  static final int QUESTIONS = 13;
  static final int REPLIES = 14;
  static final int NOTES = 15;
  static final int END = 16;
  static final int FILTER = 17;
  static final int AGAIN = 32;
  static final int OPEN = 33;
  static final int POLL = 34;
  static final int BYTES = 35;
  static final int PROGRESS = 36;
  static final int SECRET = 37;
  static final int PROBLEM = 38;
  static final int LOOK = 40;
  static final int FILE = 41;
  static final int DELIVERED = 42;
  static final int ROLL = 43;
  static final int TAIL = 44;

  private static final int HEADER_BYTES = 5;
  private static final int MAX_PAYLOAD = 4 << 20;

  /** A node asks what a call has told of a key. */
  record Question(long id, String writer, long call, long mark, Key key) {}

  /** A node's id, and for how long it recognises a repeated event, where 0 means for ever. */
  record Hello(long node, long usualRetain, Map<String, Long> briefRetains) {
    long retain(String entity) {
      Long brief = briefRetains.get(entity);
      long retain = brief == null ? usualRetain : brief;
      return retain == 0 ? Time.NEVER : retain;
    }
  }

  static Frame read(InputStream in) throws IOException {
    byte[] header = readFully(in, HEADER_BYTES);
    int length = Decoder.littleEndian(header).getInt();
    Decoder.require(length >= 0 && length <= MAX_PAYLOAD);
    return new Frame(header[HEADER_BYTES - 1], readFully(in, length));
  }

  private static byte[] readFully(InputStream in, int length) throws IOException {
    byte[] data = in.readNBytes(length);
    if (data.length < length) throw new EOFException("it closed the line");
    return data;
  }

  byte[] encode() {
    return Decoder.littleEndian(new byte[HEADER_BYTES + payload.length])
        .putInt(payload.length).put((byte) kind).put(payload).array();
  }

  Hello hello() throws ProtocolException {
    Decoder in = new Decoder(payload);
    Hello plain = new Hello(in.uint(), in.uint(), Map.of());
    if (!in.hasMore()) return plain;
    Hello hello = new Hello(plain.node, in.uint(), new HashMap<>());
    for (long left = in.uint(); left > 0; left--) hello.briefRetains.put(in.text(), in.uint());
    return hello;
  }

  RoveException.Code problem() throws ProtocolException {
    Decoder.require(payload.length > 0);
    if (payload[0] == 1) return RoveException.Code.DROPPED;
    return payload[0] == 2 ? RoveException.Code.REFUSED : RoveException.Code.CONNECTION;
  }

  List<Question> questions() throws ProtocolException {
    List<Question> questions = new ArrayList<>();
    Decoder in = new Decoder(payload);
    while (in.hasMore()) {
      questions.add(new Question(in.uint(), in.text(), in.uint(), in.uint(), new Key(in.text(), in.text())));
    }
    return questions;
  }
}
