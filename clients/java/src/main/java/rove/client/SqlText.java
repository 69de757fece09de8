package rove.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a text of SQL does to its transaction.
 *
 * @param works it may write events, and a query may precede it
 * @param ends it commits or rolls back
 * @param begins it leaves a transaction of its own open
 * @param hides it may write events where no ticket can be entered first: after a statement that must come before any
 *     query, or after a commit
 * @param prepares it ends only the first phase of a commit, or its end may be within a string
 */
record SqlText(boolean works, boolean ends, boolean begins, boolean hides, boolean prepares) {
  static final SqlText WORK = new SqlText(true, false, false, false, false);

  private static final Pattern QUOTED = Pattern.compile(
      "(?is)\\be'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|\"[^\"]*+\"|--[^\\r\\n]*+|/\\*.*?\\*/"
      + "|(?<![\\w$\\P{ASCII}])(\\$(?!\\d)[\\w\\P{ASCII}]*+\\$).*?(?-i:\\1)");
  /** A function's body that has no quotes, and whose last statement is an END. */
  private static final Pattern BODY = Pattern.compile("(?is)\\bbegin\\s+atomic\\b(?:.*?;)??\\s*end\\b");
  private static final Pattern COMMENT_EDGE = Pattern.compile("/\\*|\\*/");
  private static final Pattern BEGINS = Pattern.compile("(?is)(begin|start)\\b.*");
  private static final Pattern ENDS = Pattern.compile(
      "(?i)(commit|end|rollback|abort|prepare)(\\s+(work|transaction))?(\\s+and\\s+(no\\s+chain|(?<chain>chain)))?");
  /** These take no snapshot, which a query before them would. */
  private static final Pattern SETS_UP =
      Pattern.compile("(?is)(begin|start|lock|show|reset|set(?!\\s+constraints\\b.*\\bimmediate))\\b.*");
  /** Of those, the ones that would fail or mean something else after a query. */
  private static final Pattern MUST_LEAD = Pattern.compile("(?is)(begin|start|lock|set\\s+(local\\s+)?transaction).*");

  /** A statement up to its first word and any hints after that. Drivers and planners expect nothing before those. */
  private static final Pattern HEAD = Pattern.compile(
      "(?is)(?:[\\s({?=]|--[^\\r\\n]*+|/\\*.*?\\*/)*+[a-z]++\\b(?:\\s*+/\\*\\+.*?\\*/)?+");
  private static final Pattern QUOTED_OR_END =
      Pattern.compile("(?<=[\\w\\P{ASCII}])\\$|" + QUOTED.pattern() + "|;|\\$(?!\\d)");

  /** Tells the database that each statement's events have a flow, so that those with no ticket are unsure. */
  static String marked(String sql) {
    StringBuilder marked = new StringBuilder();
    Matcher head = HEAD.matcher(sql);
    Matcher next = QUOTED_OR_END.matcher(sql);
    int copied = 0;
    for (int start = 0; start >= 0; start = nextStatement(next)) {
      if (start >= copied && head.region(start, sql.length()).lookingAt()) {
        marked.append(sql, copied, head.end()).append(" /*rove*/");
        copied = head.end();
      }
    }
    return marked.append(sql, copied, sql.length()).toString();
  }

  private static int nextStatement(Matcher next) {
    while (next.find()) {
      String found = next.group();
      if (found.equals(";")) return next.end();
      // Only the server knows where these end, and a mark within a string would change the program's data.
      if (found.startsWith("/*") ? found.indexOf("/*", 2) > 0 : found.equals("$") || found.endsWith("\\'")) break;
    }
    return -1;
  }

  /**
   * Gives a space for each string, quoted name and comment. It keeps a backslash before a plain string's last quote,
   * since only the server knows whether that string ends there.
   */
  private static String unquoted(String sql) {
    StringBuilder bare = new StringBuilder();
    Matcher quoted = QUOTED.matcher(sql);
    int from = 0;
    while (quoted.find(from)) {
      boolean mayGoOn = sql.startsWith("'", quoted.start()) && sql.startsWith("\\'", quoted.end() - 2);
      bare.append(sql, from, quoted.start()).append(mayGoOn ? "\\ " : " ");
      from = sql.startsWith("/*", quoted.start()) ? endOfComment(sql, quoted.start()) : quoted.end();
    }
    return bare.append(sql, from, sql.length()).toString();
  }

  /** A block comment may hold others. */
  private static int endOfComment(String sql, int start) {
    Matcher edge = COMMENT_EDGE.matcher(sql).region(start, sql.length());
    int depth = 0;
    while (edge.find()) {
      depth += edge.group().equals("/*") ? 1 : -1;
      if (depth == 0) return edge.end();
    }
    return sql.length();
  }

  static SqlText of(String sql) {
    boolean works = false;
    boolean ends = false;
    boolean begins = false;
    boolean hides = false;
    boolean prepares = false;
    boolean barred = false;
    boolean unsure = false;
    for (String part : BODY.matcher(unquoted(sql)).replaceAll(" ").split(";")) {
      unsure |= part.contains("\\");
      String statement = part.strip();
      Matcher end = ENDS.matcher(statement);
      if (end.matches()) {
        ends = true;
        begins = end.group("chain") != null;
        prepares |= unsure || end.group(1).equalsIgnoreCase("prepare");
        barred = true;
      } else if (statement.isEmpty() || SETS_UP.matcher(statement).matches()) {
        begins |= BEGINS.matcher(statement).matches();
        barred |= !works && MUST_LEAD.matcher(statement).matches();
      } else {
        works |= !barred;
        hides = barred;
      }
    }
    return new SqlText(works, ends, begins, hides, prepares);
  }
}
