package rove.client;

import java.lang.reflect.Array;
import java.time.OffsetDateTime;
import java.time.chrono.ChronoZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Writes attributes as JSON. */
final class Json {
  private static final int MAX_DEPTH = 64;

  private final StringBuilder out = new StringBuilder(64);

  private Json() {}

  /** Throws {@link IllegalArgumentException} at a value that JSON has no form for. */
  static String of(Object value) {
    Json json = new Json();
    json.write(value, 0);
    return json.out.toString();
  }

  static String ofAttrs(Map<String, ?> attrs) {
    return attrs == null || attrs.isEmpty() ? "" : of(attrs);
  }

  /** Adds the attributes by which the events of several keys name each other. The given ones win. */
  static Map<String, Object> naming(Collection<Key> keys, Map<String, ?> attrs) {
    Map<String, List<String>> byEntity = new LinkedHashMap<>();
    for (Key key : keys) byEntity.computeIfAbsent(key.entity(), entity -> new ArrayList<>()).add(key.key());
    Map<String, Object> all = new LinkedHashMap<>();
    byEntity.forEach((entity, names) -> {
      if (names.size() == 1) all.put(entity, names.get(0));
    });
    all.put("keys", byEntity);
    if (attrs != null) all.putAll(attrs);
    return all;
  }

  private void write(Object value, int depth) {
    if (depth > MAX_DEPTH) throw new IllegalArgumentException("they hold themselves, or are nested too deeply");
    if (value == null || value instanceof Boolean) {
      out.append(value);
    } else if (value instanceof Number number) {
      if (!Double.isFinite(number.doubleValue())) throw new IllegalArgumentException(number + " is not finite");
      out.append(number);
    } else if (value instanceof OffsetDateTime || value instanceof ChronoZonedDateTime) {
      text(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format((TemporalAccessor) value));
    } else if (isText(value)) {
      text(value.toString());
    } else if (value instanceof Map<?, ?> map) {
      object(map, depth);
    } else if (value instanceof Collection<?> list) {
      array(list, depth);
    } else if (value.getClass().isArray()) {
      array(IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).toList(), depth);
    } else {
      throw new IllegalArgumentException("a " + value.getClass().getName() + " must first be made a Map or a String");
    }
  }

  private static boolean isText(Object value) {
    return value instanceof CharSequence || value instanceof Character || value instanceof Enum
        || value instanceof UUID || value instanceof TemporalAccessor;
  }

  private void object(Map<?, ?> map, int depth) {
    int start = out.append('{').length();
    for (Map.Entry<?, ?> member : map.entrySet()) {
      if (out.length() > start) out.append(',');
      text(String.valueOf(member.getKey()));
      out.append(':');
      write(member.getValue(), depth + 1);
    }
    out.append('}');
  }

  private void array(Collection<?> list, int depth) {
    int start = out.append('[').length();
    for (Object element : list) {
      if (out.length() > start) out.append(',');
      write(element, depth + 1);
    }
    out.append(']');
  }

  /** Escapes surrogates too, since UTF-8 has no form for half a pair. */
  private void text(String text) {
    out.append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || Character.isSurrogate(c)) {
        out.append("\\u").append(HexFormat.of().toHexDigits(c));
      } else {
        if (c == '"' || c == '\\') out.append('\\');
        out.append(c);
      }
    }
    out.append('"');
  }
}
