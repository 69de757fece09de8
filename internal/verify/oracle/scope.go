package oracle

import (
	"errors"
	"fmt"
	"math/big"
	"time"

	"cel.dev/cel-go/common/types"
)

// scope is a rule's "window" and "since".
type scope struct {
	by     *expression // or nil
	last   time.Duration
	marker *term // or nil
}

type windowText struct{ Last, By string }

func compileScope(window windowText, since string) (s scope, err error) {
	if window.By != "" {
		if s.last, err = parseDuration(window.Last); err == nil {
			s.by, err = compileExpression(window.By, false)
		}
		if err != nil {
			return s, fmt.Errorf("window: %w", err)
		}
	}
	if since != "" {
		p, err := parsePattern(since, false)
		if err != nil || len(p.terms) != 1 {
			return s, errors.Join(errors.New("since takes one term"), err)
		}
		s.marker = p.terms[0]
	}
	return s, nil
}

// moment is an event's time and the start of its window, in seconds. Both are nil if it has none.
type moment struct{ at, start *big.Rat }

func (s scope) momentOf(n *node) moment {
	m, known := n.moments[s.by]
	if known {
		return m
	}
	v := s.by.value(map[string]any{"attrs": n.attrs()})
	if t, ok := v.(types.Timestamp); ok {
		m.at = new(big.Rat).Add(big.NewRat(t.Unix(), 1), big.NewRat(int64(t.Nanosecond()), 1e9))
	} else {
		m.at = exact(v)
	}
	if m.at != nil {
		m.start = new(big.Rat).Sub(m.at, big.NewRat(int64(s.last), 1e9))
	}
	if n.moments == nil {
		n.moments = map[*expression]moment{}
	}
	n.moments[s.by] = m
	return m
}

func (s scope) inWindow(n, trigger *node) truth {
	if s.by == nil || n == trigger {
		return yes
	}
	at, start := s.momentOf(n).at, s.momentOf(trigger).start
	if at == nil || start == nil {
		return unknown
	}
	return sure(at.Cmp(start) >= 0)
}

// sees says whether an event is in sight of a trigger. among must hold the trigger's past.
func (s scope) sees(among []*node, n, trigger *node) truth {
	result := s.inWindow(n, trigger)
	for _, x := range among {
		if s.marker == nil || result == no {
			break
		}
		if before(n, x) && before(x, trigger) {
			result = min(result, s.marker.matches(x, nil).not())
		}
	}
	return result
}
