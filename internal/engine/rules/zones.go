package rules

import (
	"archive/zip"
	_ "embed"
	"io/fs"
	"strings"
	"sync"
	"time"

	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// zoneArchive is the IANA time zone database, as Go ships it. time.LoadLocation would prefer
// the machine's own files, so two nodes could disagree on the hour.
//
//go:generate sh -c "cat $GOROOT/lib/time/zoneinfo.zip > zoneinfo.zip"
//go:embed zoneinfo.zip
var zoneArchive string

var zoneFiles = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(zoneArchive), int64(len(zoneArchive)))
})

// zones holds the locations that have been loaded, by name.
var zones sync.Map

// zonedFunctions are CEL's functions of a timestamp that may take a zone.
var zonedFunctions = []string{
	overloads.TimeGetFullYear, overloads.TimeGetMonth, overloads.TimeGetDayOfYear, overloads.TimeGetDate, overloads.TimeGetDayOfMonth,
	overloads.TimeGetDayOfWeek, overloads.TimeGetHours, overloads.TimeGetMinutes, overloads.TimeGetSeconds, overloads.TimeGetMilliseconds,
}

// inZone is the function by which the compiler turns t.getHours(zone) into inZone(t, zone).getHours().
const inZone = "inZone"

// wallClock returns the moment in UTC whose date and hour are those of a timestamp in a zone.
func wallClock(timestamp, zone ref.Val) ref.Val {
	if x, ok := timestamp.(*vague); ok { // one offset serves all, so a day on which the clocks change stays one day
		return calculate(add, x, calculate(subtract, wallClock(x.start, zone), x.start))
	}
	t, isTime := timestamp.(types.Timestamp)
	name, isText := zone.(types.String)
	if !isTime || !isText {
		return types.NoSuchOverloadErr()
	}
	offset, err := offsetAt(t.Time, string(name))
	if err != nil {
		return types.WrapErr(err)
	}
	return types.Timestamp{Time: t.UTC().Add(time.Duration(offset) * time.Second)}
}

// offsetAt returns the seconds by which a named zone, or one such as "+01:00", is ahead of UTC at t.
func offsetAt(t time.Time, zone string) (int, error) {
	if strings.Contains(zone, ":") {
		if zone[0] != '-' && zone[0] != '+' {
			zone = "+" + zone
		}
		clock, err := time.Parse("15:4", zone[1:])
		offset := clock.Hour()*3600 + clock.Minute()*60
		if zone[0] == '-' {
			offset = -offset
		}
		return offset, err
	}
	location, err := loadZone(zone)
	if err != nil {
		return 0, err
	}
	_, offset := t.In(location).Zone()
	return offset, nil
}

func loadZone(name string) (*time.Location, error) {
	if name == "" {
		return time.UTC, nil
	}
	if known, ok := zones.Load(name); ok {
		return known.(*time.Location), nil
	}
	files, err := zoneFiles()
	if err != nil {
		return nil, err
	}
	data, err := fs.ReadFile(files, name)
	if err != nil {
		return nil, err
	}
	name = strings.Clone(name) // it may alias an event
	location, err := time.LoadLocationFromTZData(name, data)
	if err == nil {
		zones.Store(name, location)
	}
	return location, err
}
