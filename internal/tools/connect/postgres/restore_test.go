package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/short"
)

// startRestoredShop returns one whose order "lost" was opened and approved in rows that the slot has passed and the cluster lacks.
func startRestoredShop(t *testing.T) *shop {
	t.Parallel()
	s := startShopOn(t, pgtest.StartLogical(t, invoiceSchema), orderRules, invoiceTypes, "--pending-timeout", "3s")
	s.stop()
	s.take("lost", "open", "approved")
	s.db.Exec("SELECT pg_replication_slot_advance('rove', pg_current_wal_flush_lsn())")
	node := s.cluster.Nodes[0].Client()
	check(t, s.cluster.WaitHealthy(t.Context()))
	check(t, node.DeclareRestore(t.Context()))
	connecttest.Await(t, "every shard to mark", func() bool {
		state, err := node.Cluster(t.Context())
		return err == nil && state.Unavailable == 0 && state.Marking == state.Shards
	})
	check(t, node.ConfirmRules(t.Context()))
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, starts: [open]", 1)
	s.connect()
	return s
}

// awaitPayment returns the verdict on the shop's only payment.
func (s *shop) awaitPayment() (v verdict.Verdict) {
	connecttest.Await(s.t, "the payment's verdict", func() bool {
		all := connecttest.Verdicts(s.t, s.cluster, 1)
		i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Rule == "approved-first" })
		if i >= 0 {
			v = all[i]
		}
		return i >= 0
	})
	return v
}

func TestASecondStartOfALostKeyHidesNoRestore(t *testing.T) {
	short.Skip(t)
	s := startRestoredShop(t)
	s.db.Exec("INSERT INTO invoices (order_id, status) VALUES ('lost', 'open'), ('lost', 'paid')")
	if v := s.awaitPayment(); v.Outcome != verdict.Inconclusive {
		t.Errorf("the approved order is %v", v.Outcome)
	}
}

// See journal/bugs/restore-blinded-connectors.md.
func TestANewKeysRowsAreJudgedWhileARestoreMarksKeys(t *testing.T) {
	short.Skip(t)
	s := startRestoredShop(t)
	s.take("new", "open", "approved", "paid")
	var broken error
	if v := s.awaitPayment(); v.Outcome != verdict.Satisfied {
		broken = fmt.Errorf("the new order is %v: %v", v.Outcome, v.Reason)
	}
	known.Bug(t, broken, "inconclusive: missing_event")
}
