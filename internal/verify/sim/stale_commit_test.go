package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// The sender gives one node up, and is acknowledged by another. The first one's request waits in a connection until the key has expired.
func TestACommitThatOutwaitsItsKeyMarksNothing(t *testing.T) {
	t.Parallel()
	const key, retain = "the key", 10 * time.Second
	end, trigger := ev(key, "end", "s", 1), ev(key, "c", "t", 1)
	for name, c := range map[string]struct {
		held       event.Event
		retainIdle time.Duration
	}{
		"a commit":                         {end, time.Hour},
		"a request for the monitor":        {ev(key, "end", "t", 2), time.Hour},
		"after the key has been forgotten": {trigger, retain},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeouts := Timeouts
			timeouts.Retain, timeouts.RetainIdle = retain, c.retainIdle
			s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
			first := s.others[0]
			release := s.hold(func(from, _ *Node, frame []byte) bool { return from == first && bytes.Contains(frame, []byte(key)) })
			s.submit(first, c.held)
			s.Run(time.Second)
			s.ack(s.home, trigger, c.held, end)
			s.Run(4 * retain)
			s.wantVerdicts()
			release()
			s.Run(time.Second)
			s.wantVerdicts()
			if s.RetainIdle > retain {
				s.ack(first, c.held)
				s.wantVerdicts(key + " * inconclusive expired")
			}
		})
	}
}

// No other node can have taken the event, since the key had expired before it came.
func TestALateEventMayWaitLongerThanAShortRetention(t *testing.T) {
	t.Parallel()
	const key = "the key"
	timeouts := Timeouts
	timeouts.Retain = time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
	s.ack(s.home, ev(key, "end", "s", 1))
	s.Run(expiryDelay)
	host := s.others[0]
	release := s.hold(func(from, _ *Node, frame []byte) bool { return from == host && bytes.Contains(frame, []byte(key)) })
	late := s.submit(host, ev(key, "a", "s", 2))
	s.Run(time.Second)
	release()
	s.expect(late, request.Acked)
	s.wantVerdicts(key + " * inconclusive expired")
}

// Only the expiry of its own key could show that another node may have taken the event.
func TestALateEventIsTakenWhateverItsShardHasDoneSince(t *testing.T) {
	t.Parallel()
	const key = "the key"
	for name, meanwhile := range map[string]func(*stage){
		"other keys expire": func(*stage) {},
		"the home changes":  func(s *stage) { s.Run(time.Second); destroy(s.home) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			timeouts := Timeouts
			timeouts.Retain = time.Second
			s := stageOn(t, New(Options{Seed: 1, Nodes: 7, Shards: 1, Timeouts: timeouts}))
			s.ack(s.home, ev(key, "end", "s", 1))
			s.Run(expiryDelay)
			host := s.outsider()
			s.ack(s.home, ev("another", "end", "s", 1))
			release := s.hold(func(from, _ *Node, frame []byte) bool { return from == host && bytes.Contains(frame, []byte(key)) })
			late, releaseAt := s.submit(host, ev(key, "a", "s", 2)), s.Now+2500*ms
			meanwhile(s)
			s.Run(releaseAt - s.Now)
			release()
			s.expect(late, request.Acked)
			s.wantVerdicts(key + " * inconclusive expired")
		})
	}
}

func TestACommitThatOutwaitsAShortRetentionMarksNothing(t *testing.T) {
	t.Parallel()
	const key = "the key"
	timeouts := Timeouts
	timeouts.Retain = time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 7, Shards: 1, Timeouts: timeouts}))
	s.Run(expiryDelay)
	first, end := s.outsider(), ev(key, "end", "s", 1)
	release := s.hold(func(from, _ *Node, frame []byte) bool {
		return from == first && (bytes.Contains(frame, []byte(key)) || carries(frame, peerproto.KindWatermark))
	})
	s.submit(first, end)
	s.ack(s.home, end)
	s.Run(2500 * ms)
	if _, err := s.lookup(s.home, key); !errors.Is(err, request.ErrNotFound) {
		t.Fatalf("the key has not expired: %v", err)
	}
	release()
	s.Run(2 * time.Second)
	s.wantVerdicts()
}
