// Package knob reads the settings of a trial from the environment.
package knob

import (
	"os"
	"strconv"
)

// Int returns a variable's value, or the usual one.
func Int(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return usual
}
