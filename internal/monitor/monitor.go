// Package monitor checks one key's events against its entity's rules.
package monitor

import (
	"errors"
	"math"
	"time"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/rules"
	"rove.example/rove/internal/verdict"
)

// Forever is the time at which every deadline has passed.
const Forever time.Duration = math.MaxInt64

// Result says what Fold made of an event.
type Result uint8

// The results of Fold.
const (
	Taken Result = iota
	Repeat
	Conflict
)

// Summary is what a monitor's holders need to know about it.
type Summary struct {
	Events                       uint64
	Ended, Waiting, Open, Marked bool
	Deadline                     time.Duration
}

// Monitor is one key's checker.
type Monitor struct{}

var errUnimplemented = errors.New("not implemented")

func (m *Monitor) Load(r *rules.Entity, key string, state []byte) error          { return errUnimplemented }
func (m *Monitor) Extend(suffix []byte) error                                    { return errUnimplemented }
func (m *Monitor) Fold(e *event.Event, now, pendingTimeout time.Duration) Result { return Taken }
func (m *Monitor) Expire(now time.Duration)                                      {}
func (m *Monitor) Mark(reason verdict.Reason, message string)                    {}
func (m *Monitor) Verdicts() []verdict.Verdict                                   { return nil }
func (m *Monitor) State() (state []byte, keep int)                               { return nil, 0 }
func (m *Monitor) Summary() Summary                                              { return Summary{} }
func (m *Monitor) Needs() []event.ID                                             { return nil }
