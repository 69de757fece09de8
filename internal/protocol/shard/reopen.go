package shard

import (
	"math"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A "*" verdict is resolved only while no new cause has come since. A monitor gives the verdict again for each. Its home
// drops that repeat, and before it logs the commit, it reopens the verdict if that is resolved. See journal/reopening-a-mark.md.

const (
	// maxMarkPlaces bounds the monitors with many verdicts of which a home remembers where their marks are.
	maxMarkPlaces = 4096
	// reopenedStep is the precision of the time under reopenedKey.
	reopenedStep = time.Minute
)

// markPlaces is what a home knows of its monitors' "*" verdicts.
type markPlaces struct {
	// byKey has the batch with the verdict, or else the one at which the search for it goes on. It is 0 if there is none.
	byKey   map[string]uint64
	seeking []string // the keys whose searches are unfinished
	// reopenedBy is the latest time that the home has put under reopenedKey.
	reopenedBy int64
}

// markIn returns the first "*" verdict among some.
func markIn(key string, verdicts []byte) (mark verdict.Verdict, found bool) {
	for v := range peerproto.Verdicts(key, verdicts) {
		if v.Rule == verdict.Monitor {
			return v, true
		}
	}
	return mark, false
}

// findMark looks for a monitor's present "*" verdict at about so much cost, from where it has last stopped. The index is 0 if there is none.
func (h *home) findMark(key string, newest uint64, most int) (mark verdict.Verdict, index uint64, done bool) {
	x := &h.markPlaces
	from, known := x.byKey[key]
	if !known || from != 0 && from <= h.replica.Applied() && len(h.replica.Batch(from).Verdicts) == 0 { // it has been shed
		from = newest
	}
	cost, done := 0, true
	for b := range h.replica.Chain(from) {
		var found bool
		if mark, found = markIn(key, b.Verdicts); found || cost >= most && len(b.Verdicts) > 0 {
			index, done = b.Index, found
			break
		}
		cost += batchBytes + len(b.Verdicts)
	}
	if cost >= keptFrom || known {
		if !known && len(x.byKey)%maxMarkPlaces == 0 {
			x.byKey = map[string]uint64{}
		}
		x.byKey[own(key)], h.set.givenBudget = index, h.set.givenBudget-cost
	}
	return mark, index, done
}

// knowsMark reports whether the home can tell at once if a monitor's "*" verdict is resolved. If not, it will soon.
func (h *home) knowsMark(key string, rec *replica.Record) bool {
	if !h.log.AppliedInherited() && h.replica.TailHas(replica.Resolve) { // an earlier leader may have confirmed that
		return false
	}
	_, _, done := h.findMark(key, rec.LastVerdict, max(keptFrom, h.set.givenBudget))
	if x := &h.markPlaces; !done && !slices.Contains(x.seeking, key) {
		x.seeking = append(x.seeking, own(key))
	}
	return done
}

// seekMarks takes the unfinished searches further.
func (h *home) seekMarks() {
	for x := &h.markPlaces; len(x.seeking) > 0 && h.set.givenBudget > 0; x.seeking = x.seeking[1:] {
		if _, _, done := h.findMark(x.seeking[0], h.replica.Latest(x.seeking[0]).LastVerdict, max(keptFrom, h.set.givenBudget)); !done {
			return
		}
	}
}

// mayReopen reports whether a monitor has a "*" verdict that a new cause would open again.
func (h *home) mayReopen(header *replica.Header) bool {
	return header.Flags&(peerproto.Marked|peerproto.Expired) == peerproto.Marked && h.env.View.Format >= cluster.SeventhFormat
}

// newCauseIn returns the "*" verdict by which a commit tells of one.
func (h *home) newCauseIn(c *peerproto.Commit, old *replica.Record) (cause verdict.Verdict, found bool) {
	if !h.mayReopen(&old.Header) {
		return cause, false
	}
	return markIn(c.Key, c.Verdicts)
}

// takeMarks is due before the write of a commit that leaves its monitor marked. It acts on a new cause, and takes out the verdicts that only tell of one.
// A monitor that has lost its state can't tell if its own is a repeat, so that one is left to withoutRepeats.
func (h *home) takeMarks(c *peerproto.Commit, old *replica.Record) {
	if _, marks := markIn(c.Key, c.Verdicts); !marks {
		return
	}
	if cause, found := h.newCauseIn(c, old); found {
		h.reopen(c.Key, old, math.MaxInt64, cause.Reason, cause.Message)
	}
	keepsOne := old.Flags&peerproto.Marked == 0 || c.Flags&peerproto.Reborn != 0 && mayRepeat(c, old)
	if keepsOne {
		delete(h.markPlaces.byKey, c.Key)
	}
	var kept []byte
	for v := range peerproto.Verdicts(c.Key, c.Verdicts) {
		if v.Rule != verdict.Monitor || keepsOne {
			kept, keepsOne = verdict.AppendBinary(kept, &v), keepsOne && v.Rule != verdict.Monitor
		}
	}
	c.Verdicts = kept
}

// reopen undoes the resolution of a monitor's "*" verdict, if it has one from no later than a cause, or if a reset may have lost one.
// Unless knowsMark has agreed, it may hold the node up.
func (h *home) reopen(key string, rec *replica.Record, at time.Duration, reason verdict.Reason, message string) {
	mark, index, _ := h.findMark(key, rec.LastVerdict, math.MaxInt)
	was := mark.Resolution.Unpack()
	if index == 0 || !mark.Resolved() && (reason != verdict.StateLost || !h.forgetful(rec)) || was.At > at {
		return
	}
	note := strings.TrimSuffix(reason.String()+": "+message, ": ")
	reopening := h.dated(verdict.Resolution{Note: strings.ToValidUTF8(note[:min(len(note), verdict.MaxNoteBytes)], ""), Revision: was.Revision + 1})
	list := replica.Resolutions{}.Add(index, mark.BinaryID(), reopening.Pack())
	if reopening.UnixMilli > h.reopenedBy() {
		h.markPlaces.reopenedBy = reopening.UnixMilli + reopenedStep.Milliseconds()
		h.editCatalog(replica.Edits{}.Set(reopenedKey, codec.Uint(nil, h.markPlaces.reopenedBy)))
	}
	h.propose(&replica.Entry{Op: replica.Resolve, Data: list})
}

// reopenedBy is a time in Unix milliseconds after which no verdict has been reopened.
func (h *home) reopenedBy() int64 {
	return max(h.markPlaces.reopenedBy, int64(new(codec.NewReader(h.replica.CatalogRecord(reopenedKey))).Uint()))
}
