package ruletest

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/model/event"
)

// maxSteps keeps a history small enough to run in hundreds of orders.
const maxSteps = 1000

// history is a test's steps as events.
type history struct {
	steps  []Step
	events []event.Event
	past   [][]bool // past[i][j] says that step j happened before step i
}

func newHistory(entity string, steps []Step) (*history, error) {
	if len(steps) == 0 || len(steps) > maxSteps {
		return nil, fmt.Errorf(`it needs from 1 to %d "events"`, maxSteps)
	}
	h := &history{steps: steps}
	latest := map[string]int{}
	for i, s := range steps {
		if err := h.add(entity, s, latest); err != nil {
			return nil, fmt.Errorf("event %d: %w", i+1, err)
		}
		latest[s.Source] = i
	}
	return h, nil
}

// add appends a step, given each source's latest.
func (h *history) add(entity string, s Step, latest map[string]int) (err error) {
	e := event.Event{Entity: entity, Key: "test", Type: s.Type, ID: event.ID{Source: s.Source, Seq: 1}}
	past := make([]bool, len(h.steps))
	follow := func(j int) {
		for k, before := range h.past[j] {
			past[k] = past[k] || before || k == j
		}
	}
	if j, ok := latest[s.Source]; ok {
		e.Seq = h.events[j].Seq + 1
		follow(j)
	}
	for _, name := range s.After {
		j, err := h.find(name)
		if err != nil {
			return fmt.Errorf(`"after" must name an event above: %w`, err)
		}
		e.After = append(e.After, h.events[j].ID)
		follow(j)
	}
	if e.Attrs, err = json.Marshal(s.Attrs); err != nil {
		return fmt.Errorf("attrs: %w", err)
	}
	if s.Time != "" {
		e.Time = event.AppendString(nil, s.Time)
		if e.Instant().IsZero() {
			return fmt.Errorf(`"time" must be like 2026-02-02T09:00:00Z, or a Unix time from 1990 to 2099, not %.40q`, s.Time)
		}
	}
	if s.Lost && s.Dropped {
		return errors.New(`it can be "lost" or "dropped", not both`)
	}
	if err := e.Seal(); err != nil {
		return err
	}
	h.events, h.past = append(h.events, e), append(h.past, past)
	return nil
}

// find returns the step with the given name, among those added so far.
func (h *history) find(name string) (int, error) {
	steps := h.steps[:len(h.events)]
	named := func(s Step) bool { return cmp.Or(s.As, s.Type) == name }
	i := slices.IndexFunc(steps, named)
	switch {
	case i < 0:
		return 0, fmt.Errorf("none is called %q", name)
	case slices.ContainsFunc(steps[i+1:], named):
		return 0, fmt.Errorf(`several are called %q, so tell them apart with "as"`, name)
	}
	return i, nil
}

func (h *history) index(id event.ID) int {
	return slices.IndexFunc(h.events, func(e event.Event) bool { return e.ID == id })
}

func (h *history) label(i int) string {
	return fmt.Sprintf("%s (%s:%d)", cmp.Or(h.steps[i].As, h.steps[i].Type), h.events[i].Source, h.events[i].Seq)
}

// arrivals returns what reaches the monitor when the steps are sent in the given order.
func (h *history) arrivals(order []int) []event.Event {
	var events []event.Event
	for _, i := range order {
		switch e := h.events[i]; {
		case h.steps[i].Dropped:
			events = append(events, event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true})
		case !h.steps[i].Lost:
			events = append(events, e)
		}
	}
	return events
}

// around says how the other steps stand to step i, which shows a missing link.
func (h *history) around(i int) (lines []string) {
	var before, after, unlinked []string
	for j := range h.steps {
		switch {
		case h.past[i][j]:
			before = append(before, h.label(j))
		case h.past[j][i]:
			after = append(after, h.label(j))
		case j != i:
			unlinked = append(unlinked, h.label(j))
		}
	}
	add := func(heading string, labels []string) {
		if len(labels) > 0 {
			lines = append(lines, heading+": "+strings.Join(labels, ", "))
		}
	}
	add("before it", before)
	add("after it", after)
	add(`not linked to it by a source or "after"`, unlinked)
	return lines
}
