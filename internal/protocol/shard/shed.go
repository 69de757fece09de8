package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/expiry"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A monitor that has had a cut may never expire. So its home sheds its verdicts and digests by their own age,
// and the pieces that it no longer names. See journal/rows-of-a-long-key.md.

const (
	// A key's verdicts are found from the newest back, so each is read this often in its life, and once more.
	shedsPerRetention = 4
	maxSheddings      = 4096
	batchesPerStep    = 128
)

// shedding is the work on one monitor.
type shedding struct {
	key    string        // empty if it has expired
	prefix string        // of its rows
	before time.Duration // what is older goes
	// rebirth is the log index of its latest lost state, which no stretch crosses.
	rebirth uint64

	next   uint64    // the newest batch that has not been looked at
	above  uint64    // the one that was looked at last, or 0
	old    []stretch // the batches that follow the last one within the retention, newest first, less those that outlast it
	apart  bool      // the next old batch begins a stretch
	cursor string    // among its pieces and rows, or empty at their end
	// witnessing says that it gives the witness every row on its way.
	witnessing bool
	// mute has the spent rules whose verdicts it has not come across. seeksMute says that they have yet to be listed.
	mute      []string
	seeksMute bool
}

// stretch is so many batches of a chain, from one on. One entry deletes them.
type stretch struct {
	newest         uint64
	above          uint64 // the batch that leads to it, or 0 if that was the monitor
	batches, bytes int
}

func (x *shedding) addOld(b *replica.Batch) {
	if n := len(x.old); n == 0 || x.apart || x.old[n-1].batches == batchesPerStep || x.old[n-1].bytes >= env.PortionBytes ||
		b.Index <= x.rebirth && x.rebirth < x.old[n-1].newest {
		x.old, x.apart = append(x.old, stretch{newest: b.Index, above: x.above}), false
	}
	last := &x.old[len(x.old)-1]
	last.batches, last.bytes = last.batches+1, last.bytes+len(b.Verdicts)
}

func (x *shedding) noteShown(b *replica.Batch) {
	if len(x.mute) == 0 {
		return
	}
	for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
		if v.Trigger.Seq == 0 {
			x.mute = slices.DeleteFunc(x.mute, func(rule string) bool { return rule == v.Rule })
		}
	}
}

// planShedding is due when a sweep comes to a monitor. The replica does not change.
func (h *home) planShedding(key string, rec *replica.Record) {
	if !monitor.HasCut(rec.State) || rec.Deadline == 0 && h.expiry().PastRetention(key, rec) || !h.isSheddingTurn(key) {
		return
	}
	retain := h.env.View.TimeoutsOfKey(key).Retain
	keys := replica.PiecesOf(key)
	// What came last stays, or an idle key could be kept alive by ever new marks.
	x := shedding{key: own(key), prefix: keys.RowPrefix(), before: min(h.env.Now-retain, rec.Touched), cursor: keys.Prefix()}
	x.witnessing = true
	if rec.Flags&peerproto.Expired == 0 { // or its one verdict says why it has no others
		x.next, x.seeksMute = rec.LastVerdict, true
	}
	h.addShedding(x)
}

// isSheddingTurn reports whether the present sweep is one in which a key sheds.
func (h *home) isSheddingTurn(key string) bool {
	retain, period := h.env.View.TimeoutsOfKey(key).Retain, expiry.SweepPeriod(h.env.View)
	turn := uint64(h.env.Now/period) + xxhash.Sum64String(key)>>1
	return turn%uint64(max(1, retain/shedsPerRetention/period)) == 0
}

func (h *home) addShedding(x shedding) {
	if len(h.sheddings) < maxSheddings && !slices.ContainsFunc(h.sheddings, func(y shedding) bool { return y.prefix == x.prefix && y.key == x.key }) {
		h.sheddings = append(h.sheddings, x)
	}
}

// planOrphans is due at the end of a sweep.
func (h *home) planOrphans() {
	for prefix, record := range h.replica.CatalogRecords(replica.OrphansPrefix, "") {
		if len(h.sheddings) == maxSheddings {
			break
		}
		h.addShedding(shedding{prefix: own(prefix), before: time.Duration(new(codec.NewReader(record)).Uint()), cursor: own(prefix)})
	}
}

// shed takes the oldest shedding a step further.
func (h *home) shed() {
	if len(h.sheddings) == 0 || !h.mayWalk() || !h.catalog.MayDelete() || h.catalog.IsDeleting(h.sheddings[0].key) {
		return
	}
	h.set.sweepBudget -= chore.Overhead
	switch x := &h.sheddings[0]; {
	case x.seeksMute:
		h.listSpentRules(x)
	case x.next != 0:
		h.findOldBatches(x)
	case len(x.mute) > 0:
		h.renew(x, renewal{rules: x.mute})
		x.mute = nil
	case len(x.old) > 0:
		h.shedBatches(x)
	case x.cursor != "":
		h.shedRecords(x)
	default:
		if x.key == "" {
			h.editCatalog(replica.Edits{}.Set(replica.OrphansPrefix+x.prefix, nil))
		} else if x.witnessing && h.replica.Latest(x.key).Eras > 0 {
			h.noteWitnessed(x.key)
		}
		h.sheddings = slices.Delete(h.sheddings, 0, 1)
	}
}

// listSpentRules begins the check that each still has its verdict. Format 4 sheds those, and leaves their rules spent.
func (h *home) listSpentRules(x *shedding) {
	x.seeksMute = false
	if rec := h.replica.Latest(x.key); !h.lost(&rec) && h.load(x.key, &rec) {
		x.mute, x.next = h.set.monitor.SpentRules(), rec.LastVerdict
		h.set.sweepBudget -= len(rec.State) / chore.BytesPerStep
	}
}

func (h *home) findOldBatches(x *shedding) {
	read, bytes, from := 0, 0, x.next
	if rec := h.replica.Latest(x.key); rec.Eras > 0 && rec.Flags&peerproto.Reborn != 0 && h.shedNumber(x.key, rebirthName) == 0 {
		h.noteRebirth(x.key) // that came before it could have rows
	}
	x.next, x.rebirth = 0, h.shedNumber(x.key, rebirthName)
	for b := range h.replica.Chain(from) {
		if b.Key != x.key {
			return
		}
		x.noteShown(&b)
		switch outlasts := h.expiry().OutlastsRetention(&b, b.Index); {
		case !h.isStale(x, &b), outlasts && h.env.View.Format < cluster.SixthFormat: // which can't close a gap in a chain
			x.old = x.old[:0]
		case outlasts:
			x.apart = true
		default:
			x.addOld(&b)
		}
		x.above = b.Index
		h.set.sweepBudget -= replica.LookupCost
		if read, bytes = read+1, bytes+len(b.Verdicts); (read == batchesPerStep || bytes >= env.PortionBytes) && b.Previous < b.Index {
			x.next = b.Previous
			return
		}
	}
}

// isStale reports whether a batch is past its retention, and waits for no reader.
func (h *home) isStale(x *shedding, b *replica.Batch) bool {
	before := x.before - h.expiry().HeldFor(b.Index, h.env.View.TimeoutsOfKey(x.key).Retain)
	if stamp, ok := peerproto.StampOf(b.Verdicts); ok {
		return stamp.At < before
	}
	histories := h.env.View.Histories // the upgrade from format 1 began the first
	return len(histories) > 0 && histories[0].At < before
}

// shedBatches deletes the oldest ones.
func (h *home) shedBatches(x *shedding) {
	rec := h.replica.Latest(x.key)
	var gone catalog.Deletions
	var listed, judged []byte
	triggers := shedNumbers{}
	var due renewal
	expectsStrays := h.expectsStrays()
	left := x.old[len(x.old)-1]
	x.old = x.old[:len(x.old)-1]
	var below uint64
	for b := range h.replica.Chain(left.newest) {
		gone.AddBatch(b)
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			if v.Rule == verdict.Monitor && v.Expiry == rec.MarkEra() {
				due.mark, due.stateLost, due.suspected = true, v.Reason == verdict.StateLost, v.Message == monitor.SuspectedMessage
			}
			if expectsStrays {
				judged = replica.AppendJudged(judged, &v)
			}
			triggers.add(&v, rec.Flags&peerproto.Forgetful != 0)
			if v.Rule != verdict.Monitor && v.Trigger.Seq == 0 {
				due.rules = append(due.rules, own(v.Rule))
			}
		}
		listed, below = codec.Uint(listed, b.Index), b.Previous
		h.set.sweepBudget -= replica.LookupCost
		if left.batches--; left.batches == 0 {
			break
		}
	}
	e := replica.Entry{Op: replica.ShedBatches, Data: listed}
	if len(h.replica.Batch(below).Verdicts) > 0 { // it outlasts the retention, so the chain must still lead there
		if e.Header = replica.Relink(left.above, below); left.above == 0 {
			return
		}
	}
	if rec.Version == 0 || (due.mark || due.rules != nil) && !h.renew(x, due) {
		x.old = nil
		return
	}
	if rec.Eras > 0 { // any other sheds only because it is about to expire
		h.noteKnown(x.key, left.newest, triggers)
		h.noteShed(x.key, triggers)
	}
	gone.AddEntry(x.key, &e)
	h.expiry().Shed(x.key, &rec.Header, judged, &gone)
}

// renewal is a monitor's verdicts with no trigger that are about to go: perhaps its "*", which may be for a lost state or a drop filter, and those of some rules.
type renewal struct {
	mark, stateLost, suspected bool
	rules                      []string
}

// renew lets a monitor have others in their place. It fails unless the monitor is fit to run.
func (h *home) renew(x *shedding, due renewal) bool {
	rec, ok := h.current(x.key)
	if !ok || !h.load(x.key, &rec) || len(rec.State) == 0 {
		return false
	}
	if due.rules != nil && rec.Eras == 0 { // it must know to delete its rows before it has any
		rec.Eras = 1
		h.restate(x.key, &rec, h.env.NewVersion())
		return h.renew(x, due)
	}
	m, c := &h.set.monitor, peerproto.Commit{Key: x.key, Version: h.env.NewVersion()}
	if due.rules != nil {
		m.RenewRules(due.rules)
		h.endEras(x.key, due.rules)
	}
	if due.mark {
		if !due.stateLost && rec.Flags&peerproto.Reborn == 0 {
			m.BlameOverflow()
		}
		m.RenewMark(x.before)
		delete(h.stranded, x.key) // a state of format 4 does not know that it is
		rec.Flags, rec.Eras = rec.Flags&^peerproto.Marked, rec.Eras+1
	}
	if c.Verdicts = env.AppendVerdicts(nil, m); len(c.Verdicts) > 0 {
		rec.Touched = h.env.Now + time.Millisecond // so it lasts for one retention, and does not stay as what came last
	}
	if due.suspected { // a mark for that is no news, so it keeps no idle key alive
		m.KeepSuspicion()
		if len(c.Verdicts) == 0 {
			c.Verdicts = env.AppendVerdicts(nil, m)
		}
	}
	env.Describe(&c, m)
	h.write(&c, &rec, new(rec.Header))
	return true
}

// spentPiece takes the place of a piece that its monitor no longer names, since their numbers may have no gaps.
var spentPiece = []byte{0}

// shedRecords goes on through a monitor's pieces and rows.
func (h *home) shedRecords(x *shedding) {
	var rows []byte
	var pieces []int
	var older []replica.RowWrite
	keys, _ := replica.SplitPieceKey(x.prefix)
	prefix, from, cost := keys.Prefix(), x.cursor, 0
	x.cursor = ""
	for key, rec := range h.replica.Records(from) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		if cost >= batchesPerStep*replica.LookupCost {
			x.cursor = own(key)
			break
		}
		cost += chore.RoutineLook/2 + len(rec.State)/chore.BytesPerStep
		if h.replica.InTail(replica.HashKey(key)) { // it has just been written again
			x.witnessing = x.witnessing && (rec.IsWitnessed() || replica.RowIn(key) == "")
			continue
		}
		if row, isRow := strings.CutPrefix(key, x.prefix); !isRow && len(rec.State) > len(spentPiece) {
			_, number := replica.SplitPieceKey(key)
			pieces = append(pieces, number)
		} else if stored, written := rec.Row(); isRow && written <= x.before && (x.key == "" || row[0] == monitor.DigestRows && len(rec.State) > 0) {
			rows = append(rows, row...)
		} else if isRow && x.witnessing && !rec.IsWitnessed() && len(stored) > 0 {
			again := peerproto.Row{Key: monitor.RowKey([]byte(row)), Bytes: slices.Clone(stored)}
			older, cost = append(older, replica.RowWrite{Row: again, At: written, Number: rec.Hops}), cost+replica.LookupCost
		}
	}
	for _, row := range older {
		h.writeRow(x.prefix, row)
	}
	if h.set.sweepBudget -= cost; rows != nil {
		h.propose(new(replica.ShedRowsEntry(x.prefix, rows)))
	}
	if pieces == nil || x.key == "" {
		return
	}
	if rec := h.replica.Latest(x.key); !h.lost(&rec) && h.load(x.key, &rec) {
		for _, number := range slices.DeleteFunc(pieces, h.set.monitor.MayNeedPiece) {
			h.propose(new(keys.Entry(peerproto.Piece{Number: number, Bytes: spentPiece}, piece.Hash(spentPiece))))
		}
	}
}
