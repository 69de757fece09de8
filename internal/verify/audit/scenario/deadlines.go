package scenario

import (
	"fmt"
	"sync"
	"time"
)

const answerWithin = 2 * time.Second

func prepareLateAnswers(s *stage) {
	s.config.MoreRules = fmt.Sprintf("  - {name: answered, when: asked, expect: answered, within: %v}\n", answerWithin)
}

// lateAnswers freezes a node for less long than deadlines wait for it. So the late answers find their instances open.
func lateAnswers(s *stage) {
	const frozenFor, every = 5 * time.Second, 250 * time.Millisecond
	victim := s.anyNode()
	others := s.clientOf(s.others(victim)...)
	var races sync.WaitGroup
	race := func(keys []string, delay time.Duration) {
		races.Go(func() {
			s.send(others, steps(keys, "asked")...)
			s.sleep(delay)
			s.send(others, steps(keys, "answered", "asked")...)
		})
	}
	run := func(length time.Duration) {
		for range length / every {
			race(s.newKeys(pick(s, 5, 50)), answerWithin/4)
			race(s.newKeys(pick(s, 5, 50)), 2*answerWithin)
			s.sleep(every)
		}
	}
	run(answerWithin)
	pause.start(s, victim)
	run(frozenFor)
	pause.end(s, victim)
	races.Wait()
	s.awaitHealth()
}
