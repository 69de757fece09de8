package rove.client;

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
    return GOES_ON.matcher(sql).find();
  }

  static boolean begins(String sql) {
    return BEGINS.matcher(sql).find();
  }

  /** Its last statement leaves no transaction open. */
  static boolean ends(String sql) {
    return ENDS.matcher(sql).find();
  }
}
