package clients_test

import (
	"errors"
	"testing"
)

func TestATokenExportedBeforeAResetHasTheLaterEvents(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		pay := query("SELECT rove.emit('order', 'O1', 'paid')")
		s.do(s.till(s.URL), transaction(export("INSERT INTO messages VALUES ($1)"), query("RESET ALL"), pay))
		var text string
		s.must(nil, s.DB.QueryRow("SELECT token FROM messages").Scan(&text))
		s.caller.Emit(s.caller.Import(s.Context(), text), "order", "O1", "shipped")
		s.must(nil, s.shipping("O1", "satisfied"))
	})
}

func TestABegunTransactionWritesEventsAfterAReset(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, nil)
	s.must(nil, err)
	defer func() { _ = tx.Rollback() }()
	s.must(tx.Exec("RESET ALL"))
	s.must(nil, errors.Join(tx.Emit(ctx, "order", "O1", "paid"), tx.Commit()))
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.Relay(s.cluster.URLs()...)
	s.must(nil, s.shipping("O1", "satisfied"))
}
