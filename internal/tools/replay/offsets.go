package replay

import (
	"math"
	"regexp"
	"strconv"
)

// offsetName matches the names, as columnKey spells them, under which a plain number may be a zone's offset or a place in a queue.
var offsetName = regexp.MustCompile(`^(local|zone)?offset$`)

// offsets judges a column of plain numbers by all its values.
type offsets struct {
	count       int
	last        float64
	differ      bool // a zone that is the same in each row changes no order and no deadline
	jump, other bool // some value is not one more than the one before, and some value is no zone's offset
}

func (o *offsets) add(value string) {
	n, err := strconv.ParseFloat(value, 64)
	o.other = o.other || err != nil || !isOffset(n)
	if o.count > 0 {
		o.differ, o.jump = o.differ || n != o.last, o.jump || n != o.last+1
	}
	o.count, o.last = o.count+1, n
}

// areZones reports whether the values may be those of several zones. Three or more that count up are not.
func (o *offsets) areZones() bool { return o != nil && o.differ && !o.other && (o.jump || o.count < 3) }

// isOffset reports whether a number is whole quarters of up to 14 hours: in hours, minutes, seconds or milliseconds, or as in 530.
func isOffset(n float64) bool {
	n = math.Abs(n)
	for _, quarters := range [...]float64{n * 4, n / 15, n / 900, n / 900_000, math.Floor(n/100)*4 + math.Mod(n, 100)/15} {
		if quarters == math.Floor(quarters) && quarters <= 14*4 {
			return true
		}
	}
	return false
}

// checkOffsets is checkZone for the columns that only all their values show to hold zones.
func (r *timeReader) checkOffsets(columns zoneColumns) error {
	for _, z := range columns {
		if z != nil && z.numbers.areZones() {
			return r.checkZone(r.unzoned, z.name, writeOffsets)
		}
	}
	return nil
}
