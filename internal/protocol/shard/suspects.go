package shard

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
)

// Clients that overflow bring new keys all the time, and endless walks would take from an overloaded node the time that it
// needs to end the overflow. So a node rests firstWalkRests times as long as its walks took, and longer each time while more are wanted.
const firstWalkRests, mostWalkRests, longestWalkRest = 4, 64, time.Minute

// suspicion is a home's walks, which mark the monitors in its drop filters. A monitor that is born later gets its mark from a timer.
// A filter is walked after it has got keys, by a new home unless the log says that no mark is owed, and once more when its time is over. Only that last walk ends it.
type suspicion struct {
	walked map[dropfilter.Name]contents // as each was when a round began that left no mark owing
	round  *round

	news       newDrops
	unwalkedAt time.Duration // when the home opened, if its predecessor may have had some

	rests     time.Duration // after the last round
	restUntil time.Duration

	changedAt  uint64 // the index of this home's last change of a filter
	gatheredAt uint64 // and of the last that gathered loose reports
	tendAt     time.Duration

	recall  recall
	owingAt uint64 // the index of the last write that may have left a mark owing
	owedAt  time.Duration
}

// recall is what a home knows of the log's record that no mark is owed.
type recall uint8

const (
	unread recall = iota
	unrecorded
	inherited // it is there, and walked does not show that yet
	recorded
)

// round has a walk for each entity whose filters were due as it began. It is finished whatever comes, or a steady overflow would starve its end.
type round struct {
	filters  map[dropfilter.Name]dueFilter
	news     newDrops
	entities []string // the first is being walked; "" stands for all
	cursor   string
	names    *nameWalk // if set, it takes the place of those walks
	after    uint64    // it goes on once the tables hold the log through this index
	owing    bool      // it has passed a monitor that can't be marked yet
	took     time.Duration
}

// contents differs whenever the home may know of more keys in a filter. A copy that was forgotten has missed the births since.
type contents struct {
	changed uint64
	kept    *env.KeptCopy
}

func (h *home) contentsOf(f *replica.Filter) contents {
	return contents{f.Changed, h.env.KeptCopy(f.Name)}
}

type dueFilter struct {
	contents
	last bool
}

// walkSuspects takes the round a little further.
func (h *home) walkSuspects() {
	s := &h.suspicion
	if h.env.Now < s.restUntil || !h.mayWalk() {
		return
	}
	if h.recall() == inherited {
		s.recall, s.walked = recorded, map[dropfilter.Name]contents{}
		for _, f := range h.replica.Filters() {
			s.walked[f.Name] = h.contentsOf(f)
		}
	}
	if s.round == nil {
		h.inheritDrops()
		s.round = h.newRound()
	}
	switch r := s.round; {
	case r == nil:
		h.recordWalked()
	case h.replica.Applied() < r.after:
	case len(r.entities) > 0:
		began := h.env.Wall()
		if r.names != nil {
			h.markByName(r)
		} else {
			h.markSuspects(r)
		}
		r.took += max(0, h.env.Wall().Sub(began))
	default:
		h.endRound(r)
	}
}

func (h *home) recall() recall {
	s := &h.suspicion
	if s.recall == unread {
		if s.recall = unrecorded; len(h.replica.CatalogRecord(walkedKey)) > 0 {
			s.recall = inherited
		}
	}
	return s.recall
}

// recordWalked is for a home that has walked all filters. Those that shard 0 keeps can get keys with no entry here, so they are never recorded.
func (h *home) recordWalked() {
	s, filters := &h.suspicion, h.replica.Filters()
	if s.recall != unrecorded || len(filters) == 0 || len(h.timers.prompts) > 0 || h.env.Now < s.owedAt+tendEvery ||
		h.replica.Applied() < s.owingAt || !h.filtersSettled() || slices.ContainsFunc(filters, func(f *replica.Filter) bool { return f.Form != dropfilter.Split }) {
		return
	}
	s.recall = recorded
	h.editCatalog(replica.Edits{}.Set(walkedKey, []byte{1}))
}

// mayOweMarks is due before an entry that may make a filter owe one.
func (h *home) mayOweMarks() {
	s := &h.suspicion
	if h.recall() != unrecorded {
		s.recall = unrecorded
		h.editCatalog(replica.Edits{}.Set(walkedKey, nil))
	}
	s.owingAt, s.owedAt = h.replica.End()+1, h.env.Now
}

// beforeWriting is due before a monitor's entry.
func (h *home) beforeWriting(key string, header *replica.Header) {
	if !h.log.AppliedInherited() && h.recall() == inherited && h.replica.TailHas(replica.Drops) || h.unmarkedSuspect(key, header) {
		h.mayOweMarks()
	}
}

// newRound returns nil if no filter is due.
func (h *home) newRound() (r *round) {
	endsUnwalked := false // then no prompt can be waited for
	for _, f := range h.replica.Filters() {
		was, walked := h.suspicion.walked[f.Name]
		last := h.hasOutlived(f)
		news, isNews := h.suspicion.news[f.Name]
		if h.lacksKeys(f) || walked && was == h.contentsOf(f) && !last && !isNews {
			continue
		}
		if r == nil {
			r = &round{filters: map[dropfilter.Name]dueFilter{}, after: h.replica.End()}
		}
		if delete(h.suspicion.news, f.Name); isNews {
			r.news.add(f.Name, news.keys.Filter(), news.all, news.latest)
		}
		endsUnwalked = endsUnwalked || last && (!walked || was != h.contentsOf(f))
		r.filters[f.Name] = dueFilter{h.contentsOf(f), last}
		if !slices.Contains(r.entities, f.Entity) {
			r.entities = append(r.entities, f.Entity)
		}
	}
	if r != nil && !endsUnwalked && h.namesSpareReads(r.entities) {
		r.names = &nameWalk{}
	}
	return r
}

// markSuspects moves the first walk on.
func (h *home) markSuspects(r *round) {
	prefix := ""
	if r.entities[0] != "" {
		prefix = string(cluster.AppendKey(nil, r.entities[0], ""))
	}
	var owed []string
	r.cursor = h.set.budget(&h.set.sweepBudget).Scan(h.replica.Monitors(max(prefix, r.cursor)), 1, func(key string, rec *replica.Record) bool {
		if h.unmarkedSuspect(key, &rec.Header) || h.isNewSuspect(r, key, &rec.Header) {
			owed = append(owed, own(key))
		}
		return len(owed) < marksPerWalk && strings.HasPrefix(key, prefix)
	})
	if !strings.HasPrefix(r.cursor, prefix) {
		r.cursor = ""
	}
	for _, key := range owed {
		if h.full() {
			r.cursor = key
			break
		}
		h.markSuspect(r, key)
	}
	if r.cursor == "" {
		r.entities = r.entities[1:]
	}
}

func (h *home) markSuspect(r *round, key string) {
	h.reopenSuspect(r, key)
	h.resolveDoubt(key)
	rec := h.replica.Latest(key)
	r.after, r.owing = h.replica.End(), r.owing || rec.Version != 0 && h.unmarkedSuspect(key, &rec.Header)
}

func (h *home) endRound(r *round) {
	s := &h.suspicion
	s.round = nil
	s.rest(r.took, len(h.set.homes), h.env.Now)
	if r.owing {
		s.restUntil = max(s.restUntil, h.env.Now+tendEvery)
		for name, news := range r.news {
			s.news.add(name, news.keys.Filter(), news.all, news.latest)
		}
		return
	}
	before, settled := s.walked, h.filtersSettled()
	s.walked = map[dropfilter.Name]contents{}
	for _, f := range h.replica.Filters() {
		if due, ok := r.filters[f.Name]; ok {
			s.walked[f.Name] = due.contents
			if _, isNews := s.news[f.Name]; !isNews && due.last && due.contents == h.contentsOf(f) && settled && h.hasOutlived(f) {
				h.changeFilter(replica.EndDrops, f.Name.Append(nil))
			}
		} else if was, ok := before[f.Name]; ok {
			s.walked[f.Name] = was
		}
	}
}

// rest follows a round. All of a node's homes walk for the same filters.
func (s *suspicion) rest(took time.Duration, homes int, now time.Duration) {
	if now-s.restUntil > longestWalkRest {
		s.rests = 0
	}
	s.rests = min(max(firstWalkRests, 4*s.rests), mostWalkRests)
	s.restUntil = now + min(s.rests*took*time.Duration(homes), longestWalkRest)
}
