package shard

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replica"
)

// The home's records in the catalog's table, besides those of packages catalog and expiry.
const (
	branchesKey = "B"
	// reignKey is of format 5, whose nodes would trust a record that nobody keeps up to date. So a home deletes it.
	reignKey = "R"
	// checkedOriginKey has the last origin for which a pieceCheck has ended.
	checkedOriginKey = "O"
	// serviceKey has the last service while no leader was heard.
	serviceKey = "L"
	// reviewedKey has the causes of the last review that has ended.
	reviewedKey = "V"
	// walkedKey is there while no monitor is owed a mark by the drop filters.
	walkedKey = "f"
	// reopenedKey has a time after which no verdict has been reopened. Format 7 added it.
	reopenedKey = "U"
)

func (h *home) editCatalog(edits replica.Edits) {
	h.propose(&replica.Entry{Op: replica.Catalog, Data: edits})
}

// leader is what a home's catalog and expiry see of it.
type leader struct {
	*replica.Replica
	h *home
}

func (l *leader) Log(e *replica.Entry)  { l.h.propose(e) }
func (l *leader) Full() bool            { return l.h.full() }
func (l *leader) NewestBatch() uint64   { return l.LastVerdict }
func (l *leader) NewestExpired() uint64 { return l.Purged }

func (l *leader) Placement() *cluster.Shard  { return l.h.placement }
func (l *leader) KnowsMarks(key string) bool { return l.h.knowsSuspects(key) }
func (l *leader) Sheds(key string) bool      { return l.h.isSheddingTurn(key) }

func (l *leader) StraysUntil() (until time.Duration, expected bool) {
	if !l.h.expectsStrays() {
		return 0, false
	}
	return l.h.straysUntil(), true
}

func (l *leader) ShedFrom(key string, batch uint64) {
	l.h.addShedding(shedding{key: key, before: l.h.env.Now, next: batch})
}
