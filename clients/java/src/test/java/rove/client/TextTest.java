package rove.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
}
