package replay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The columns of a table of spans.
var (
	traceRole  = role{"", [][]string{{"traceid"}, {"trace"}}}
	spanRole   = role{"", [][]string{{"spanid"}, {"id", "span"}}}
	parentRole = role{"", [][]string{{"parentspanid", "parentid"}, {"parent", "parentspan"}}}
	nameRole   = role{"--activity", slices.Concat([][]string{{"operationname", "spanname"}, {"name", "operation"}}, activityRole.usual)}
	startRole  = role{"--time", slices.Concat([][]string{{"starttimeunixnano", "starttime", "starttimestamp", "start"}}, timeRole.usual)}
	endRole    = role{"", [][]string{{"endtimeunixnano", "endtime", "endtimestamp", "end"}}}
	kindRole   = role{"", [][]string{{"spankind"}, {"kind"}}}
	statusRole = role{"", [][]string{{"statuscode", "otelstatuscode"}, {"status"}}}
	errorRole  = role{"", [][]string{{"error", "iserror", "haserror"}}}
	// A process is named by its service and by its instance.
	serviceRole  = role{"", [][]string{{"servicename"}, {"service"}}}
	instanceRole = role{"", [][]string{{"serviceinstanceid"}, {"podname", "k8spodname", "pod"}, {"hostname", "host"}}}
)

// isSpanTable reports whether the rows are spans, whose order is that of their parents and not of the file.
func (c CSV) isSpanTable(h header) bool {
	return h.has(spanRole, "") && h.has(parentRole, "") && h.has(traceRole, "") && c.Order == Order{}
}

// spanColumns are indexes, or -1.
type spanColumns struct{ trace, id, parent, name, start, end, kind, status, failure, service, instance int }

func (c CSV) spanColumns(h header) (at spanColumns, err error) {
	if len(c.Time) > 1 {
		return at, errors.New("--time names the one column with the spans' starts")
	}
	find := func(r role, wanted string) int {
		i, bad := h.find(r, wanted)
		err = cmp.Or(err, bad)
		return i
	}
	at = spanColumns{
		find(traceRole, ""), find(spanRole, ""), find(parentRole, ""), find(nameRole, c.Activity),
		find(startRole, strings.Join(c.Time, "")), find(endRole, ""), find(kindRole, ""), find(statusRole, ""), find(errorRole, ""),
		find(serviceRole, ""), find(instanceRole, ""),
	}
	switch {
	case err != nil:
	case at.name < 0:
		err = fmt.Errorf("this is a table of spans: pass --activity with the column that names them, of %q", h.names)
	case c.Times.None:
		at.start, at.end = -1, -1
	case at.start < 0 || at.end < 0:
		err = errors.New("this is a table of spans, whose siblings are ordered by their starts and ends: " +
			"give it the columns start_time and end_time, or pass --no-time to take order from parents alone")
	}
	return at, err
}

func (c CSV) readSpans(t *table, to *Sink) error {
	at, err := c.spanColumns(t.header)
	if err != nil {
		return err
	}
	keyAttr, keyColumn, given := "", -1, c
	if c.Case != "" || t.has(role{usual: caseRole.usual[:2]}, "") {
		keyColumn, err = t.find(caseRole, c.Case)
		if err != nil {
			return err
		}
		keyAttr = t.names[keyColumn]
		c.Text = append(slices.Clip(c.Text), keyAttr)
	}
	if keyColumn == at.trace {
		keyAttr = ""
	}
	columns, err := c.columns(t.header, at.trace, at.id, at.parent, at.name, at.start, at.end)
	if err != nil {
		return err
	}
	times, err := c.Times.reader()
	if err != nil {
		return err
	}
	var spans []*span
	var stamps []writtenStamp
	var httpLine, zeroLine int
	zones, zoned := zoneColumnsOf(t.header), step{}
	err = t.each([]int{at.trace, at.id, at.name}, func(r row) error {
		s, err := at.span(r)
		if err != nil {
			return err
		}
		if err := given.checkKey(t.header, r, keyColumn); err != nil {
			return err
		}
		if status := r.cell(at.status); httpStatus(status) > 0 {
			httpLine = r.line
		} else if word(status) == "0" && (s.kind == kindClient || s.kind == "") {
			zeroLine = r.line
		}
		if httpLine > 0 && zeroLine > 0 {
			return fmt.Errorf("line %d: beside the HTTP status on line %d, the status 0 may be UNSET or a call that got no answer: "+
				"write UNSET or ERROR, or rename the column to leave it out of span.error", zeroLine, httpLine)
		}
		if zoned.zoneColumn == "" {
			zoned = step{line: r.line, zoneColumn: zones.beside(r)}
		}
		spans = append(spans, s)
		stamps = append(stamps, writtenStamp{r.line, r.cell(at.start), &s.start}, writtenStamp{r.line, r.cell(at.end), &s.end})
		cells, err := columns.add(nil, r)
		if err != nil || len(cells) == 0 {
			return err
		}
		return json.Unmarshal(cells.close(), &s.attrs)
	})
	if err != nil {
		return err
	}
	if err := cmp.Or(times.readAll(stamps), times.checkZone(zoned.line, zoned.zoneColumn, writeOffsets), times.checkOffsets(zones), columns.finish(to)); err != nil {
		return err
	}
	clearRootMarks(spans)
	g, err := newSpanGraph(spans, c.Spans, keyAttr)
	if err != nil {
		return err
	}
	if !c.Times.None && at.service < 0 && at.instance < 0 && g.hasUnplacedSiblings() {
		return errors.New("this table of spans has no column for the service or host, so nothing shows which times come from one clock: " +
			"add the column service_name, or pass --no-time to take order from parents alone")
	}
	if err := c.Spans.checkSettled(g, !c.Times.None); err != nil {
		return err
	}
	return g.emit(to)
}

// clearRootMarks removes the words that tables write for no parent, unless a span has one as its id.
func clearRootMarks(spans []*span) {
	isMark := func(id spanID) bool { return strings.EqualFold(id.span, "root") || id.span == "-1" }
	used := map[spanID]bool{}
	for _, s := range spans {
		if isMark(s.id) {
			used[s.id] = true
		}
	}
	for _, s := range spans {
		if isMark(s.parent) && !used[s.parent] {
			s.parent.span = ""
		}
	}
}

func (at spanColumns) span(r row) (*span, error) {
	trace, parent := r.cell(at.trace), r.cell(at.parent)
	if noValue.MatchString(parent) {
		parent = ""
	}
	s := &span{
		line: r.line, id: newSpanID(trace, r.cell(at.id)), parent: newSpanID(trace, parent),
		name: r.cell(at.name), kind: parseKind(r.cell(at.kind)),
	}
	host := instance{}
	host.set("host", r.cell(at.instance))
	s.setInstance(cmp.Or(r.cell(at.service), r.cell(at.instance)), host)
	failed, known := parseStatus(r.cell(at.status), s.kind)
	if !known {
		return nil, fmt.Errorf("line %d: the status %.40q is not OK, ERROR, UNSET, OTLP's number for one of those or an HTTP status: "+
			"write one of these, or rename the column to leave it out of span.error", r.line, r.cell(at.status))
	}
	s.unset = slices.Contains([]string{"0", "unset"}, statusWord(r.cell(at.status)))
	s.failed, s.statusColumn = failed || isError(r.cell(at.failure)), httpStatus(r.cell(at.status))
	return s, cmp.Or(checkNotRounded(r.line, trace), checkNotRounded(r.line, r.cell(at.id)), checkNotRounded(r.line, parent))
}
