package monitor

import (
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
)

func TestAKeyAnswersForTheSettledVerdictsOfARuleThatIsGone(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]file{
		"renamed":  {specs: map[string]string{"other": notFrozen}},
		"changed":  {specs: map[string]string{"r0": "when: t; forbid: seized"}},
		"removed":  {specs: map[string]string{"other": "when: u; require: v"}},
		"on trial": {specs: map[string]string{"r0": notFrozen + "; mode: shadow; unordered: ignore"}},
		"no rules": {},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLive(t, document(notFrozen+"; unordered: ignore"))
			l.fold(script("s:1 t" + lostContext)...)
			l.pass(time.Minute)
			l.want("r0 s:1 satisfied settled")
			if spec := next.specs["other"]; spec == notFrozen {
				next.specs["other"] += "; unordered: ignore"
			}
			l.put(next.text(), l.now)
			l.put(next.text(), l.now)
			l.fold(script("beside:1 unsought; after:1 frozen s:1")...)
			l.want()
			l.fold(script("beside:2 frozen")...)
			l.want("*")
		})
	}
}

func TestAnEventThatHasWaitedWithNoTypeMayBeWhatAFormerRuleSought(t *testing.T) {
	t.Parallel()
	l := newLive(t, document(notFrozen))
	l.fold(script("s:1 t" + lostContext)...)
	l.pass(time.Minute)
	l.put(document("when: u; require: v"), l.now)
	l.fold(script("beside:1 frozen s:2")...)
	l.fold(script("s:2 other")...)
	l.want("r0 s:1 satisfied settled")
	l.fold(script("late:2 frozen; late:1 other")...)
	l.want("*")
}

func TestAPostsDoubtDoesNotSettleOnceItsSettleTimeIsGone(t *testing.T) {
	t.Parallel()
	l, e := newLive(t, withSettle("1s", notFrozen)), newEvent("s", 1, "t", "")
	e.Unsure = true
	l.fold(e)
	l.put(document(notFrozen), l.now)
	l.pass(rules.DefaultSettle)
	l.want("r0 s:1 unsure")
}

func TestAnUnsureWaiterOutlivesItsEntitysLastRule(t *testing.T) {
	t.Parallel()
	l := newLive(t, document(notFrozen))
	l.fold(script("s:2 t" + lostContext)...)
	l.put(file{}.text(), l.now)
	l.fold(script("s:1 other")...)
	l.pass(time.Minute)
	l.want()
}

func TestAReplayedTriggerTakesItsUnlinkedWait(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		wait, put string
		after     time.Duration
	}{{"1s", "1s", timeout - time.Second}, {"2m", "2m", time.Minute}, {"1s", "2m", time.Minute}} {
		unlinked := func(wait string) []byte { return document("when: t; require: a; unlinked: {wait: " + wait + "}") }
		l, e := newLive(t, unlinked(c.wait)), newEvent("s", 1, "t", "")
		e.Time, e.Replayed = []byte(`"2026-03-01T10:00:05Z"`), true
		l.fold(e)
		l.put(unlinked(c.put), l.now)
		l.pass(c.after)
		l.fold(script("u:1 a")...)
		l.want("r0 s:1 unordered")
	}
}

func TestAShadowRulesDoubtLeavesItsKeyLive(t *testing.T) {
	t.Parallel()
	l := newLive(t, document(notFrozen+"; mode: shadow"))
	l.fold(script("s:1 t" + lostContext)...)
	if s := l.step(func(*Monitor) {}); s.Settling || !s.Open {
		t.Errorf("the key is %+v", s)
	}
}
