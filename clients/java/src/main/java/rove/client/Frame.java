package rove.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A unit of the stream between a client and a node. docs/reference/formats.md describes the kinds. */
record Frame(int kind, byte[] payload) {
  static final int HELLO = 1;
  static final int EVENTS = 2;
  static final int DROPS = 4;
  static final int ANSWERS = 5;
  static final int GOODBYE = 6;
  static final int PATIENCE = 7;
  static final int DECIDING = 9;
  static final int AWAITED = 10;
  static final int WRITER = 12;
  static final int QUESTIONS = 13;
  static final int REPLIES = 14;
  static final int NOTES = 15;
  static final int FAREWELL = 16;
  static final int FILTER = 17;

  private static final int HEADER_BYTES = 5;
  private static final int MAX_PAYLOAD = 4 << 20;

  enum Result { ACKED, CONFLICT, RETRY, REFUSED }

  /** One result for so many items, numbered from the first. */
  record Answer(long first, long count, Result result, String cause) {}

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

  Frame(int kind) {
    this(kind, new byte[0]);
  }

  static Frame read(InputStream in) throws IOException {
    byte[] header = readFully(in, HEADER_BYTES);
    int length = Decoder.littleEndian(header).getInt();
    Decoder.require(length >= 0 && length <= MAX_PAYLOAD);
    return new Frame(header[HEADER_BYTES - 1], readFully(in, length));
  }

  private static byte[] readFully(InputStream in, int length) throws IOException {
    byte[] data = in.readNBytes(length);
    if (data.length < length) throw new EOFException("it closed the stream");
    return data;
  }

  byte[] encode() {
    return Decoder.littleEndian(new byte[HEADER_BYTES + payload.length])
        .putInt(payload.length).put((byte) kind).put(payload).array();
  }

  Hello hello() throws ProtocolException {
    Decoder.require(kind == HELLO);
    Decoder in = new Decoder(payload);
    Hello plain = new Hello(in.uint(), in.uint(), Map.of());
    if (!in.hasMore()) return plain;
    Hello hello = new Hello(plain.node, in.uint(), new HashMap<>());
    for (long left = in.uint(); left > 0; left--) hello.briefRetains.put(in.text(), in.uint());
    return hello;
  }

  Set<String> deciding() throws ProtocolException {
    Set<String> types = new HashSet<>();
    Decoder in = new Decoder(payload);
    while (in.hasMore()) types.add(in.text());
    return types;
  }

  List<Answer> answers() throws ProtocolException {
    List<Answer> answers = new ArrayList<>();
    Decoder in = new Decoder(payload);
    while (in.hasMore()) {
      long first = in.uint();
      long count = in.uint();
      long code = in.uint();
      Decoder.require(count > 0 && code <= Result.REFUSED.ordinal());
      Result result = Result.values()[(int) code];
      answers.add(new Answer(first, count, result, result == Result.REFUSED ? in.text() : ""));
    }
    return answers;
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
