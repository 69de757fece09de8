package local

import (
	"errors"
	"os"
	"strconv"
	"testing"

	"rove.example/rove/internal/spool/ring"
)

func TestAPortWithAnEarlierRunsRingsIsNotDrawn(t *testing.T) {
	number := Port(t) // so no node has it meanwhile
	directory := ring.PortDirectory(strconv.Itoa(number))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { os.Remove(directory) })
	if _, err := reserveUnused(number); errors.Is(err, errHasRings) {
		t.Fatal("an empty directory counts as rings")
	}
	for _, stem := range []string{directory + "/left", directory + ".left"} {
		if err := os.WriteFile(stem+ring.RingSuffix, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := reserveUnused(number); !errors.Is(err, errHasRings) {
			t.Errorf("%s is overlooked: %v", stem, err)
		}
		os.Remove(stem + ring.RingSuffix)
	}
}
