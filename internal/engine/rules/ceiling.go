package rules

import "math/big"

// Ceiling is a value that a total of an until rule has not passed. Such a total moves only one way.
type Ceiling struct {
	Value Value
	from  Value
}

// CeilingOver leaves a number room to move twice as far as it has since an earlier ceiling, which may be zero.
// It reports false if the value is too large for that.
func (t *Total) CeilingOver(s *Subtotal, earlier *Ceiling) (Ceiling, bool) {
	c := Ceiling{t.Result(s), t.Result(s)}
	if now, then := c.from.rat(), earlier.from.rat(); now != nil && then != nil {
		room := new(big.Rat).Sub(now, then)
		c.Value = ratValue(room.Add(room.Add(room, room), now))
	}
	return c, s.events == 0 || !c.Value.Missing() && !c.Value.pastAssertLimit()
}

// Holds reports whether the total, over those events and some more, has still not passed it.
func (c *Ceiling) Holds(t *Total, s *Subtotal) bool {
	now := t.Result(s)
	rise, ok := orderOf(&c.from, &now)
	left, _ := orderOf(&now, &c.Value)
	return s.events == 0 || ok && rise*left >= 0
}
