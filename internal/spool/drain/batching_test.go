package drain

import (
	"testing"
	"time"
)

func TestBatchIntervalFollowsTheTimeToAnAnswer(t *testing.T) {
	const ms = time.Millisecond
	var p batchInterval
	var now time.Duration
	for i, step := range []struct{ took, gap time.Duration }{
		{ms, minGap},
		{4 * time.Second, minGap}, // one stalled key
		{ms, minGap},
		{80 * ms, minGap},
		{96 * ms, 10 * ms},
		{time.Second, 12 * ms},
		{time.Second, maxGap},
		{ms, minGap},
	} {
		timed := uint64(2 * i)
		p.sent(timed, now)
		p.sent(timed+1, now+step.took/2)
		p.answered(timed+1, now+step.took/2)
		now += step.took
		if p.answered(timed, now); p.gap() != step.gap {
			t.Errorf("step %d: the gap is %v, want %v", i, p.gap(), step.gap)
		}
	}
}

func TestOnlyAnEventAfterALullGoesAtOnce(t *testing.T) {
	c := &Drainer{started: time.Now()}
	if c.pace.nextBatch.Store(int64(-time.Hour)); c.linger() != 0 {
		t.Errorf("after a idleAfter it waits %v", c.linger())
	}
	if c.pace.nextBatch.Store(int64(time.Hour)); c.linger() < time.Hour/2 {
		t.Errorf("long before the next batch is due it waits %v", c.linger())
	}
	c.config.Linger = time.Second
	if c.linger() != time.Second {
		t.Errorf("with a linger of a second it waits %v", c.linger())
	}
}

func TestTheDrainerLooksUnaskedOnlyWhileItemsPayForIt(t *testing.T) {
	var credit pollCredit
	for range 10 {
		if credit.again(1, minGap) {
			t.Fatal("it looks again after a lone item")
		}
	}
	for found, want := range map[int]int{2: 1, 8: 4, 1000: 1 + int(idleAfter/minGap)} {
		looks := 0
		for again := credit.again(found, minGap); again; again = credit.again(0, minGap) {
			looks++
		}
		if looks != want {
			t.Errorf("after %d items it looked %d times, want %d", found, looks, want)
		}
	}
}
