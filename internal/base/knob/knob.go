// Package knob reads the settings of a trial.
package knob

import (
	"os"
	"strconv"
)

// Get returns the number in an environment variable, or 0.
func Get(name string) int {
	n, _ := strconv.Atoi(os.Getenv(name))
	return n
}
