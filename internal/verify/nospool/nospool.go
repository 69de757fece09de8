// Package nospool keeps the rings of a test, and of the programs that it starts, in memory unless ROVE_SPOOL says otherwise.
// Tests share /dev/shm and reuse ports, so a ring that one left there would reach another's node.
package nospool

import (
	"os"

	"rove.example/rove/internal/spool/ring"
)

func init() {
	if os.Getenv(ring.Variable) == "" {
		os.Setenv(ring.Variable, ring.Off)
	}
}
