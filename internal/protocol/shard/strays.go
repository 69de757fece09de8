package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// straysPerTick is how many monitors and batches of verdicts a node offers in one tick. Each may be a read of the disk, here and at the leader.
	straysPerTick = 512
	// An offer has up to straysPerOffer monitors and batchesPerOffer batches, or about offerBytes. It costs offerOverhead more.
	straysPerOffer, batchesPerOffer, offerBytes, offerOverhead = 64, 256, 64 << 10, 8
	offerResend                                                = time.Second
	// Its last monitor may bring so many pieces and rows, of so many bytes.
	partsPerOffer, partBytes = 2048, 4 << 20
	// strayPatience is how long a node that is leaving waits for the next offer to be taken.
	strayPatience = 30 * time.Second
)

// handover offers the tables that this node has aside to their shard's leader. They may have
// monitors and verdicts that no other disk knows, such as those of the far side of a cut.
type handover struct {
	shard    int
	tables   *replica.Aside
	id       uint64 // of the offer that begins at `at`
	at, next strayCursor
	sendAt   time.Duration
}

// strayProgress is how a node's handovers are going.
type strayProgress struct {
	shards   int // at the last count
	newsAt   time.Duration
	unlogged bool // one has ended since the node last said that all had
}

// strayCursor is a monitor, and the newest of its batches that is left, or 0 for all.
type strayCursor struct {
	key   string
	batch uint64
	seeks bool // only the monitor's "*" verdict is wanted so far
	done  bool
}

// Strays counts the shards of which this disk may have monitors and verdicts that the cluster went on without. With no view, that is all of them.
// It reports whether their handover has stood still for too long to be waited for.
func (s *Set) Strays() (shards int, stalled bool) {
	if s.env.View == nil {
		return len(s.Replicas()) + s.disk.ShardsAside(), false
	}
	s.reviewAsides()
	shards = len(s.handovers)
	for _, st := range s.awake {
		if s.seats[st.Shard] == st && st.predatesReset() && s.handoverOf(st.Shard) < 0 {
			shards++
		}
	}
	p := &s.strayProgress
	if shards != p.shards {
		p.shards, p.newsAt = shards, s.env.Now
	}
	return shards, s.env.Now-p.newsAt > strayPatience
}

// TakeHandedOver reports whether any handover has ended since its last call.
func (s *Set) TakeHandedOver() bool {
	ended := s.strayProgress.unlogged
	s.strayProgress.unlogged = false
	return ended
}

// offerStrays sends the offers that are due, as far as the budget goes.
func (s *Set) offerStrays() {
	s.reviewAsides()
	for i := 0; i < len(s.handovers) && s.strayBudget > 0; i++ {
		if o := s.handovers[inTurn(i, s.ticks, len(s.handovers))]; s.env.Now >= o.sendAt && s.env.Leaders()[o.shard].Normal {
			s.offer(o)
		}
	}
}

func (s *Set) handoverOf(shard int) int {
	return slices.IndexFunc(s.handovers, func(o *handover) bool { return o.shard == shard })
}

func (s *Set) offer(o *handover) {
	leader, route := s.env.Route(o.shard)
	m, batches, size := o.read()
	s.strayBudget -= offerOverhead + len(m.Monitors) + batches
	if transfer := (env.TransferID{Kind: peerproto.KindStrays, Route: route, ID: o.id}); s.env.Admits(leader, transfer, size) {
		s.env.SendLarge(leader, transfer, size, func(b []byte) []byte { return m.Append(b, route) })
		o.sendAt = s.env.Now + offerResend
	}
}

// read returns the offer at the cursor, which is the same each time, and notes where the next begins.
func (o *handover) read() (m peerproto.Strays, batches, size int) {
	m.ID = o.id
	extent := o.tables.Extent()
	monitors, more := o.tables.Monitors(o.at.key, straysPerOffer)
	for !monitors.Empty() {
		if size >= offerBytes {
			return m, batches, size
		}
		key, rec := monitors.Pop()
		stray := peerproto.Stray{Key: key, Version: rec.Version, Rules: rec.Rules, RulesDigest: rec.RulesDigest, Flags: rec.Flags, Touched: rec.Touched, Deadline: rec.Deadline}
		index := rec.LastVerdict
		if key == o.at.key && o.at.batch != 0 {
			index = o.at.batch
		}
		seeks := key == o.at.key && o.at.seeks
		for index != 0 && batches < batchesPerOffer && size < offerBytes {
			b := o.tables.ToHandOver(index, extent)
			stray.Batches = append(stray.Batches, b.Verdicts)
			index, batches, size = b.Previous, batches+1, size+len(b.Verdicts)
		}
		if index != 0 && len(m.Monitors) > 0 { // a monitor should come in one offer with its mark
			return m, batches, size
		}
		first := key != o.at.key || o.at.batch == 0
		if seeks || first && index != 0 && rec.Flags&peerproto.Marked != 0 {
			m.Monitors = o.seekMark(stray, index, rec.LastVerdict)
			return m, batches, size
		}
		slices.Reverse(stray.Batches)
		if index == 0 { // a state comes last, since the leader would pay for it with each batch
			state, parts, bytes := o.usableState(key, &rec.Header)
			size, batches = size+bytes, batches+len(parts)
			stray.State, stray.Parts, stray.Eras = state, parts, rec.Eras
		}
		m.Monitors, size = append(m.Monitors, stray), size+len(key)
		if index != 0 {
			o.next = strayCursor{key: own(key), batch: index}
			return m, batches, size
		}
		o.next = strayCursor{key: key + "\x00"}
	}
	o.next.done = !more
	return m, batches, size
}

// usableState returns a monitor's state with its pieces and rows, if one offer can hold them.
// In several, they could be mixed with those of another disk, or of the key's next events.
func (o *handover) usableState(key string, h *replica.Header) (state []byte, parts []peerproto.StrayPart, size int) {
	if h.Flags&peerproto.Expired != 0 {
		return nil, nil, 0
	}
	state = o.tables.State(key)
	ok := h.Eras > 0 || !monitor.HasCut(state)
	if ok && len(state) > 0 && o.tables.HasParts(key, h) {
		parts, size, ok = o.tables.Parts(key, partsPerOffer, partBytes)
	}
	if !ok {
		return nil, nil, 0
	}
	return state, parts, size + len(state)
}

// seekMark is for a marked monitor that takes several offers. Its mark has to come first, or the leader would give it another.
// So the offers are empty until the mark is found, and the batches then begin again. older is the newest that is yet to be looked at.
func (o *handover) seekMark(s peerproto.Stray, older, newest uint64) []peerproto.Stray {
	o.next = strayCursor{key: own(s.Key), batch: newest}
	for i, batch := range s.Batches {
		for v := range peerproto.Verdicts(s.Key, batch) {
			if v.Rule == verdict.Monitor {
				s.Batches = s.Batches[i : i+1]
				return []peerproto.Stray{s}
			}
		}
	}
	if older != 0 {
		o.next.batch, o.next.seeks = older, true
	}
	return nil
}

// heardReclaimed goes on with the next offer, or deletes the tables after the last.
func (s *Set) heardReclaimed(shard int, r *codec.Reader) {
	i := s.handoverOf(shard)
	if id := r.Fixed64(); i < 0 || r.Err() != nil || s.handovers[i].id != id {
		return
	}
	o := s.handovers[i]
	o.at, o.id, o.sendAt = o.next, s.env.NewVersion(), 0
	s.strayProgress.newsAt = s.env.Now
	if !o.at.done {
		return
	}
	o.tables.Delete()
	s.handovers, s.strayProgress.unlogged = slices.Delete(s.handovers, i, i+1), true
}

// predatesReset reports whether the seat's tables may have commits that a reset gave up.
func (st *seat) predatesReset() bool {
	return st.replica.Wants != cluster.Nothing && (st.log.PredatesReset() || st.set.env.View.GaveUp(st.log.Position().Last.Epoch))
}
