package alarm

import (
	"testing"
	"time"
)

func TestAnAlarmRingsOnceAtTheLastTimeThatItWasGiven(t *testing.T) {
	rung := make(chan time.Time, 3)
	a := New(func() { rung <- time.Now() })
	defer a.Close()
	a.Set(time.Hour)
	set := time.Now()
	a.Set(20 * time.Millisecond)
	if after := (<-rung).Sub(set); after < 20*time.Millisecond {
		t.Errorf("it rang after %v", after)
	}
	select {
	case <-rung:
		t.Error("it rang twice")
	case <-time.After(60 * time.Millisecond):
	}
}
