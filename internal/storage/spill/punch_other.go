//go:build !linux

package spill

import "os"

// punch reports that a file keeps its space on this system.
func punch(*os.File, int64) bool { return false }
