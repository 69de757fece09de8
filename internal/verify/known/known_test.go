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
	for broken, fails := range map[error]bool{errors.New("a verdict is missing"): false, errors.New("a verdict is wrong"): true, nil: true} {
		var test recorder
		if known.Bug(&test, broken, "is missing"); test.failed != fails {
			t.Errorf("with the error %v, the test failed: %v", broken, test.failed)
		}
	}
}
