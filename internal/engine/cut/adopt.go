package cut

import (
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// Adopt gives what is known of each rule to its heir. The past is then good only for being encoded.
func (p *Past) Adopt(a *rules.Succession) {
	if p.renumberShares(a); len(p.standIns)+len(p.losses)+len(p.doubted) == 0 { // as on any key that has had no cut
		return
	}
	terms, standIns, losses := map[int]int{}, map[member]search.StandIn{}, make([][]loss, 2*len(a.New.Rules))
	doubted := make([]doubts, len(a.New.Rules))
	for i, heir := range a.Heirs {
		if heir == nil {
			continue
		}
		theirs := heir.Terms()
		for k, term := range a.Old.Rules[i].Terms() {
			terms[term.Index] = theirs[k].Index
		}
		copy(losses[2*heir.Index:][:2], p.losses[min(2*i, len(p.losses)):])
		if i < len(p.doubted) {
			doubted[heir.Index] = p.doubted[i]
		}
	}
	for at, s := range p.standIns {
		if term, ok := terms[at.term]; ok {
			standIns[member{at.fact, term}] = s
		}
	}
	p.standIns, p.losses, p.doubted = standIns, losses, doubted
}

// renumberShares gives each share the uncertainties that its rules had. A new rule may have borrowed the facts of any.
func (p *Past) renumberShares(a *rules.Succession) {
	var from [shareBits]shareSet
	for i, heir := range a.Heirs {
		if heir != nil {
			from[heir.Share%shareBits] |= shareOf(a.Old.Rules[i])
		}
	}
	for _, rule := range a.New.Rules {
		if !a.Continues(rule) {
			from[rule.Share%shareBits] = p.allShares()
		}
	}
	if len(a.New.Rules) == 0 {
		from[0] = p.allShares()
	}
	for _, z := range p.uncertainties {
		for k, b := range z {
			z[k].shares = 0
			for i, old := range from {
				if b.shares&old != 0 {
					z[k].shares |= shareAt(i)
				}
			}
		}
	}
	for i, old := range from {
		if old&^shareAt(i) != 0 {
			p.lineup++
			return
		}
	}
}

// ChangeLineup makes ReadCovers say that all rows so far are of an earlier one.
func (p *Past) ChangeLineup() { p.lineup++ }
