package votermodel

import "rove.example/rove/internal/verify/search"

// Witnesses are a design that the product lacks: see journal/forked-histories.md.

// stopBefore ends a voter as planned. Each witness will vouch once that its disk is as it left it.
func (p *process) stopBefore(witnesses search.Set) {
	if p.ended || p.group == nil {
		return
	}
	p.stoppedAsPlanned = p.incarnation
	p.save()
	p.ended = true
	for _, witness := range p.world.running(witnesses) {
		witness.vouchesFor = p.incarnation
	}
}

// isVouchedFor uses up the word of each witness among some nodes.
func (p *process) isVouchedFor(nodes []*process) bool {
	for _, witness := range nodes {
		if witness.vouchesFor>>8 == uint64(p.id) {
			p.vouched = p.vouched || p.stoppedAsPlanned == witness.vouchesFor
			witness.vouchesFor = 0
		}
	}
	return p.vouched
}
