package scenario

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/tools/local"
)

func prepareRandom(s *stage) { s.wantsNetwork, s.wantsVolumes, s.makesDo = true, true, true }

// randomMix harms one disk at a time, and waits for health in between, so nothing may be lost.
func randomMix(s *stage) {
	kinds := []breakage{kill, pause}
	if s.network != nil {
		kinds = append(kinds, cut, mute, deaf)
	}
	if s.wantsVolumes {
		kinds = append(kinds, stuckDisk, fullDisk, powerLoss)
	}
	end := time.Now().Add(cmp.Or(s.Duration, pick(s, 8*time.Second, time.Minute)))
	for time.Now().Before(end) && s.ctx.Err() == nil {
		switch victim := s.anyNode(); s.random.IntN(14) {
		case 0:
			s.wipe(victim)
		case 1:
			s.restoreOldDisk(victim)
		case 2:
			s.restartGently(victim)
		case 3, 4:
			s.overlap(kinds, s.leader())
		case 5, 6, 7:
			s.overlap(kinds, victim, s.anyNode(victim))
		case 8:
			s.overlap(kinds, s.nodes()...)
		case 9:
			s.wipe(victim, s.others(victim)...)
		case 10:
			s.restoreOldDisk(victim, s.others(victim)...)
		default:
			s.overlap(kinds, victim)
		}
	}
}

// overlap breaks the nodes one after another, and then mends them in any order.
// All are back long before the pending timeout.
func (s *stage) overlap(kinds []breakage, victims ...*local.Node) {
	moment := func() { s.sleep(time.Duration(s.random.Int64N(int64(2*time.Second))) / time.Duration(len(victims))) }
	drawn := map[*local.Node]breakage{}
	for _, n := range victims {
		drawn[n] = kinds[s.random.IntN(len(kinds))]
		drawn[n].start(s, n)
		moment()
	}
	victims = slices.Clone(victims)
	s.random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	for _, n := range victims {
		moment()
		drawn[n].end(s, n)
	}
	s.awaitHealth()
}
