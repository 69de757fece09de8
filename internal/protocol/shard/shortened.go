package shard

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// shortening is a home's search for the open monitors whose "within" or "settle" a put for existing keys has shortened.
// Those can't wait for their next event or their old deadline to take their edition.
type shortening struct {
	rules uint64 // the newest version as it began
	after uint64 // it sees only the tables, so it waits until they hold the log through this index

	planned, walking bool
	editions         []request.EntityVersion // that wait longer
	cursor           unfinishedCursor
	found            []string
}

// shortenDeadlines takes that search a step further.
func (h *home) shortenDeadlines() {
	x := &h.shortening
	if newest := h.env.NewestRules(); x.rules != newest {
		*x = shortening{rules: newest, after: h.replica.End()}
	}
	switch {
	case x.planned && !x.walking && len(x.found) == 0, h.replica.Applied() < x.after, !h.mayWalk(), h.set.lacksRules():
	case !x.planned:
		x.editions, x.planned = h.shortenedEditions()
		x.walking = len(x.editions) > 0
	case len(x.found) == 0:
		x.walking = h.set.walkUnfinished(&h.replica, &x.cursor, func(key string, rec *replica.Record) {
			entity, _ := cluster.SplitKey(key)
			if rec.Flags&peerproto.Open != 0 && slices.Contains(x.editions, request.EntityVersion{Entity: entity, Version: rec.Rules}) {
				x.found = append(x.found, own(key))
			}
		})
	default:
		h.makeFit(x.found[0], new(h.replica.Latest(x.found[0])))
		x.found = x.found[1:]
		h.set.indexBudget -= replica.LookupCost
	}
}

// shortenedEditions fails while rules are being compiled.
func (h *home) shortenedEditions() (editions []request.EntityVersion, ok bool) {
	for _, c := range h.replica.Counts() {
		due := h.env.View.DueEdition(c.Entity, c.Rules)
		if c.Live() == 0 || due == c.Rules {
			continue
		}
		old, next := h.env.Rules(c.Rules).Entity(c.Entity), h.env.Rules(due).Entity(c.Entity)
		if h.env.Compiling(c.Rules) || h.env.Compiling(due) {
			return nil, false
		}
		if old != nil && next != nil && waitsLess(next, old) {
			editions = append(editions, request.EntityVersion{Entity: own(c.Entity), Version: c.Rules})
		}
	}
	return editions, true
}

func waitsLess(next, old *rules.Entity) bool {
	return next.DoubtWait() < old.DoubtWait() || slices.ContainsFunc(old.Rules, func(rule *rules.Rule) bool {
		heir := next.Rule(rule.Name)
		return heir != nil && heir.Within < rule.Within
	})
}
