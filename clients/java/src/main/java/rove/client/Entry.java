package rove.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** An entry of a clock: an event of its key, or a reference, whose seq is a mark. Lists of them are sorted by source. */
record Entry(String source, long seq) {
  /** Stands for forgotten edges. Whatever follows it is unsure. */
  static final Entry LOST = new Entry("lost-context", 1);
  /** The mark of a reference whose holder has not seen its call end. */
  static final long UNREAD = 1;

  private static final Pattern REFERENCE = Pattern.compile("\\?[^?]{1,200}\\?(0|[1-9]\\d{0,18})");
  private static final Comparator<Entry> ORDER = Comparator.comparing(Entry::source, Texts::compare);

  /** The mark of a reference whose holder saw its call end cleanly, after so many bytes. */
  static long counted(long bytes) {
    return 2 + bytes;
  }

  boolean isReference() {
    return source.startsWith("?") && REFERENCE.matcher(source).matches();
  }

  boolean isUnread() {
    return seq == UNREAD && isReference();
  }

  Entry withMark(long mark) {
    return new Entry(source, mark);
  }

  /** The seq that a list has for this entry's source, or 0. */
  long seqIn(List<Entry> entries) {
    int at = Collections.binarySearch(entries, this, ORDER);
    return at < 0 ? 0 : entries.get(at).seq;
  }

  static List<Entry> without(List<Entry> entries, Predicate<Entry> unwanted) {
    if (entries.isEmpty()) return entries;
    List<Entry> kept = new ArrayList<>(entries);
    return kept.removeIf(unwanted) ? kept : entries;
  }

  /** The entries that the known ones don't cover. */
  static List<Entry> beyond(List<Entry> entries, List<Entry> known) {
    return known.isEmpty() ? entries : without(entries, entry -> entry.seq <= entry.seqIn(known));
  }

  /** The highest entry of each source. It is the first list itself if the others bring no news. */
  static List<Entry> join(List<Entry> entries, List<Entry> others) {
    List<Entry> news = beyond(others, entries);
    if (news.isEmpty()) return entries;
    if (entries.isEmpty()) return news;
    List<Entry> all = new ArrayList<>(beyond(entries, news));
    all.addAll(news);
    all.sort(ORDER);
    return all;
  }
}
