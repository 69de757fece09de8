package known_test

import (
	"errors"
	"testing"

	"rove.example/rove/internal/verify/known"
)

type recorder struct{ failed bool }

func (*recorder) Helper()                 {}
func (r *recorder) Failed() bool          { return r.failed }
func (*recorder) Logf(string, ...any)     {}
func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestBugFailsOnlyOnceItNoLongerShows(t *testing.T) {
	for broken, fails := range map[error]bool{errors.New("a verdict is missing"): false, errors.New("a verdict is wrong"): true, nil: true} {
		var test recorder
		if known.Bug(&test, broken, "is missing"); test.failed != fails {
			t.Errorf("with the error %v, the test failed: %v", broken, test.failed)
		}
	}
}

func TestABugOfSomeDrawsMustShowAndOneOfFewMustAlsoStayAway(t *testing.T) {
	missing, wrong := errors.New("a verdict is missing"), errors.New("a verdict is wrong")
	for _, c := range []struct {
		draws               []error
		someFails, fewFails bool
	}{
		{[]error{nil, nil, missing}, false, false},
		{[]error{missing, missing, nil}, false, false},
		{[]error{missing, missing}, false, true},
		{[]error{nil, nil}, true, true},
		{[]error{nil, wrong, missing}, true, true},
		{[]error{missing, wrong, nil}, false, true},
	} {
		var some, few recorder
		run := func(draw uint64) error { return c.draws[draw] }
		known.InSomeDraw(&some, uint64(len(c.draws)), "is missing", run)
		known.InFewDraws(&few, uint64(len(c.draws)), "is missing", run)
		if some.failed != c.someFails || few.failed != c.fewFails {
			t.Errorf("with the draws %v, InSomeDraw failed: %v, and InFewDraws: %v", c.draws, some.failed, few.failed)
		}
	}
}
