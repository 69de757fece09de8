package ingest

// FirstAllowance holds until the core has said how many events may wait for it.
const FirstAllowance = 1024

// portion is the most events that a stream may bring in one turn. The more senders wait, the fewer
// it is, so that every client hears from the node often, and none gives up and sends it all again.
// A sender that is behind gets more portions, as a favour.
func (b *budget) portion(favour int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	const roundAllowances = 3 // all that wait are served within so many
	portions := roundAllowances + favour + len(b.light.forTurn) + len(b.heavy.forTurn) + b.favours
	return max(1, (1+favour)*roundAllowances*b.allowance/portions)
}

// takeTurn lets a claim of any size through while the lane is below its allowance.
func (b *budget) takeTurn(c *claim) bool {
	if c.lane.unstarted >= b.allowance {
		return false
	}
	c.lane.unstarted += c.events
	c.share.unstarted, c.share.lane = c.events, c.lane
	return true
}

// started ends a share's turn, and takes the core's word for how many events may wait for it.
func (b *budget) started(s *share, allowance int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.allowance = allowance
	b.endTurn(s)
}

// pass ends the turn of a share that has something else to wait for.
func (b *budget) pass(s *share) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.endTurn(s)
}

func (b *budget) endTurn(s *share) {
	if s.unstarted > 0 {
		s.lane.unstarted, s.unstarted = s.lane.unstarted-s.unstarted, 0
		b.light.forTurn, b.heavy.forTurn = b.grant(b.light.forTurn), b.grant(b.heavy.forTurn)
	}
}
