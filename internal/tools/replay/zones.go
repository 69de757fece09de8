package replay

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// zoneName matches the names of columns and attributes that hold a zone. The letters tz count only as a word, as many German words end in them.
	zoneName = regexp.MustCompile(`(?i:time.?zone|(utc|gmt).?offset|^tz|[^\pL]tz($|[^\pL]))|\p{Ll}T[Zz]($|\P{Ll})`)
	// Those that match looseZoneName, as columnKey spells them, hold one if their value has zoneShape.
	looseZoneName = regexp.MustCompile(`(zone|offset|tz)(name|id)?$`)
	zoneShape     = regexp.MustCompile(`^([-+]\d\d:?\d\d|\+\d\d?|-0\d|(UTC|GMT) ?[-+]\d[\d:]*|([A-Z][a-z]+|US)(/[A-Z][\w+-]+)+|` +
		`([AECMPH]|AK|NZ|A[ECW])[SD]T|[CEM]ES?T|[BIJK]ST|WET|MSK|SGT|HKT|SAST|BRT)$`)
)

// zoneColumn is a column or an attribute that may hold the zone of a time.
type zoneColumn struct {
	index int
	name  string
	sure  bool // its name says so
	// numbers is nil unless its name leaves open whether plain numbers are offsets of zones.
	numbers *offsets
}

// asZoneColumn returns nil for a name that has nothing to do with zones.
func asZoneColumn(index int, name string) *zoneColumn {
	if sure := zoneName.MatchString(name); sure || looseZoneName.MatchString(columnKey(name)) {
		z := &zoneColumn{index: index, name: name, sure: sure}
		if offsetName.MatchString(columnKey(name)) {
			z.numbers = new(offsets)
		}
		return z
	}
	return nil
}

// namesZone reports whether a value of the column is a zone other than UTC. It must be given each value until one is.
func (z *zoneColumn) namesZone(value string) bool {
	if z.numbers != nil && !noValue.MatchString(value) {
		z.numbers.add(value)
	}
	return (z.sure || zoneShape.MatchString(value)) && !noValue.MatchString(value) &&
		!slices.Contains([]string{"z", "utc", "gmt", "etcutc", ""}, strings.Trim(columnKey(value), "0"))
}

type zoneColumns []*zoneColumn

func zoneColumnsOf(h header) (all zoneColumns) {
	for i, name := range h.names {
		if z := asZoneColumn(i, name); z != nil {
			all = append(all, z)
		}
	}
	return all
}

// beside names a column that gives the row a zone other than UTC, or returns "".
func (all zoneColumns) beside(r row) string {
	for _, z := range all {
		if z.namesZone(r.cell(z.index)) {
			return z.name
		}
	}
	return ""
}

// These say how to give each time its own zone.
const (
	joinColumns  = "name the time's columns and then that one, each with --time"
	widenGroup   = "make it part of the time's group"
	writeOffsets = "write each time with its offset"
)

// checkZone refuses times with no zone if a column, unless that is "", may hold it.
func (r *timeReader) checkZone(line int, column, advice string) error {
	if column != "" && r.unzoned > 0 && r.zone == nil {
		return fmt.Errorf("line %d: the time has no zone, and %q may hold it: %s, or pass --time-zone if all times are in one zone", line, column, advice)
	}
	return nil
}
