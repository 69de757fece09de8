// Package known marks tests that show a bug which is still open. docs/known-issues.md lists them.
package known

import "strings"

// Reporter is the part of testing.TB that Bug uses.
type Reporter interface {
	Helper()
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
