// Package known marks tests that show a bug which is still open. docs/known-issues.md lists them.
package known

import "strings"

// Reporter is the part of testing.TB that Bug uses.
type Reporter interface {
	Helper()
	Failed() bool
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Bug marks a test as expected to fail. broken says how the promise was broken, and is nil if it held.
// The test passes only while that has the text of symptom. So a fix must also remove the mark, and no other fault hides behind it.
// A test that can't set its case up fails in the ordinary way.
func Bug(t Reporter, broken error, symptom string) {
	t.Helper()
	switch {
	case broken == nil:
		t.Errorf("the known bug no longer shows: make this an ordinary test, and remove its entry from docs/known-issues.md")
	case symptom == "" || !strings.Contains(broken.Error(), symptom):
		t.Errorf("the known bug shows as %q, but this is another failure: %v", symptom, broken)
	default:
		t.Logf("expected failure: %v", broken)
	}
}

// InSomeDraw is Bug for a script in which only some random draws show the bug. It runs them in turn until one does, and at most so many.
func InSomeDraw(t Reporter, most uint64, symptom string, run func(draw uint64) error) {
	t.Helper()
	var broken error
	for draw := uint64(0); draw < most && broken == nil && !t.Failed(); draw++ {
		broken = run(draw)
	}
	Bug(t, broken, symptom)
}

// InFewDraws is InSomeDraw, and also requires that the promise holds in some draw. So it fails if the bug has become the rule.
func InFewDraws(t Reporter, most uint64, symptom string, run func(draw uint64) error) {
	t.Helper()
	var broken error
	held := false
	for draw := uint64(0); draw < most && (broken == nil || !held) && !t.Failed(); draw++ {
		if err := run(draw); err == nil {
			held = true
		} else if broken = err; !strings.Contains(err.Error(), symptom) {
			break
		}
	}
	if Bug(t, broken, symptom); !held {
		t.Errorf("the promise held in no draw: %v", broken)
	}
}
