package cli

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// byteSize is a flag such as 512MiB.
type byteSize int64

var byteUnits = map[string]float64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

func (s *byteSize) UnmarshalText(text []byte) error {
	lower := strings.ToLower(string(text))
	digits := strings.TrimRight(lower, "kmgtib")
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	size := number * byteUnits[lower[len(digits):]]
	if inRange := size >= 1 && size < math.MaxInt64; err != nil || !inRange {
		return fmt.Errorf("%q is not a size such as 512MiB or 2GB", text)
	}
	*s = byteSize(size)
	return nil
}

func (s byteSize) String() string {
	size, unit := float64(s)/(1<<20), "MiB"
	for _, larger := range []string{"GiB", "TiB"} {
		if math.Abs(size) >= 1<<10 {
			size, unit = size/(1<<10), larger
		}
	}
	return fmt.Sprintf("%.1f %s", size, unit)
}
