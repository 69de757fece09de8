package query

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

// An errand names up to batchesPerErrand, each of which every member reads and writes whole. A call has about verdictsAtOnce under way.
const batchesPerErrand, verdictsAtOnce = 64, 2048

// resolving is one call to resolve verdicts. An id names no shard, so it first finds them all in a feed, and changes nothing if one is not there.
type resolving struct {
	request.Resolve
	calls *Calls
	done  func(stored int, err error)

	feed    *Feed
	unfound map[[16]byte]bool
	found   [][]peerproto.Located // by shard, less those that have had their errand

	shard, underWay, stored int
	err                     error
}

// Resolve gives a resolution to verdicts that are not satisfied, and returns how many they are. If the error is a *request.Unresolvable, none has got it.
// It takes as long as it makes progress.
func (c *Calls) Resolve(asked request.Resolve, done func(stored int, err error)) {
	shards := len(c.env.View.Shards)
	r := &resolving{Resolve: asked, calls: c, done: done, unfound: map[[16]byte]bool{}, found: make([][]peerproto.Located, shards)}
	for _, id := range asked.IDs {
		r.unfound[id] = true
	}
	wanted := request.Selection{Outcomes: verdict.AllOutcomes &^ (1 << verdict.Satisfied)}
	if asked.Key != "" {
		wanted.Part = cluster.Part{Index: c.env.View.ShardOf(string(cluster.AppendKey(nil, asked.Entity, asked.Key))), Of: shards}
	}
	c.Open("", wanted, func(from *Opening, err error) {
		if err != nil {
			done(0, err)
			return
		}
		r.feed = c.Subscribe(from, r)
	})
}

// Offer implements Reader.
func (r *resolving) Offer(shard int, _ Place, items []byte) bool {
	for in := codec.NewReader(items); in.Len() > 0 && len(r.unfound) > 0; {
		index, key, verdicts := peerproto.ReadItem(&in)
		for v := range peerproto.Verdicts(key, verdicts) {
			if v.Outcome == verdict.Satisfied {
				continue
			}
			if id := v.BinaryID(); r.unfound[id] {
				delete(r.unfound, id)
				r.found[shard] = append(r.found[shard], peerproto.Located{Index: index, ID: id})
			}
		}
	}
	if len(r.unfound) == 0 {
		r.feed.end(io.EOF)
	}
	return true
}

// Flush implements Reader.
func (*resolving) Flush() {}

// End implements Reader.
func (r *resolving) End(err error) {
	switch {
	case !errors.Is(err, io.EOF):
		r.done(0, request.ErrUnavailable)
	case len(r.unfound) > 0:
		r.done(0, &request.Unresolvable{IDs: slices.DeleteFunc(slices.Clone(r.IDs), func(id [16]byte) bool { return !r.unfound[id] })})
	default:
		r.goOn()
	}
}

// goOn starts further errands, or ends the call after the last.
func (r *resolving) goOn() {
	for r.err == nil && r.underWay < verdictsAtOnce && r.shard < len(r.found) {
		left := r.found[r.shard]
		if n := errandsWorth(left); n == 0 {
			r.shard++
		} else {
			r.found[r.shard], r.underWay = left[n:], r.underWay+n
			r.send(r.shard, &peerproto.Resolve{As: r.As, Note: r.Note, Verdicts: left[:n]}, r.calls.env.Now+giveUpAfter, 0)
		}
	}
	if r.underWay == 0 {
		r.done(r.stored, r.err)
	}
}

// errandsWorth returns how many of a shard's verdicts the next errand takes.
func errandsWorth(left []peerproto.Located) (n int) {
	for batches := 0; n < min(len(left), verdictsAtOnce); n++ {
		if n == 0 || left[n].Index != left[n-1].Index {
			if batches++; batches > batchesPerErrand {
				break
			}
		}
	}
	return n
}

// send has an errand done, after a pause, and again until its verdicts have the resolution.
func (r *resolving) send(shard int, m *peerproto.Resolve, giveUp, pause time.Duration) {
	e := &errand{call: call{sendAt: r.calls.env.Now + pause, giveUp: giveUp}, shard: shard, kind: peerproto.KindResolve, body: m.Append(nil)}
	e.done = func(in *codec.Reader) {
		var answer peerproto.Resolved
		if in == nil {
			r.err = request.ErrUnavailable
		} else if answer.Read(in); answer.Again {
			if pause = 0; m.Seen > 0 {
				pause = resendAfter
			}
			m.Seen = answer.Revision
			r.send(shard, m, giveUp, pause)
			return
		} else {
			r.err = cmp.Or(r.err, in.Err())
		}
		r.stored, r.underWay = r.stored+answer.Stored, r.underWay-len(m.Verdicts)
		r.goOn()
	}
	r.calls.startErrand(e)
}
