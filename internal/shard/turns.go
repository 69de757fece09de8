package shard

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/wire"
)

// turnLength is how long a host may keep others waiting for a monitor. A large
// state adds turnPerMiB, since it takes longer to send and to load.
const (
	turnLength = 100 * time.Millisecond
	turnPerMiB = 200 * time.Millisecond
	// heldTurn is how long a turn goes on after its host has said that it is still folding.
	heldTurn = time.Second
)

// tour shares out a monitor that several hosts want, so that none starves. Each
// gets it as soon as the one before has committed, without waiting for the sync.
type tour struct {
	key   string
	host  cluster.NodeID // whose turn it is
	until time.Duration
	queue []turn
	// overdue lists the hosts whose turns have run out since the last commit.
	overdue []cluster.NodeID
}

// admits reports whether a host may commit. One that is overdue still may, or a key
// whose every turn takes too long would never move.
func (t *tour) admits(host cluster.NodeID) bool {
	return t == nil || t.host == host || slices.Contains(t.overdue, host)
}

// turn is one host's wish for a monitor.
type turn struct {
	host    cluster.NodeID
	have    wire.Prefix
	refused uint64
}

func (h *home) tour(key string) *tour {
	for _, t := range h.tours {
		if t.key == key {
			return t
		}
	}
	return nil
}

// wanted reports whether the committed version of a monitor is about to be replaced.
func (h *home) wanted(key replica.KeyHash) bool {
	return h.replica.InTail(key) || slices.ContainsFunc(h.tours, func(t *tour) bool { return replica.HashKey(t.key) == key })
}

func (h *home) summon(key string, wish turn) {
	rec, ok := h.current(key)
	if !ok {
		return
	}
	if t := h.tour(key); t != nil || h.wanted(replica.HashKey(key)) {
		h.refuse(t, key, &rec, wish)
	} else {
		h.grant(key, &rec, wish)
	}
}

// refuse gives a host that is behind the next turn, or a place in the queue.
func (h *home) refuse(t *tour, key string, rec *replica.Record, wish turn) {
	switch {
	case t == nil:
		t = &tour{key: own(key)}
		h.tours = append(h.tours, t)
		h.beginTurn(t, rec, wish)
	case t.host == wish.host:
		h.grant(key, rec, wish)
	default:
		if i := slices.IndexFunc(t.queue, func(q turn) bool { return q.host == wish.host }); i >= 0 {
			t.queue[i] = wish
		} else {
			t.queue = append(t.queue, wish)
		}
	}
}

func (h *home) beginTurn(t *tour, rec *replica.Record, wish turn) {
	t.host, t.until = wish.host, h.env.Now+turnLength+turnPerMiB*time.Duration(len(rec.State))>>20
	h.grant(t.key, rec, wish)
}

// holdTurn keeps quick commits of other hosts from making a slow fold stale each time that it is tried.
func (h *home) holdTurn(key string, host cluster.NodeID) {
	if t := h.tour(key); t != nil && t.host == host {
		t.until = max(t.until, h.env.Now+heldTurn)
	}
}

func (h *home) nextTurn(t *tour) {
	if len(t.queue) == 0 {
		h.tours = slices.DeleteFunc(h.tours, func(other *tour) bool { return other == t })
		return
	}
	wish, rec := t.queue[0], h.replica.Latest(t.key)
	t.queue = slices.Delete(t.queue, 0, 1)
	h.beginTurn(t, &rec, wish)
}

func (h *home) endOverdueTurns() {
	for i := len(h.tours) - 1; i >= 0; i-- {
		if t := h.tours[i]; h.env.Now >= t.until {
			if !slices.Contains(t.overdue, t.host) {
				t.overdue = append(t.overdue, t.host)
			}
			h.nextTurn(t)
		}
	}
}

func (h *home) grant(key string, rec *replica.Record, wish turn) {
	g := wire.Grant{Key: key, Version: rec.Version, Rules: rec.Rules, Refused: wish.refused}
	g.SetState(rec.State, wish.have)
	if rec.Version == 0 {
		g.Rules = h.env.NewestRules()
	}
	h.env.Out.Send(wish.host, g.Append(h.env.Out.Scratch()))
}

// own copies a string that aliases a message or a table.
func own(s string) string { return strings.Clone(s) }
