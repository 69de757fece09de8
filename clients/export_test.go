package clients_test

import (
	"strings"
	"testing"
)

func TestAnExportedTokenHasItsTransactionsLaterEvents(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for key, pay := range map[string]step{
			"written":    write("paid", order("written")),
			"given back": query("SELECT rove.emit('order', 'given back', 'paid', after => to_json(token)) FROM messages"),
		} {
			s.do(till, emit("placed", order(key)), transaction(export("INSERT INTO messages VALUES ($1)"), pay, write("filed", order(key))))
			var text string
			s.must(nil, s.DB.QueryRow("DELETE FROM messages RETURNING token").Scan(&text))
			s.caller.Emit(s.caller.Import(s.Context(), text), "order", key, "shipped")
		}
		s.want(paidAndShipped("written", "given back")...)
	})
}

// The libraries of bb9736ec keep no event of any other token than "r1.".
func TestOldLibrariesReadTheTokenThatAFlowsFirstTransactionExports(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.do(s.till(s.URL), transaction(write("paid", order("O1")), export("INSERT INTO messages VALUES ($1)")))
		var text string
		s.must(nil, s.DB.QueryRow("SELECT token FROM messages").Scan(&text))
		if !strings.HasPrefix(text, "r1.") || strings.Contains(text, ",") {
			s.Errorf("the token is %s", text)
		}
	})
}

func TestATriggerFollowsTheFlowAfterARollbackWithinAnAttachedTransaction(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		ship := query("SELECT rove.emit('order', 'O1', 'shipped')")
		s.do(s.till(s.URL), emit("paid", order("O1")), plain(attached([]step{query("COMMIT")}, query("ROLLBACK AND CHAIN"), ship)))
		s.must(nil, s.shipping("O1", "satisfied"))
	})
}

func TestATransactionWithinOneTextIsNotMisjudged(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		ship := query("COMMIT; BEGIN; SELECT rove.emit('order', 'O1', 'shipped'); COMMIT; BEGIN -- again")
		s.do(s.till(s.URL), emit("paid", order("O1")), transaction(ship))
		s.must(nil, s.shipping("O1", "inconclusive"))
	})
}
