package forward

import (
	"path/filepath"
	"syscall"
	"testing"

	"rove.example/rove/internal/model/verdict"
)

// A process that is being started has a copy of every descriptor for a moment.
func TestACursorIsFreeOnceItsForwarderHasEnded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	first, err := openCursorFile(path, verdict.AllOutcomes)
	must(t, err)
	inherited, err := syscall.Dup(int(first.lock.Fd()))
	must(t, err)
	defer func() { must(t, syscall.Close(inherited)) }()
	first.close()
	second, err := openCursorFile(path, verdict.AllOutcomes)
	must(t, err)
	second.close()
}
