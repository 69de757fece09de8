package clients_test

import (
	"testing"

	"rove.example/rove/internal/verify/known"
)

func TestATokenExportedBeforeAResetHasTheLaterEvents(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		pay := query("SELECT rove.emit('order', 'O1', 'paid')")
		s.do(s.till(s.URL), transaction(export("INSERT INTO messages VALUES ($1)"), query("RESET ALL"), pay))
		var text string
		s.must(nil, s.DB.QueryRow("SELECT token FROM messages").Scan(&text))
		s.caller.Emit(s.caller.Import(s.Context(), text), "order", "O1", "shipped")
		known.Bug(s.T, s.shipping("O1", "satisfied", "inconclusive"), "O1 is violated")
	})
}

func TestABegunTransactionWritesEventsAfterAReset(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, nil)
	s.must(nil, err)
	defer func() { _ = tx.Rollback() }()
	s.must(tx.Exec("RESET ALL"))
	known.Bug(t, tx.Emit(ctx, "order", "O1", "paid"), "SQLSTATE 25000")
}
