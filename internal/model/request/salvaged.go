package request

import "rove.example/rove/internal/model/verdict"

// Salvaged is a monitor on a disk that no cluster uses.
type Salvaged struct {
	Entity, Key string
	// Open means that it has not ended, or still has an instance with no verdict.
	Open     bool
	Verdicts []verdict.Verdict
	// Undecided has the passes that the disk does not show as committed. The cluster may have published them, or judged otherwise.
	Undecided []verdict.Verdict
}
