package cut

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// Append encodes all but the counts and the uncertainties, which go with the steps.
func (p *Past) Append(b []byte) []byte {
	b = codec.Uint(codec.Uint(codec.AppendList(b, p.doubted, appendDoubts), p.anchored), p.lineup)
	b = codec.AppendList(b, p.anchors, func(b []byte, a anchor) []byte { return codec.Uint(codec.Uint(b, a.id), a.fact) })
	members := slices.SortedFunc(maps.Keys(p.standIns), func(a, b member) int { return cmp.Or(a.fact-b.fact, a.term-b.term) })
	b = codec.AppendList(b, members, func(b []byte, at member) []byte {
		s := p.standIns[at]
		return s.Subtotal.Append(codec.Uint(codec.Uint(codec.Uint(b, at.fact), at.term), s.Copies))
	})
	return codec.AppendList(b, p.losses, func(b []byte, losses []loss) []byte { return codec.AppendList(b, losses, appendLoss) })
}

// ReadFacts reads the count of old facts, which uncertainties need. It is due before the old steps are read.
func (p *Past) ReadFacts(r *codec.Reader, most int) { p.facts = r.Below(most) }

// Read decodes what Append wrote, once the graph has just the old steps.
func (p *Past) Read(r *codec.Reader, mostFacts int) {
	if p.steps = p.g.Steps(); p.facts != p.g.Facts() {
		r.Fail()
	}
	p.doubted = make([]doubts, len(p.rules.Rules))
	for rule := range r.Below(len(p.doubted) + 1) {
		p.doubted[rule].below = r.Below(p.facts + 1)
		for range r.Count() {
			p.doubted[rule].others.Add(r.Below(mostFacts))
		}
	}
	p.anchored, p.lineup = r.Below(math.MaxInt), r.Below(math.MaxInt)
	for range r.Count() {
		p.anchors = append(p.anchors, anchor{r.Below(p.anchored + 1), r.Below(p.facts)})
	}
	p.standIns = map[member]search.StandIn{}
	for range r.Count() {
		at := member{r.Below(p.facts), r.Below(p.rules.Terms)}
		p.standIns[at] = search.StandIn{Copies: r.Below(math.MaxInt), Subtotal: rules.ReadSubtotal(r)}
	}
	p.losses = make([][]loss, r.Count())
	for subject := range p.losses {
		for range r.Count() {
			p.losses[subject] = append(p.losses[subject], p.readLoss(r))
		}
	}
}

func appendDoubts(b []byte, d doubts) []byte {
	return codec.AppendList(codec.Uint(b, d.below), slices.Collect(d.others.Members()), codec.Uint)
}

func appendLoss(b []byte, l loss) []byte {
	b = append(codec.Uint(codec.Uint(b, l.fact), l.marker), byte(l.kind))
	return codec.Uint(codec.Uint(b, uint64(l.latest.Unix()-time.Time{}.Unix())), l.latest.Nanosecond())
}

// ReadDoubted reads a rule, and a fact counting from 1, or 0 for all old ones. It Doubts those from then on.
func (p *Past) ReadDoubted(r *codec.Reader) {
	switch rule, f := r.Below(len(p.doubted)), r.Below(p.g.Facts()+1)-1; {
	case r.Err() != nil:
	case f == none:
		p.doubted[rule].below = p.facts
	default:
		p.doubted[rule].others.Add(f)
	}
}

func (p *Past) readLoss(r *codec.Reader) loss {
	l := loss{fact: r.Below(p.facts), marker: r.Below(p.facts + 1), kind: lossKind(r.Below(allLosses + 1))}
	l.latest = time.Unix(int64(r.Uint())+time.Time{}.Unix(), int64(r.Below(int(time.Second))))
	return l
}
