package rove.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a text of one or more statements does to its transaction. */
final class SqlText {
  private static final String BLANK = "(?:\\s|--[^\\n]*+|/\\*.*?\\*/)";
  private static final String GAP = "(?:;|" + BLANK + ")*+";
  private static final String SET_UP = "(?:set|reset|show|lock|begin|start|rollback|abort)\\b";
  private static final Pattern ONLY_COMMIT = compile(GAP + "(?:commit|end)(?:\\s++(?:work|transaction|and|no|chain))*+" + GAP);
  private static final Pattern SETS_UP = compile(GAP + SET_UP);
  private static final Pattern GOES_ON = compile(";" + GAP + "(?!" + SET_UP + ").");
  private static final Pattern BEGINS = compile("(?:^|;)" + GAP + "(?:begin|start)\\b");
  private static final Pattern ENDS =
      compile("(?:^|;)" + GAP + "(?:commit|end|rollback|abort)(?:\\s++(?:work|transaction))?+" + GAP + "$");
  private static final String LETTER = "a-z_\\P{ASCII}";
  /** A word is taken whole, since neither an E nor a dollar inside it begins a quote. */
  private static final Pattern TOKEN = compile(String.join("|",
      "e'(?:[^'\\\\]++|\\\\.|'')*+'", "'[^']*+'", "\"[^\"]*+\"", "(?<tag>\\$[0-9" + LETTER + "]*+\\$).*?(?-i:\\k<tag>)",
      "--[^\\r\\n]*+", "/\\*", "(?<word>[" + LETTER + "][0-9$" + LETTER + "]*+)"));
  private static final Pattern COMMENT_EDGE = compile("/\\*|\\*/");

  private SqlText() {}

  private static Pattern compile(String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  static boolean isOnlyCommit(String sql) {
    return ONLY_COMMIT.matcher(sql).matches();
  }

  /** Its first statement may have to come before any query, which would take the transaction's snapshot. */
  static boolean setsUp(String sql) {
    return SETS_UP.matcher(sql).lookingAt();
  }

  /** A later statement is of another kind, and may write. */
  static boolean goesOn(String sql) {
    return GOES_ON.matcher(bare(sql)).find();
  }

  static boolean begins(String sql) {
    return BEGINS.matcher(bare(sql)).find();
  }

  /** Its last statement leaves no transaction open. */
  static boolean ends(String sql) {
    return ENDS.matcher(bare(sql)).find();
  }

  /** Has a blank for each comment and a question mark for each quoted text, so that every semicolon left ends a statement. */
  private static String bare(String sql) {
    StringBuilder bare = new StringBuilder();
    Matcher token = TOKEN.matcher(sql);
    int at = 0;
    while (token.find(at)) {
      String found = token.group();
      bare.append(sql, at, token.start());
      if (token.group("word") != null) bare.append(found);
      else bare.append(found.startsWith("--") || found.equals("/*") ? ' ' : '?');
      at = found.equals("/*") ? endOfComment(sql, token.end()) : token.end();
    }
    return bare.append(sql, at, sql.length()).toString();
  }

  /** Comments nest. */
  private static int endOfComment(String sql, int from) {
    Matcher edge = COMMENT_EDGE.matcher(sql).region(from, sql.length());
    int depth = 1;
    while (edge.find()) {
      depth += edge.group().equals("/*") ? 1 : -1;
      if (depth == 0) return edge.end();
    }
    return sql.length();
  }
}
