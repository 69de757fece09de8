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

// locating finds the verdicts that a call is to resolve. An id names no shard, so it reads a feed.
type locating struct {
	ids  [][16]byte
	done func([]request.Located, error)

	feed    *Feed
	unfound map[[16]byte]bool
	found   [][]request.Located // by shard
}

// Locate finds verdicts that are not satisfied, and lists them by shard. If one is not there, the error is a *request.Unresolvable.
// It takes as long as it makes progress.
func (c *Calls) Locate(asked request.Resolve, done func([]request.Located, error)) {
	shards := len(c.env.View.Shards)
	r := &locating{ids: asked.IDs, done: done, unfound: map[[16]byte]bool{}, found: make([][]request.Located, shards)}
	for _, id := range asked.IDs {
		r.unfound[id] = true
	}
	wanted := request.Selection{Outcomes: verdict.AllOutcomes &^ (1 << verdict.Satisfied)}
	if asked.Key != "" {
		wanted.Part = cluster.Part{Index: c.env.View.ShardOf(string(cluster.AppendKey(nil, asked.Entity, asked.Key))), Of: shards}
	}
	c.Open("", wanted, func(from *Opening, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		r.feed = c.Subscribe(from, r)
	})
}

// Offer implements Reader.
func (r *locating) Offer(shard int, _ Place, items []byte) bool {
	for in := codec.NewReader(items); in.Len() > 0 && len(r.unfound) > 0; {
		index, key, verdicts := peerproto.ReadItem(&in)
		for v := range peerproto.Verdicts(key, verdicts) {
			if v.Outcome == verdict.Satisfied {
				continue
			}
			if id := v.BinaryID(); r.unfound[id] {
				delete(r.unfound, id)
				r.found[shard] = append(r.found[shard], request.Located{Shard: shard, Index: index, ID: id, Revision: v.Resolution.Unpack().Revision})
			}
		}
	}
	if len(r.unfound) == 0 {
		r.feed.end(io.EOF)
	}
	return true
}

// Flush implements Reader.
func (*locating) Flush() {}

// End implements Reader.
func (r *locating) End(err error) {
	switch {
	case !errors.Is(err, io.EOF):
		r.done(nil, request.ErrUnavailable)
	case len(r.unfound) > 0:
		r.done(nil, &request.Unresolvable{IDs: slices.DeleteFunc(slices.Clone(r.ids), func(id [16]byte) bool { return !r.unfound[id] })})
	default:
		r.done(slices.Concat(r.found...), nil)
	}
}

// resolving writes a resolution to verdicts that have been located.
type resolving struct {
	calls    *Calls
	as, note string
	done     func(request.Resolved, error)

	left     []request.Located // those that have yet to have their errand
	underWay int
	result   request.Resolved
	err      error
}

// Resolve never replaces a resolution that was stored after its verdict was located. So a call that goes on after its caller has given up
// undoes none that the caller has made since. Whether to go on with the overtaken verdicts is for someone who can see the caller.
func (c *Calls) Resolve(asked request.Resolve, located []request.Located, done func(request.Resolved, error)) {
	(&resolving{calls: c, as: asked.As, note: asked.Note, done: done, left: located}).goOn()
}

// goOn starts further errands, or ends the call after the last.
func (r *resolving) goOn() {
	for r.err == nil && r.underWay < verdictsAtOnce && len(r.left) > 0 {
		some := r.left[:errandsWorth(r.left)]
		r.left, r.underWay = r.left[len(some):], r.underWay+len(some)
		r.send(&peerproto.Resolve{As: r.as, Note: r.note, Verdicts: some}, r.calls.env.Now+giveUpAfter, 0)
	}
	if r.underWay == 0 {
		r.done(r.result, r.err)
	}
}

// errandsWorth returns how many verdicts the next errand takes. They are of one shard.
func errandsWorth(left []request.Located) (n int) {
	for batches := 0; n < min(len(left), verdictsAtOnce) && left[n].Shard == left[0].Shard; n++ {
		if n == 0 || left[n].Index != left[n-1].Index {
			if batches++; batches > batchesPerErrand {
				break
			}
		}
	}
	return n
}

// send has an errand done, and again until its answer is safe. From the third try on, each waits first.
func (r *resolving) send(m *peerproto.Resolve, giveUp time.Duration, tries int) {
	e := &errand{call: call{giveUp: giveUp}, shard: m.Verdicts[0].Shard, kind: peerproto.KindResolve, body: m.Append(nil)}
	if tries > 1 {
		e.sendAt = r.calls.env.Now + resendAfter
	}
	e.done = func(in *codec.Reader) {
		var answer peerproto.Resolved
		if in == nil {
			r.err = request.ErrUnavailable
		} else if answer.Read(in); answer.Again {
			r.send(m, giveUp, tries+1)
			return
		} else {
			r.err = cmp.Or(r.err, in.Err())
		}
		r.result.Stored, r.result.Overtaken = r.result.Stored+answer.Stored, append(r.result.Overtaken, answer.Overtaken...)
		r.underWay -= len(m.Verdicts)
		r.goOn()
	}
	r.calls.startErrand(e)
}
