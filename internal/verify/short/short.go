// Package short makes slow tests smaller under `go test -short`, which is the check before a commit.
package short

import (
	"flag"
	"testing"
)

// Skip leaves a test to the full run. It is for one that would show nothing at a smaller size.
func Skip(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("left to the full run")
	}
}

// Or returns the first value under -short, and otherwise the second.
func Or[T any](short, full T) T {
	if testing.Short() {
		return short
	}
	return full
}

// Default gives a flag another default under -short. It is for TestMain.
func Default(name, value string) {
	flag.Parse()
	given := false
	flag.Visit(func(f *flag.Flag) { given = given || f.Name == name })
	if given || !testing.Short() {
		return
	}
	if err := flag.Set(name, value); err != nil {
		panic(err)
	}
}
