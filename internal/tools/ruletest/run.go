package ruletest

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/rules"
)

const (
	// A history of up to exhaustive events runs in every order.
	exhaustive = 6
	// shuffles is how many random orders, each with a repeated event, every history also gets.
	shuffles = 200
)

// Result is how a test went.
type Result struct {
	Name   string `json:"name"`
	Passed bool   `json:"passed"`
	// Orders counts the arrival orders that were tried.
	Orders   int       `json:"orders"`
	Failures []Failure `json:"failures,omitempty"`
	// Arrival is the order that failed, if the order as written passed.
	Arrival []string `json:"arrival,omitempty"`
}

// Failure is one difference from what a test expects.
type Failure struct {
	Rule    string   `json:"rule"`
	Trigger string   `json:"trigger,omitempty"`
	Want    string   `json:"want"`
	Got     string   `json:"got"`
	Details []string `json:"details"`
}

// Run gives the test's events to the production monitor in many arrival orders,
// and stops at the first that fails. An error means that the test itself is wrong.
func (t *Test) Run(set *rules.Set) (Result, error) {
	result := Result{Name: t.Name}
	entity, err := t.entity(set)
	if err != nil {
		return result, err
	}
	h, err := newHistory(entity.Name, t.Events)
	if err != nil {
		return result, err
	}
	expectations, err := parseExpectations(entity, h, t.Expect)
	if err != nil {
		return result, err
	}
	for order := range orders(len(t.Events)) {
		verdicts, err := check.Events(set, h.arrivals(order))
		if err != nil {
			return result, err
		}
		result.Orders++
		result.Failures = compare(entity, h, expectations, verdicts)
		if len(result.Failures) == 0 {
			continue
		}
		if result.Orders > 1 {
			for _, i := range order {
				result.Arrival = append(result.Arrival, h.label(i))
			}
		}
		return result, nil
	}
	result.Passed = true
	return result, nil
}

func (t *Test) entity(set *rules.Set) (*rules.Entity, error) {
	all := set.Entities()
	if t.Entity == "" && len(all) == 1 {
		return all[0], nil
	}
	if entity := set.Entity(t.Entity); entity != nil {
		return entity, nil
	}
	if len(all) == 0 {
		return nil, errors.New("the rules have no entity")
	}
	var names []string
	for _, entity := range all {
		names = append(names, entity.Name)
	}
	return nil, fmt.Errorf(`"entity" must be one of %s`, strings.Join(names, ", "))
}

// orders yields the same arrival orders on every run, the written one first.
func orders(n int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		order := asWritten(n)
		if n <= exhaustive {
			if !permute(order, 0, yield) {
				return
			}
		} else {
			if !yield(order) {
				return
			}
			slices.Reverse(order)
			if !yield(order) {
				return
			}
		}
		random := rand.New(rand.NewPCG(1, uint64(n)))
		for range shuffles {
			repeated := append(slices.Clone(order), random.IntN(n))
			random.Shuffle(len(repeated), func(i, j int) { repeated[i], repeated[j] = repeated[j], repeated[i] })
			if !yield(repeated) {
				return
			}
		}
	}
}

func asWritten(n int) []int {
	order := make([]int, n)
	for i := range order {
		order[i] = i
	}
	return order
}

// permute yields every order of order[from:], and reports whether to go on.
func permute(order []int, from int, yield func([]int) bool) bool {
	if from == len(order) {
		return yield(order)
	}
	for i := from; i < len(order); i++ {
		order[from], order[i] = order[i], order[from]
		if !permute(order, from+1, yield) {
			return false
		}
		order[from], order[i] = order[i], order[from]
	}
	return true
}
