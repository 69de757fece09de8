// Package audit checks a running cluster from outside. It plays the cluster's
// users, records what they send and get back, and holds the record against
// each promise. The right verdicts come from the brute-force evaluator.
package audit

import (
	"fmt"
	"slices"
	"sync"
)

// Promise is something that must hold, in the words that the report shows.
type Promise string

// The promises that every audit checks.
const (
	Order     Promise = "Verdicts follow the recorded order"
	Once      Promise = "An instance has one verdict, which always reads the same"
	Checked   Promise = "Every acknowledged event is checked"
	Kept      Promise = "No acknowledged event is lost"
	Published Promise = "A published verdict stays"
	Caused    Promise = "Nothing is inconclusive without a cause"
	Marked    Promise = "A monitor that may have missed something is marked"
	Resumes   Promise = "A subscriber gets each verdict once, across nodes"
	Complete  Promise = "A complete read has all that was final when asked"
	Answers   Promise = "Calls get the documented answers"
	Recovers  Promise = "Once faults end, every call gets through"
	Counted   Promise = "The client library counts its drops exactly"
)

// Timely has cases only where an answer is sent after its deadline.
const Timely Promise = "A late answer never passes"

// Prompt has cases only where a scenario bounds the lateness of a key's timeouts.
const Prompt Promise = "A timeout fires no later than promised"

var standard = []Promise{Order, Once, Checked, Kept, Published, Caused, Marked, Resumes, Complete, Answers, Recovers, Counted}

const maxExamples = 5

// Finding is how one promise fared.
type Finding struct {
	Promise  Promise  `json:"promise"`
	Cases    int      `json:"cases"`
	Broken   int      `json:"broken"`
	Examples []string `json:"examples,omitempty"`
}

// findings counts cases by promise. It is safe for concurrent use.
type findings struct {
	mu   sync.Mutex
	list []Finding
}

func newFindings() *findings {
	f := &findings{}
	for _, p := range standard {
		f.list = append(f.list, Finding{Promise: p})
	}
	return f
}

// Assert counts one case of a promise, and keeps the description if it did not hold.
func (f *findings) Assert(p Promise, held bool, format string, args ...any) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	i := slices.IndexFunc(f.list, func(row Finding) bool { return row.Promise == p })
	if i < 0 {
		i, f.list = len(f.list), append(f.list, Finding{Promise: p})
	}
	row := &f.list[i]
	row.Cases++
	if !held {
		row.Broken++
		if len(row.Examples) < maxExamples {
			row.Examples = append(row.Examples, fmt.Sprintf(format, args...))
		}
	}
	return held
}

func (f *findings) snapshot() []Finding {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.list)
}
