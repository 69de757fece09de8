package expiry

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/catalog"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/watermark"
)

const retain, retainIdle = 20 * time.Second, time.Minute

// memoryShard has no index, so sweeps read all of it. It checks each deletion against the package's invariant.
type memoryShard struct {
	Shard
	t          *testing.T
	env        env.Env
	monitors   map[string]replica.Record
	inTail     map[replica.KeyHash]bool
	batches    []replica.Batch
	tombstones map[string]replica.Tombstone
	expiredAt  map[string]time.Duration
	// A reader has asked at heldAt for the batches after heldAfter.
	heldAfter uint64
	heldAt    time.Duration
}

func (s *memoryShard) Log(*replica.Entry)                     {}
func (s *memoryShard) Full() bool                             { return false }
func (s *memoryShard) Placement() *cluster.Shard              { return &cluster.Shard{} }
func (s *memoryShard) KnowsMarks(string) bool                 { return true }
func (s *memoryShard) StraysUntil() (time.Duration, bool)     { return 0, false }
func (s *memoryShard) Latest(key string) replica.Record       { return s.monitors[key] }
func (s *memoryShard) InTail(key replica.KeyHash) bool        { return s.inTail[key] }
func (s *memoryShard) CountPieces(string) int                 { return 0 }
func (s *memoryShard) Tombstone(key string) replica.Tombstone { return s.tombstones[key] }
func (s *memoryShard) CatalogRecord(string) []byte            { return nil }
func (s *memoryShard) Indexed() bool                          { return false }
func (s *memoryShard) Counts() []replica.Count                { return nil }
func (s *memoryShard) Current() bool                          { return true }
func (s *memoryShard) MayDelete() bool                        { return true }
func (s *memoryShard) IsDeleting(string) bool                 { return false }

func (s *memoryShard) Monitors(from string) iter.Seq2[string, replica.Record] {
	return func(yield func(string, replica.Record) bool) {
		for _, key := range slices.Sorted(maps.Keys(s.monitors)) {
			if key >= from && !yield(key, s.monitors[key]) {
				return
			}
		}
	}
}

func (s *memoryShard) Chain(index uint64) iter.Seq[replica.Batch] {
	return func(yield func(replica.Batch) bool) {
		for index != 0 && yield(s.batches[index]) {
			index = s.batches[index].Previous
		}
	}
}

func (s *memoryShard) Delete(d *catalog.Deletions) {
	for i, key := range d.Keys {
		rec, now := s.monitors[key], s.env.Now
		keep := Retention(s.env.View, key, &rec)
		var all []byte
		open := false
		for b := range s.Chain(rec.LastVerdict) {
			all = codec.Uint(all, b.Index)
			stamp, _ := peerproto.StampOf(b.Verdicts)
			for v := range peerproto.Verdicts(key, b.Verdicts) {
				open = open || v.Outcome == verdict.Violated && now-stamp.At <= retainIdle
			}
		}
		held := rec.LastVerdict > s.heldAfter && now < s.heldAt+holdLease && now-rec.Touched <= 2*keep
		if rec.Version == 0 || rec.Deadline != 0 || now-rec.Touched <= keep || s.inTail[replica.HashKey(key)] || open || held || !slices.Equal(all, d.Entries[i].Data) {
			s.t.Fatalf("at %v %q expires with %+v, open %v, held %v and the batches %v of %v", now, key, rec.Header, open, held, d.Entries[i].Data, all)
		}
		delete(s.monitors, key)
		s.tombstones[key], s.expiredAt[key] = replica.ReadTombstone(d.Entries[i].Header), now
	}
}

func (s *memoryShard) write(r *rand.Rand) {
	key := string(cluster.AppendKey(nil, "job", fmt.Sprint(r.IntN(1000))))
	rec, v := s.monitors[key], verdict.Verdict{Outcome: []verdict.Outcome{verdict.Satisfied, verdict.Satisfied, verdict.Violated}[r.IntN(3)]}
	verdicts := verdict.AppendBinary(peerproto.Stamp{Rules: 1, At: s.env.Now}.Append(nil), &v)
	index := uint64(len(s.batches))
	s.batches = append(s.batches, replica.Batch{Index: index, Key: key, Previous: rec.LastVerdict, Verdicts: verdicts})
	rec.Header = replica.Header{Version: index, Touched: s.env.Now, LastVerdict: index, Flags: []peerproto.Flags{0, peerproto.Ended}[r.IntN(2)]}
	if r.IntN(10) == 0 {
		rec.Deadline = time.Hour
	}
	s.monitors[key], s.inTail = rec, map[replica.KeyHash]bool{replica.HashKey(string(cluster.AppendKey(nil, "job", fmt.Sprint(r.IntN(1000))))): true}
}

func TestMonitorsExpireNoSoonerThanTheyMayAndAllInTheEnd(t *testing.T) {
	for seed := range uint64(5) {
		r, view := rand.New(rand.NewPCG(seed, 0)), &cluster.View{Shards: make([]cluster.Shard, 1), Settings: cluster.Settings{Timeouts: cluster.Timeouts{Retain: retain, RetainIdle: retainIdle}}}
		s := &memoryShard{
			t: t, env: env.Env{View: view, Watermarks: &watermark.Node{}}, batches: make([]replica.Batch, 1),
			monitors: map[string]replica.Record{}, tombstones: map[string]replica.Tombstone{}, expiredAt: map[string]time.Duration{},
		}
		var x Expiry
		for step := range 6000 {
			s.env.Now += 100 * time.Millisecond
			busy := step < 4000
			if step == 0 || busy && r.IntN(300) == 0 {
				x.Resign()
				x.Lead(&s.env, peerproto.Route{Epoch: uint64(step)}, s, s, s.env.Now)
				x.PlanSweep(r.IntN(2) == 0)
				s.heldAt = -holdLease // its reader must ask the new leader
			}
			if x.NoteService(s.env.Now, true); busy {
				s.write(r)
			} else {
				s.inTail = nil
			}
			if busy && r.IntN(100) == 0 {
				s.heldAfter, s.heldAt = r.Uint64N(uint64(len(s.batches))), s.env.Now
				x.Hold(1, s.heldAfter, true)
			}
			if x.Tick(); x.SweepDue() && !x.Sweeping() {
				x.BeginSweep("")
			}
			budget := chore.Budget{Left: new(r.IntN(2000)), SliceOver: func() bool { return false }}
			if x.Sweeping() && x.SweepFurther(budget, func(key string, rec *replica.Record) bool { x.Offer(key, rec); return true }) {
				x.EndSweep(true)
			}
		}
		for key, rec := range s.monitors {
			if rec.Deadline == 0 {
				t.Fatalf("seed %d: %q is left with %+v", seed, key, rec.Header)
			}
		}
		for key, at := range s.expiredAt {
			if end := x.EndOf(key, s.tombstones[key]); end < at+retainIdle {
				t.Fatalf("seed %d: %q expired at %v, and its tombstone lapses at %v", seed, key, at, end)
			}
		}
	}
}
