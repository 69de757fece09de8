package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VectorsTest {
  private static final Gson GSON = new Gson();
  private static final HexFormat HEX = HexFormat.of();
  private static final Sealer SEALER = new Sealer("secret", "", "");

  /** The vectors at a path in any shared file. */
  private static List<JsonElement> vectors(String... path) throws IOException {
    List<JsonElement> found = new ArrayList<>();
    for (String file : List.of("vectors.json", "references.json", "ring.json")) {
      JsonElement at = JsonParser.parseString(Files.readString(Path.of("..", "testdata", file)));
      for (String name : path) at = at == null ? null : field(at, name);
      if (at != null) found.addAll(at.isJsonArray() ? at.getAsJsonArray().asList() : List.of(at));
    }
    assertFalse(found.isEmpty());
    return found;
  }

  private static JsonElement field(JsonElement vector, String name) {
    return vector.getAsJsonObject().get(name);
  }

  private static String text(JsonElement vector, String name) {
    return field(vector, name).getAsString();
  }

  private static long number(JsonElement vector, String name) {
    return field(vector, name).getAsLong();
  }

  private static Stream<JsonElement> list(JsonElement vector, String name) {
    return field(vector, name) instanceof JsonArray array ? array.asList().stream() : Stream.empty();
  }

  private static List<Entry> entries(JsonElement vector, String name) {
    return list(vector, name).map(entry -> GSON.fromJson(entry, Entry.class)).toList();
  }

  private static Clock clock(JsonElement vector, String entries) {
    return new Clock(GSON.fromJson(vector, Key.class), entries(vector, entries), number(vector, "hint"));
  }

  private static Token token(JsonElement vector, String name) throws ProtocolException {
    return TokenReader.parse(text(vector, name), SEALER);
  }

  private static Frame frame(JsonElement vector) throws IOException {
    return Frame.read(new ByteArrayInputStream(HEX.parseHex(text(vector, "hex"))));
  }

  @Test
  void tokensAreWrittenAndRead() throws IOException {
    for (JsonElement vector : vectors("tokens")) {
      List<Clock> clocks = list(vector, "clocks").map(clock -> clock(clock, "latest")).toList();
      Token rest = new Token(Map.of(), field(vector, "lossy").getAsBoolean(), entries(vector, "refs"));
      assertEquals(text(vector, "text"), rest.with(clocks).text());
      List<Clock> named = clocks.stream().filter(clock -> !clock.key().key().startsWith("\0marks ")).toList();
      assertEquals(rest.join(named.equals(clocks) ? Token.EMPTY : Token.LOST).with(named), token(vector, "text"));
      if (field(vector, "unlisted") != null) {
        assertEquals(entries(vector, "unlisted"), token(vector, "text").clock(new Key("parcel", "P9")).latest());
      }
    }
  }

  @Test
  void tokensJoinShrinkAndSubtract() throws IOException {
    for (JsonElement vector : vectors("joins")) {
      assertEquals(text(vector, "output"), TokenWriter.fit(token(vector, "input"), (int) number(vector, "budget"), null).text());
    }
    for (JsonElement vector : vectors("since")) {
      assertEquals(text(vector, "output"), token(vector, "token").since(token(vector, "earlier")).text());
    }
  }

  @Test
  void damageIsNoticed() throws IOException {
    for (JsonElement text : vectors("damaged")) {
      assertThrows(ProtocolException.class, () -> TokenReader.parse(text.getAsString(), SEALER), text::toString);
    }
  }

  @Test
  void eventsAndRepliesAreWritten() throws IOException {
    for (JsonElement vector : vectors("events")) {
      int flags = (field(vector, "dropped").getAsBoolean() ? Event.DROPPED : 0)
          | (field(vector, "resumes").getAsBoolean() ? Event.RESUMES : 0);
      Entry id = GSON.fromJson(vector, Entry.class);
      Event event = new Event(flags, id, text(vector, "type"), clock(vector, "after"), text(vector, "attrs"));
      assertEquals(text(vector, "hex"), HEX.formatHex(event.encode()));
    }
    JsonElement replies = vectors("frames", "replies").get(0);
    Encoder payload = new Encoder();
    for (JsonElement reply : list(replies, "list").toList()) {
      Notes.State state = Notes.State.values()[(int) number(reply, "state")];
      payload.raw(Notes.encodeReply(number(reply, "id"), state, Notes.encode(parts(reply))));
    }
    assertEquals(text(replies, "hex"), HEX.formatHex(new Frame(Frame.REPLIES, payload.bytes()).encode()));
  }

  private static List<Notes.Part> parts(JsonElement note) throws ProtocolException {
    List<Notes.Part> parts = new ArrayList<>();
    for (JsonElement part : list(note, "parts").toList()) parts.add(new Notes.Part(number(part, "mark"), token(part, "token")));
    return parts;
  }

  @Test
  void eachNoteIsStoredAsItEnds() throws IOException {
    JsonElement vector = vectors("frames", "notes").get(0);
    List<byte[]> records = new ArrayList<>();
    Notes notes = new Notes(new Decoder(frame(vector).payload()).text(), records::add, () -> { });
    for (JsonElement run : list(vector, "list").toList()) {
      List<Notes.Part> parts = parts(run);
      for (int i = 0; i < number(run, "count"); i++) notes.open(about -> parts, false).end();
      String record = HEX.formatHex(records.get(records.size() - 1));
      assertTrue(record.startsWith(HEX.formatHex(notes.probe())));
      assertTrue(number(run, "count") > 1 || text(vector, "hex").contains(record.substring(2 * notes.probe().length)));
    }
  }

  @Test
  void aRingsFileIsTheSame() throws Exception {
    JsonElement vector = vectors("ring").get(0);
    try (Spool spool = new Spool()) {
      Settings given = new Options().nodes(text(vector, "node")).token(text(vector, "token")).settle();
      Settings settings = new Settings(given.nodes(), spool.directory().toString(), text(vector, "process"), given.token(), null,
          false, null, given.bufferBytes(), given.dropBytes(), given.window(), 1, 0, given.giveUp(), List.of(), given.errors());
      int salt = (int) number(vector, "salt");
      byte[] header = Ring.encodeHeader(settings, salt, text(vector, "boot"));
      assertEquals(text(vector, "header"), HEX.formatHex(header).replaceAll("(?:00)+$", ""));
      Ring ring = new Ring(settings, salt);
      for (String sizes : List.of("first", "second")) {
        list(vector, sizes).map(size -> body(size.getAsInt())).forEach(ring::appendBody);
        ring.take(HEX.parseHex(text(vector, "progress")));
      }
      ring.listEntities(list(vector, "entities").map(JsonElement::getAsString).toList());
      ring.file.close();
      byte[] file = Files.readAllBytes(spool.directory().resolve(text(vector, "name")));
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(Arrays.copyOfRange(file, header.length, file.length));
      assertEquals(text(vector, "slotsSha256"), HEX.formatHex(digest));
      assertEquals(text(vector, "entityList"), HEX.formatHex(file, 2048, header.length).replaceAll("(?:00)+$", ""));
      assertEquals(text(vector, "progress"), HEX.formatHex(file, 192, 320));
    }
  }

  private static byte[] body(int size) {
    byte[] body = new byte[size];
    for (int i = 0; i < size; i++) body[i] = (byte) ((size + i) % 251);
    return body;
  }

  @Test
  void theFramesOfNodesAreRead() throws IOException {
    JsonElement hello = vectors("hello").get(0);
    assertEquals(new Frame.Hello(number(hello, "node"), number(hello, "retainMs"), Map.of()), frame(hello).hello());
    JsonElement questions = vectors("frames", "questions").get(0);
    assertEquals(list(questions, "list").map(one -> new Frame.Question(number(one, "id"), text(one, "writer"),
        number(one, "call"), number(one, "mark"), GSON.fromJson(one, Key.class))).toList(), frame(questions).questions());
  }

  @Test
  void filtersAreWritten() throws Exception {
    for (JsonElement vector : vectors("splitFilters")) {
      DropFilter filter = new DropFilter();
      filter.add(DropFilter.Mark.of(GSON.fromJson(vector, Key.class)));
      assertEquals(text(vector, "hex"), HEX.formatHex(filter.encode().get(0)));
    }
    JsonElement vector = vectors("denseFilter").get(0);
    DropFilter dense = new DropFilter();
    List<DropFilter.Mark> marks = IntStream.range(0, (int) number(vector, "keys"))
        .mapToObj(i -> new DropFilter.Mark(7, i * (int) number(vector, "step"))).toList();
    marks.forEach(dense::add);
    assertTrue(marks.stream().allMatch(dense::has));
    assertEquals(text(vector, "sha256"), HEX.formatHex(MessageDigest.getInstance("SHA-256").digest(dense.encode().get(0))));
  }
}
