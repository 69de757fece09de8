package archive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

// Archive is a directory's files as they were when it was opened. An archiver may go on writing.
type Archive struct {
	// Entity is the only one that it has, or "".
	Entity string
	// InForce has the cluster's last rules, or is nil. Connectors has all that the cluster has known of.
	InForce    *rules.Set
	Connectors []rulebook.Connector
	// RulesLost names the file that had the last rules, if it is cut short or not there. InForce then has earlier ones.
	RulesLost string

	parts    []*part
	absent   []Gap // for the parts and the rules that it lacks
	timeouts cluster.Timeouts
}

// part is the hours of one archiver, in order.
type part struct {
	hours []*hour
	gaps  []Gap
	*timeline
}

func (p *part) last() *hour { return p.hours[len(p.hours)-1] }

// Open reads the summaries in a directory and below it.
func Open(dir string) (*Archive, error) {
	hours, err := findHours(dir)
	if err != nil {
		return nil, err
	}
	first, byIndex := hours[0], map[int]*part{}
	a := &Archive{Entity: first.Entity}
	for _, h := range hours {
		other := first
		if p := byIndex[h.Part.Index]; p != nil {
			other = p.last()
		}
		if h.Family != other.Family || h.Part.Of != other.Part.Of || h.Entity != other.Entity || h.Part == other.Part && h.ID != other.ID {
			return nil, fmt.Errorf("%s and %s are of different archives: give the directory of one", other.stem, h.stem)
		}
		if byIndex[h.Part.Index] == nil {
			byIndex[h.Part.Index] = &part{}
			a.parts = append(a.parts, byIndex[h.Part.Index])
		}
		byIndex[h.Part.Index].add(h)
	}
	for _, p := range a.parts {
		p.timeline = newTimeline(p.hours)
		if last := p.last(); !last.Resume.VerdictsAt.IsZero() && last.Through.Sub(last.Resume.VerdictsAt) > patience {
			p.gaps = append(p.gaps, Gap{verdicts, last.Resume.VerdictsAt, last.Through, "the archiver has not read them yet"})
		}
	}
	if len(a.parts) < first.Part.Of {
		cause := fmt.Sprintf("the directory has only %d of the %d parts", len(a.parts), first.Part.Of)
		a.absent = []Gap{{events, first.Start, later(first.Start, a.Through()), cause}}
	}
	slices.SortStableFunc(hours, func(g, h *hour) int { return g.Through.Compare(h.Through) }) // one part's archiver may have stopped before a change
	a.timeouts = hours[len(hours)-1].Timeouts
	return a, a.readRules(hours)
}

// findHours returns at least one, by their starts. Of two copies of an hour, it takes the later.
func findHours(dir string) (hours []*hour, err error) {
	byName, byStem := map[string]*hour{}, map[string]string{}
	err = filepath.WalkDir(dir+string(filepath.Separator), func(path string, file fs.DirEntry, err error) error {
		if err != nil && file != nil && file.Name() == "lost+found" {
			return fs.SkipDir
		} else if err != nil {
			return err
		}
		match := fileName.FindStringSubmatch(file.Name())
		if match == nil {
			return nil
		}
		stem := filepath.Join(filepath.Dir(path), match[1])
		if match[3] != "json" {
			byStem[stem] = path
			return nil
		}
		h, err := readHour(stem)
		if err != nil {
			return err
		}
		h.Resume = resume{VerdictsAt: h.Resume.VerdictsAt}
		name := fmt.Sprint(match[1], h.ID)
		if twin := byName[name]; twin == nil || twin.Through.Before(h.Through) {
			byName[name] = h
		}
		return nil
	})
	for stem, path := range byStem {
		if _, missing := os.Stat(stem + ".json"); missing != nil && err == nil {
			err = fmt.Errorf("%s has no summary %s.json beside it, which says what it lacks: put that back, or %s", path, filepath.Base(stem), moveAside)
		}
	}
	if err == nil && len(byName) == 0 {
		err = fmt.Errorf("%s has no files of `rove archive`", dir)
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *hour) int { return cmp.Or(a.Start.Compare(b.Start), strings.Compare(a.stem, b.stem)) }), err
}

func (p *part) add(h *hour) {
	switch {
	case len(p.hours) == 0 && !h.Previous.IsZero():
		p.gaps = append(p.gaps, Gap{events, time.Time{}, h.Start.Add(time.Second), "the earlier hours' files have been removed"})
	case len(p.hours) > 0 && !h.Previous.Equal(p.last().Start):
		p.gaps = append(p.gaps, Gap{events, later(p.last().Through, time.Unix(0, 0)), h.Start.Add(time.Second), "the files before " + filepath.Base(h.stem) + " are not there"})
	}
	p.hours, p.gaps = append(p.hours, h), append(p.gaps, h.Gaps...)
}

// Through is how far all parts account for their events.
func (a *Archive) Through() time.Time {
	return slices.MinFunc(a.parts, func(p, q *part) int { return p.last().Through.Compare(q.last().Through) }).last().Through
}

func (a *Archive) readRules(hours []*hour) error {
	var newest schema.RulesInForce
	connectors := map[string]rulebook.Connector{}
	for _, h := range hours {
		file := h.whole(inForce)
		err := file.read(nil, func(line []byte) error {
			var next schema.RulesInForce
			if err := json.Unmarshal(line, &next); err != nil {
				return err
			}
			for _, c := range next.Connectors {
				connectors[c.Name] = c
			}
			newest, a.RulesLost = next, ""
			return nil
		})
		if err != nil {
			return err
		}
		if gap, short := h.shortfall(inForce, file); short {
			a.absent, a.RulesLost = append(a.absent, gap), h.path(inForce)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(connectors)) {
		a.Connectors = append(a.Connectors, connectors[name])
	}
	if len(newest.Sets) == 0 {
		return nil
	}
	set, err := compile(&newest)
	if err != nil {
		return errors.Join(errors.New("the rules in the archive can't be read"), err)
	}
	a.InForce = set.WithConnectors(a.Connectors).Withdraw(func(entity, rule string) bool { return slices.Contains(newest.Withdrawn[entity], rule) })
	return nil
}

func compile(all *schema.RulesInForce) (*rules.Set, error) {
	var book rulebook.Book
	for _, name := range slices.Sorted(maps.Keys(all.Sets)) {
		book = append(book, rulebook.Set{Name: name, Text: []byte(all.Sets[name])})
	}
	return new(rules.Loader).Load(book.Encode())
}
