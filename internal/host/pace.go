package host

import "time"

const (
	minPace, maxPace = 250 * time.Microsecond, 2500 * time.Microsecond
	// The pace grows by 1 for each slowness that the median commit takes beyond quickCommit.
	quickCommit = 5 * time.Millisecond
	slowness    = 6
	// paceSteps sets how far one commit moves the pace: by this fraction of it.
	paceSteps = 64
)

// pace follows the median time of a commit. Where the network or the disks are slow, a longer rest between
// turns adds little to that time, and saves packets and syncs. Stalled keys barely move a median.
type pace struct{ aboveMin time.Duration }

func (p *pace) get() time.Duration { return minPace + p.aboveMin }

func (p *pace) answered(took time.Duration) {
	step := p.get() / paceSteps
	if took < quickCommit+slowness*p.aboveMin {
		step = -step
	}
	p.aboveMin = min(max(p.aboveMin+step, 0), maxPace-minPace)
}

// Pace is the least time that should pass between the turns of a busy node.
func (h *Host) Pace() time.Duration { return h.pace.get() }
