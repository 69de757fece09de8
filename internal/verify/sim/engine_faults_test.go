package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// sabotaged returns rules that only this test's nodes use, so that it can damage them to make the engine panic.
func (s *stage) sabotaged() *rules.Entity {
	s.putRules("entity: " + Entity + "\nrules: [{name: r, when: b, require: a}, {name: w, when: c, expect: d, within: 5s}]\n# " + s.t.TempDir())
	s.Run(time.Second)
	return s.home.Core.Rules().Entity(Entity)
}

func TestAPanicInAFoldCostsOnlyItsEvent(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	c := s.sabotaged().Type("c")
	c.Roles = append(c.Roles, nil)
	s.ack(s.backup, ev("k", "a", "s", 1), ev("k", "c", "t", 1), ev("k", "b", "s", 2), ev("other", "b", "s", 1))
	s.wantVerdicts("k * inconclusive limit", "k r satisfied", "other r violated")
}

func TestAPanicAtAHomeCostsOnlyItsKey(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*rules.Entity){
		"loading":  func(e *rules.Entity) { e.Types[e.Type("c").Index] = nil },
		"expiring": func(e *rules.Entity) { e.Rules[1].Pattern = rules.Pattern{} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 3, 1)
			entity := s.sabotaged()
			s.ack(s.backup, ev("k", "c", "s", 1))
			damage(entity)
			s.Run(7 * time.Second)
			s.ack(s.backup, ev("other", "b", "s", 1))
			s.wantVerdicts("k * inconclusive state_lost", "other r violated")
		})
	}
}
