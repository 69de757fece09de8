package limits

import (
	"os"
	"strconv"
	"time"
)

// Knob reads a number for an experiment.
func Knob(name string, usual time.Duration) time.Duration {
	if v, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return time.Duration(v)
	}
	return usual
}
