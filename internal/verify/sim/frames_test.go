package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// busyStage is a cluster in the middle of load and of a failover, and the Data frames that brought it there.
func busyStage(t *testing.T) (s *stage, frames [][]byte) {
	s = newStage(t, 5, 2)
	s.Net.Blocked = func(_, _ *Node, frame []byte) bool {
		if frame[0] == peerproto.Data {
			frames = append(frames, bytes.Clone(frame))
		}
		return false
	}
	NewWorkload(s.World).Add(Mix{Keys: 12, MaxEvents: 8, Hot: 0.1, Gaps: 0.2}, time.Second)
	s.Run(300 * ms)
	s.backup.PowerOff()
	s.Run(700 * ms)
	s.Net.Blocked = nil
	return s, frames
}

// inject gives every node the frame, and lets its effects spread. A frame that is damaged
// and still well-formed is a lie, which may break a promise. It must not crash a node.
func (s *stage) inject(frame []byte, spread time.Duration) {
	for _, n := range s.Nodes {
		n.Do(func(c *core.Core) { _ = c.Receive(bytes.Clone(frame)) })
	}
	for end := s.Now + spread; s.Now < end; s.failure = nil {
		s.Run(min(ms, spread))
	}
}

func TestDamagedFramesCrashNothing(t *testing.T) {
	t.Parallel()
	for round := range *seeds / 10 {
		s, frames := busyStage(t)
		r := rand.New(rand.NewPCG(*firstSeed, round))
		for range 300 {
			frame := slices.Clone(frames[len(frames)-1-r.IntN(1+r.IntN(len(frames)))])
			for range 1 + r.IntN(2) {
				at := r.IntN(len(frame))
				frame[at] = pick(r, frame[at]+1, frame[at]-1, 0, 0x7f, 0xff, byte(r.Uint32()))
			}
			s.inject(frame, 2*ms)
		}
		s.inject(nil, 3*time.Second)
	}
}

// FuzzReceive patches a frame of a running cluster: random bytes alone would rarely pass its header.
func FuzzReceive(f *testing.F) {
	f.Add(uint16(0), uint16(0), []byte{peerproto.Control, 1, 2, 3}, true)
	f.Add(uint16(40), uint16(13), []byte{0xff, 0xff, 0xff, 0xff, 0x0f}, false)
	f.Add(uint16(200), uint16(12), []byte{peerproto.KindChunk}, false)
	f.Fuzz(func(t *testing.T, back, at uint16, patch []byte, cut bool) {
		s, frames := busyStage(t)
		frame := frames[len(frames)-1-int(back)%len(frames)]
		from := int(at) % len(frame)
		patched := append(slices.Clone(frame[:from]), patch...)
		if !cut && len(patched) < len(frame) {
			patched = append(patched, frame[len(patched):]...)
		}
		s.inject(patched, 500*ms)
	})
}
