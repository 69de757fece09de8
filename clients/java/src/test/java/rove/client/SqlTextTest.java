package rove.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class SqlTextTest {
  @Test
  void onlyASemicolonOutsideQuotesAndCommentsEndsAStatement() {
    for (String value : List.of("'X11; start'", "'it''s; begin'", "E'\\'; start'", "'\\'", "date'\\'", "\"a; start\"",
        "$$a; start$$", "$q$ $$; start $Q$; start $q$", "a$b$", "1 /* it's /* a */ ; start */", "1 -- it's; start\n",
        "E'" + "a\\n".repeat(100_000) + "; start'")) {
      String set = "SET LOCAL app.agent = " + value;
      assertFalse(SqlText.goesOn(set) || SqlText.begins(set) || SqlText.ends(set), set);
      assertTrue(SqlText.goesOn(set + "; INSERT INTO a$b$ VALUES ('x')"), set);
      assertTrue(SqlText.begins(set + "; BEGIN") && SqlText.ends(set + "; COMMIT"), set);
    }
    assertFalse(SqlText.ends("SET a = 1; INSERT INTO t VALUES ('; commit --')"));
  }
}
