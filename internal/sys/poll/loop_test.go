package poll

import (
	"testing"
	"time"
)

func TestAPollerRestsOnlyUnderStrainOrWhenAsked(t *testing.T) {
	var asked, now time.Duration
	s := schedule{Loop: Loop{Pace: func() time.Duration { return asked }}, windowAt: busyWindow}
	for i, window := range []struct {
		inputs             int
		share, asked, want time.Duration
	}{
		{busyInputs, 60, 0, 0},
		{busyInputs, 80, 0, strainedPace},
		{busyInputs, 60, 0, strainedPace},
		{busyInputs, 60, time.Second, time.Second},
		{busyInputs, 50, 0, 0},
		{busyInputs, 50, time.Microsecond, time.Microsecond},
		{busyInputs - 1, 100, time.Second, 0},
	} {
		now += busyWindow
		s.inputs, s.worked, asked = window.inputs, busyWindow*window.share/100, window.asked
		s.endWindow(now)
		if got := s.pace(); got != window.want {
			t.Errorf("after window %d the pace is %v, want %v", i, got, window.want)
		}
	}
}

func TestAStrainedPollerStaysOnItsThread(t *testing.T) {
	p := Poller{pair: &pair{}, schedule: schedule{windowAt: busyWindow, worked: busyWindow}}
	p.endWindow(busyWindow)
	if p.MayStepOut() {
		t.Error("under strain it may step out")
	}
	p.endWindow(2 * busyWindow)
	if !p.MayStepOut() {
		t.Error("after a quiet window it may not step out")
	}
}
