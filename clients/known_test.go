package clients_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// shipping waits for an order's verdict on paid-first, and returns an error unless it has one of the outcomes.
func (s shop) shipping(key string, right ...string) error {
	s.Helper()
	for deadline := time.Now().Add(45 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		all, _ := s.verdicts()
		for v := range all {
			if outcome, ok := strings.CutPrefix(v, key+" paid-first "); ok && slices.Contains(right, outcome) {
				return nil
			} else if ok {
				return fmt.Errorf("%s is %s, and should be one of %v", key, outcome, right)
			}
		}
	}
	s.Fatalf("%s has no verdict", key)
	return nil
}

func TestAFlowThatFollowsAnEmptyTransactionIsJudgedAfterARestart(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	s.Relay(s.cluster.URLs()...)
	reader, tx, err := s.caller.Begin(t.Context(), s.DB, nil)
	s.must(nil, err)
	s.must(nil, tx.Commit())
	writer := s.commit(s.DB)
	s.Restart()
	s.caller.Emit(reader, "order", "O1", "shipped")
	s.caller.Emit(writer, "order", "O2", "shipped")
	s.must(nil, s.shipping("O1", "violated"))
	s.must(nil, s.shipping("O2", "violated"))
}

func TestAFlowThatOnlyReleasesASavepointFollowsItsDeferredTriggers(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		s.Relay(s.cluster.URLs()...)
		s.do(s.till(s.URL), plain(nested(payment("too soon")), emit("shipped", order("too soon"))))
		s.must(nil, s.shipping("too soon", "violated", "inconclusive"))
		s.do(s.till(s.URL), plain(nested(payment("O1"))), emit("shipped", order("O1")))
		known.Bug(s.T, s.shipping("O1", "satisfied"), "O1 is inconclusive")
	})
}
