package shard

import (
	"slices"

	"rove.example/rove/internal/model/verdict"
)

// maxAlarms bounds a home's list. At one in a hundred, that covers a day at 33,000 events a second.
const maxAlarms = 4096

// alarms lists a home's latest batches that have a verdict other than satisfied, so that a reader
// who wants only those need not scan the rest. It is kept in memory, from when this node became the home.
type alarms struct {
	since, through uint64 // it is complete for the indexes in (since, through]
	list           []alarm
}

// alarm is a batch's index, above its outcomes.
type alarm uint64

const outcomeBits = 3

func (a alarm) index() uint64              { return uint64(a >> outcomeBits) }
func (a alarm) outcomes() verdict.Outcomes { return verdict.Outcomes(a) & verdict.AllOutcomes }

// goOnFrom starts the list again, unless it has seen the replica's newest batch.
func (a *alarms) goOnFrom(newest uint64) {
	if a.through != newest {
		*a = alarms{since: newest, through: newest}
	}
}

// note takes the next batch.
func (a *alarms) note(index uint64, outcomes verdict.Outcomes) {
	if a.through = index; outcomes == 1<<verdict.Satisfied {
		return
	}
	if len(a.list) == maxAlarms {
		const forgotten = maxAlarms / 8
		a.since, a.list = a.list[forgotten-1].index(), slices.Delete(a.list, 0, forgotten)
	}
	a.list = append(a.list, alarm(index<<outcomeBits)|alarm(outcomes))
}

// after returns the alarms after an index, and whether those are all that a reader of these outcomes wants.
func (a *alarms) after(index uint64, wanted verdict.Outcomes) ([]alarm, bool) {
	if index < a.since || wanted.Has(verdict.Satisfied) {
		return nil, false
	}
	first, _ := slices.BinarySearch(a.list, alarm((min(index, a.through)+1)<<outcomeBits))
	return a.list[first:], true
}
