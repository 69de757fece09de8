package scenario

import (
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/local"
)

const formRules = `  - {name: until, when: packed as p, until: 'count("boxed") >= p.n', within: 2s}
  - {name: given, when: sold, given: flagged -> not excused, require: approved}
  - {name: window, when: swiped, assert: 'count("tapped") <= 1', window: {last: 10s, by: attrs.n}}
  - {name: since, when: counted as c, assert: 'sum("taken", attrs.n) == c.n', since: opened}
  - {name: unlinked, when: billed, require: ordered, unlinked: {wait: 10s}}
  - {name: any-order, when: debited, expect: credited, order: any, within: 2s}
  - {name: forbid, when: entered, forbid: locked -> not unlocked}
`

// The promised lateness of a timeout.
const lateInCalm, lateAfterFailure = 2 * time.Second, 10 * time.Second

// link is an event of a chain. It follows the one before it, unless it is apart.
type link struct {
	eventType   string
	n           int
	apart, lost bool
	unsure      bool
}

// formChains give each of formRules each of its outcomes.
var formChains = [][]link{
	{{eventType: "packed", n: 2}, {eventType: "boxed"}, {eventType: "boxed"}},
	{{eventType: "packed", n: 2}, {eventType: "boxed"}},
	{{eventType: "flagged"}, {eventType: "approved"}, {eventType: "sold"}},
	{{eventType: "flagged"}, {eventType: "sold"}},
	{{eventType: "flagged"}, {eventType: "excused"}, {eventType: "sold"}},
	{{eventType: "tapped", n: 1}, {eventType: "tapped", n: 15}, {eventType: "swiped", n: 20}},
	{{eventType: "tapped", n: 12}, {eventType: "tapped", n: 15}, {eventType: "swiped", n: 20}},
	{{eventType: "taken", n: 1}, {eventType: "opened"}, {eventType: "taken", n: 2}, {eventType: "counted", n: 2}},
	{{eventType: "taken", n: 1}, {eventType: "opened"}, {eventType: "taken", n: 2}, {eventType: "counted", n: 3}},
	{{eventType: "credited"}, {eventType: "debited"}},
	{{eventType: "credited"}, {eventType: "debited", apart: true}},
	{{eventType: "debited"}},
	{{eventType: "locked"}, {eventType: "unlocked"}, {eventType: "entered"}},
	{{eventType: "locked"}, {eventType: "entered"}},
	{{eventType: "locked", lost: true}, {eventType: "entered"}},
	{{eventType: "ordered"}, {eventType: "billed"}},
	{{eventType: "ordered"}, {eventType: "billed", apart: true}},
	{{eventType: "billed"}},
}

// doubtChains have doubt that settles, and doubt that can't.
var doubtChains = [][]link{
	{{eventType: "locked"}, {eventType: "unlocked"}, {eventType: "entered", unsure: true}},
	{{eventType: "locked", unsure: true}, {eventType: "entered"}},
	{{eventType: "locked"}, {eventType: "entered", apart: true, unsure: true}},
	{{eventType: "flagged"}, {eventType: "excused", unsure: true}, {eventType: "sold"}},
	{{eventType: "opened", unsure: true}, {eventType: "taken", n: 2}, {eventType: "counted", n: 3}},
	{{eventType: "billed", unsure: true}},
}

func prepareForms(s *stage) {
	s.config.MoreRules, s.config.PendingTimeout = formRules, 10*time.Second
}

func ruleForms(s *stage) {
	s.sendChains(slices.Concat(formChains, doubtChains), lateInCalm)
	s.AwaitTimeouts()

	s.sendChains(formChains, lateAfterFailure)
	victim := s.anyNode()
	kill.start(s, victim)
	s.sendChains(formChains, lateAfterFailure, victim)
	s.AwaitTimeouts()
	kill.end(s, victim)
	s.awaitHealth()
}

// sendChains sends each chain on some keys of its own, with each place in a chain through another node.
func (s *stage) sendChains(chains [][]link, mayBeLate time.Duration, avoided ...*local.Node) {
	byPlace := map[int][]event.Event{}
	for _, chain := range chains {
		for _, key := range s.newKeys(pick(s, 10, 200)) {
			s.History(key).BoundLateness(mayBeLate)
			var previous event.ID
			for i, l := range chain {
				e := event.Event{Key: key, Type: l.eventType, ID: event.ID{Source: fmt.Sprint("link", i), Seq: 1}, Attrs: fmt.Appendf(nil, `{"n":%d}`, l.n)}
				if i > 0 && !l.apart {
					e.After = []event.ID{previous}
				}
				if l.unsure {
					e.After = append(e.After, event.Lost)
				}
				if previous = e.ID; !l.lost {
					byPlace[i] = append(byPlace[i], e)
				}
			}
		}
	}
	for i := range len(byPlace) {
		s.send(s.anyNode(avoided...).Client(), byPlace[i]...)
	}
}
