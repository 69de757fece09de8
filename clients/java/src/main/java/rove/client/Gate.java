package rove.client;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What flows hold while a ticket is open, since the program may commit unseen. It adds nothing to an event while the
 * transaction is open, and the unread ticket once it is over. If the driver can't tell, it adds probes. A relay answers
 * those with nothing until the commit, and then with a note, which has the ticket unless the commit was the wrapper's.
 */
final class Gate extends Body {
  private static final int MAX_WRITER_BYTES = 200;

  private final List<Entry> ticket;
  /** Exactly one of these two is null. */
  private final Watch watch;
  private final Notes.Note note;
  private List<Entry> held = List.of();
  private volatile boolean sealed;
  /** A relay has led a question to the note, so it has seen the commit. */
  private volatile boolean probed;

  /** Follows the ticket's entry. The watch may be null. */
  Gate(Notes notes, List<String> sources, Watch given) {
    super(List.of());
    ticket = unread(sources, source -> source);
    watch = given != null && given.isFlagged() ? given : null;
    note = watch != null ? null : notes.open(about -> doubts(), false);
    if (note != null) held = unread(sources, this::probe);
  }

  private static List<Entry> unread(List<String> sources, UnaryOperator<String> name) {
    return sources.stream().map(source -> List.of(new Entry(name.apply(source), Entry.UNREAD))).reduce(List.of(), Entry::join);
  }

  private List<Notes.Part> doubts() {
    probed = true;
    return sealed ? List.of() : List.of(new Notes.Part(0, Token.refer(ticket)));
  }

  private String probe(String source) {
    String probe = "?" + source.substring(1).replace('?', '~') + "~" + note.reference.source().substring(1);
    return probe.lastIndexOf('?') - 1 > MAX_WRITER_BYTES ? source : probe;
  }

  /** Whether the transaction has ended before the wrapper ended it. */
  synchronized boolean hasEscaped() {
    if (!sealed && !isOver() && (watch == null ? probed : !watch.isFlagged())) held = ticket;
    return held == ticket;
  }

  /** Whether only the database can tell that. */
  boolean isHidden() {
    return watch == null && !hasEscaped();
  }

  synchronized void escape() {
    held = ticket;
  }

  @Override
  synchronized List<Entry> refs() {
    return hasEscaped() ? ticket : held;
  }

  /** Precedes the commit, and returns whether the transaction counts as open until now. */
  synchronized boolean seal() {
    sealed = !hasEscaped();
    return sealed;
  }

  synchronized void end(boolean committed) {
    sealed &= committed;
    if (sealed) held = List.of();
    end();
    if (note != null) note.end();
  }
}
