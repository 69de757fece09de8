package known_test

import (
	"errors"
	"testing"

	"rove.example/rove/internal/verify/known"
)

type recorder struct{ failed bool }

func (*recorder) Helper()                 {}
func (*recorder) Logf(string, ...any)     {}
func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestBugFailsOnlyOnceItNoLongerShows(t *testing.T) {
	var open, fixed recorder
	known.Bug(&open, errors.New("a verdict is missing"))
	known.Bug(&fixed, nil)
	if open.failed || !fixed.failed {
		t.Errorf("an open bug failed: %v, a fixed one failed: %v; want false and true", open.failed, fixed.failed)
	}
}
