package replay

import "time"

// days finds the times that stand for a whole day: bare dates, and all those of a log that shows no time of day.
type days struct {
	// anyZone says that the column's name promises dates, so the midnights may be those of another zone than they are written in.
	anyZone bool
	timed   bool // some time has shown a time of day
	last    time.Time
	tally
}

func (d *days) see(at time.Time) {
	if d.timed || at.IsZero() {
		return
	}
	const shortestDay = 23 * time.Hour
	apart := at.Sub(d.last).Abs()
	onTheHour := at.Minute() == 0 && at.Second() == 0 && at.Nanosecond() == 0
	midnight := at.Hour() == 0 || d.anyZone && (apart == 0 || apart >= shortestDay)
	d.timed, d.last = !onTheHour || !midnight, at
}

// isDay reports whether a step's time is only a day, and counts it.
func (d *days) isDay(s step) bool {
	const longestDate = len("Wednesday, September 30th, 2026")
	day := !s.at.IsZero() && (!d.timed || s.at.Hour() == 0 && len(s.time) <= longestDate && isBareDate(s.time))
	if day {
		d.add(s.line)
	}
	return day
}

func (d *days) finish(to *Sink) {
	if d.count > 0 {
		to.Note("%d events have a date but no time of day, first on line %d; an answer counts only if it is in time at any hours of the two days, "+
			"so add 24h to `within` to count whole days, or join a column with the time of day by --time", d.count, d.line)
	}
}
