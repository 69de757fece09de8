package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TextTest {
  @Test
  void onlyPrivateHostsAreInsiders() {
    for (String host : List.of("bank", "bank:80", "Bank.Prod.SVC.", "10.1.2.3:80", "172.31.0.1", "[::1]:80", "0:0:0:0:0:0:0:1",
        "fd00::7")) {
      assertEquals(Audience.INSIDERS, Audience.at(host), host);
    }
    for (String host : List.of("risk.prod", "10.1.2.3.example.com", "172.32.0.1", "[2001:db8::1]:80", "fd::1", "::11",
        "svc.example")) {
      assertEquals(Audience.ANYONE, Audience.at(host), host);
    }
  }

  @Test
  void recordHasTheSameTokenAsInGo() {
    String text = "r2.AgFAP2thZmthOm9yZGVycy8zLzE3MDAwMDAwMDAwMDA_NDIC6FgezQ";
    assertEquals(text, Rove.kafkaRecord("orders", 3, 42, 1_700_000_000_000L));
  }

  private static Audience behind(Map<String, String> fields) {
    return Audience.behind("10.0.0.1", name -> Stream.ofNullable(fields.get(name)).toList());
  }

  @Test
  void aCallerIsAnInsiderOnlyWithAClientAndNoPublicProxy() {
    assertEquals(Audience.INSIDERS, behind(Map.of(Fields.STREAM, "keeps", "Forwarded", "For=\"[::1]\";proto=https")));
    assertEquals(Audience.ANYONE, behind(Map.of(Fields.STREAM, "keeps", "X-Forwarded-For", "192.0.2.1, 10.0.0.2")));
    assertEquals(Audience.ANYONE, behind(Map.of()));
  }

  @Test
  void timesAndDecimalsAreWrittenAsRulesReadThem() {
    ZonedDateTime time = ZonedDateTime.parse("2027-01-09T17:00+01:00[Europe/Paris]");
    assertEquals("\"2027-01-09T17:00:00+01:00\"", Json.of(time));
    assertEquals(Json.of(time), Json.of(time.toOffsetDateTime()));
    assertEquals("1234.5000000000000009", Json.of(new BigDecimal("1234.5000000000000009")));
  }

  @Test
  void baggageKeepsItsOtherMembers() {
    assertEquals("rove=new,a=1;p,prove=2", Baggage.with("a=1;p, rove = old;q,prove=2", "new"));
  }

  @Test
  void theEndsOfTransactionsAreFoundOutsideQuotes() {
    for (String sql : List.of("SELECT 'a; commit'", "DO $x$ BEGIN PERFORM $$;$$; END $x$", "SELECT E'\\'; commit; '",
        "DO $fn1$ BEGIN NULL; END; $fn1$", "SELECT 1 /* /* */ ; END; */", "SELECT 1 /* /*/ */ ; END; */",
        "SELECT -- a\r'\n; END; '", "CREATE PROCEDURE p() BEGIN ATOMIC SELECT 1; END",
        "DO $é$ BEGIN NULL; END; $é$", "SELECT $a$ $A$; END; $a$", "SELECT 1 AS a$b$, '$b$; END; '",
        "SELECT 1 -- ; commit", "ROLLBACK TO a", "SET ROLE a; SELECT 1", "SET CONSTRAINTS ALL IMMEDIATE",
        "SELECT '" + "a''".repeat(100_000) + "'")) {
      assertEquals(SqlText.WORK, SqlText.of(sql), sql);
    }
    assertEquals(new SqlText(true, true, false, false, false), SqlText.of("DELETE FROM a; /* now */ Commit Work;"));
    assertEquals(new SqlText(false, true, true, false, false), SqlText.of("COMMIT AND CHAIN"));
    assertEquals(new SqlText(false, false, true, false, false), SqlText.of("BEGIN; LOCK TABLE a"));
    assertTrue(SqlText.of("SELECT /* /* */ ' */ 1; COMMIT; SELECT ''").ends());
    assertTrue(SqlText.of("CREATE PROCEDURE p() BEGIN ATOMIC END; END").ends());
    assertTrue(SqlText.of("SELECT E'a'\n'b\\'; END; --'").prepares());
    assertEquals(SqlText.of("SELECT 1; END"), SqlText.of("SELECT E'\\\\', 'a\\b'; END"));
    assertTrue(SqlText.of("COMMIT; DELETE FROM a").hides());
    assertTrue(SqlText.of("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; DELETE FROM a").hides());
  }

  @Test
  void eachStatementIsMarkedAndNoString() {
    for (String sql : List.of("INSERT# INTO a VALUES ('a; b', $x$; c$x$, $1); -- d; e\n COMMIT#;", "{? = call# f(?)}",
        "/*+ a */ (SELECT#(1))", "SELECT /*+ a */# 1", "SELECT# 'a\\'; b'", "SELECT# $é$; b$é$", "",
        "SELECT# /* /* */ ' */ '; b'", "SELECT# a$b$, '$b$; c'")) {
      assertEquals(sql.replace("#", " /*rove*/"), SqlText.marked(sql.replace("#", "")));
    }
  }
}
