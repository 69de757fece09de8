// Package known marks tests that show a bug which is still open. docs/known-issues.md lists them.
package known

// Reporter is the part of testing.TB that Bug uses.
type Reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Bug marks a test as expected to fail. The argument says how the promise was broken, and is nil if it held.
// The test passes while the bug shows, and fails once it no longer does, so that a fix must also remove the mark.
// A test that can't set its case up fails in the ordinary way.
func Bug(t Reporter, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug no longer shows: make this an ordinary test, and remove its entry from docs/known-issues.md")
		return
	}
	t.Logf("expected failure: %v", broken)
}
