package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestAKeyWithADropIsMarkedThoughARestoreLosesItsFilter(t *testing.T) {
	t.Parallel()
	knownOnlyWith(t, "k is live", func(t *testing.T, backupIsOlder bool) error {
		s := newStage(t, 3, 1)
		backup := s.snapshots()
		if s.addDrops("k"); !backupIsOlder {
			backup = s.snapshots()
		}
		s.restartAll(backup, true)
		(&Workload{world: s.World}).stopMarking()
		s.ack(s.home, ev("k", "a", "s", 1))
		return s.unmarked("k")
	})
}

// Only one machine has failed, and the other returns at once with its whole disk. But it has lost the note that shows this.
func TestEventsAreTakenThoughANodeDiesDuringAnothersReboot(t *testing.T) {
	t.Parallel()
	knownOnlyWith(t, "no event is acknowledged", func(t *testing.T, reboots bool) error {
		s := newStage(t, 3, 1)
		s.ack(s.home, ev("k", "a", "s", 1))
		if s.stopForRestart(s.backup); reboots {
			s.backup.PowerOff()
		}
		s.witness.Kill()
		s.backup.Start()
		if !s.RunUntil(time.Minute, s.insist([]*Node{s.home}, ev("k", "b", "s", 2))) {
			return errors.New("no event is acknowledged for a minute")
		}
		return nil
	})
}

// Other keys get one event a second, and none is the missing cause.
func TestATrickleOfOldEventsDelaysNoOtherKeysTimeout(t *testing.T) {
	t.Parallel()
	knownOnlyWith(t, "late by", func(t *testing.T, old bool) error {
		timeouts := Timeouts
		timeouts.Pending = 3 * time.Second
		s := racing(stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts})))
		s.Run(time.Minute)
		reader, due := s.follow(s.home), s.Now+timeouts.Pending
		s.ack(s.home, effectEvent)
		for i := 0; i < 60 && len(reader.Verdicts) == 0; i++ {
			e := ev(fmt.Sprint(i), "x", "s", 1)
			if old {
				e.Age = 10 * time.Second
			}
			s.ack(s.witness, e)
			s.RunUntil(time.Second, func() bool { return len(reader.Verdicts) > 0 })
		}
		if late := s.Now - due; late > promisedLateness {
			return fmt.Errorf("the timeout is late by %v", late)
		}
		s.wantVerdicts("k * inconclusive missing_event")
		return nil
	})
}

// The crashed node's disk may be old, and the absent one still has its vote.
func TestEventsAreTakenThoughANodeCrashesAndReturnsDuringAnothersPlannedRestart(t *testing.T) {
	t.Parallel()
	knownOnlyWith(t, "no event is acknowledged", func(t *testing.T, planned bool) error {
		s := newStage(t, 3, 1)
		s.ack(s.home, ev("k", "a", "s", 1))
		if planned {
			s.stopForRestart(s.backup)
		} else {
			s.backup.Kill()
		}
		s.Run(30 * time.Second)
		s.witness.Kill()
		s.witness.Start()
		second := s.insist([]*Node{s.home}, ev("k", "b", "s", 2))
		if s.RunUntil(time.Minute, second) {
			return nil
		}
		s.backup.Start()
		s.await(15*time.Second, "the absent node's return ends the wait", second)
		return errors.New("no event is acknowledged for a minute")
	})
}
