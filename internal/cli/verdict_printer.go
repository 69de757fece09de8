package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"time"

	"rove.example/rove/internal/model/verdict"
)

// verdictColumns has fixed widths, so that rows can be printed as they come.
const verdictColumns = "%-12s  %-20s  %-24s  %-18s  %s\n"

// VerdictPrinter writes verdicts one at a time: table rows on a terminal, else JSON lines.
type VerdictPrinter struct {
	out    *Output
	w      io.Writer
	line   []byte
	headed bool
	withID bool
	dated  bool // the first verdict had a time, as those of a cluster do
}

// Verdicts returns a printer that writes to w, which is Stdout or a buffer in front of it.
func (o *Output) Verdicts(w io.Writer) *VerdictPrinter { return &VerdictPrinter{out: o, w: w} }

// Print writes one verdict.
func (p *VerdictPrinter) Print(v *verdict.Verdict) error {
	p.line = p.line[:0]
	if p.out.Terminal {
		p.appendRow(v, v.Outcome.String())
	} else {
		p.line = append(verdict.AppendJSON(p.line, v), '\n')
	}
	_, err := p.w.Write(p.line)
	return err
}

// PrintLine is Print for a verdict whose JSON is at hand.
func (p *VerdictPrinter) PrintLine(v *verdict.Verdict, line []byte) error {
	if p.out.Terminal {
		return p.Print(v)
	}
	p.line = append(append(p.line[:0], line...), '\n')
	_, err := p.w.Write(p.line)
	return err
}

// printChange writes a verdict with the outcome that it had under other rules, into a buffer. Either may be nil.
func (p *VerdictPrinter) printChange(now, was *verdict.Verdict) {
	outcome, before := "none", "none"
	if was != nil {
		before = was.Outcome.String()
	}
	if now != nil {
		outcome = now.Outcome.String()
	} else {
		now = &verdict.Verdict{Entity: was.Entity, Key: was.Key, Instance: was.Instance, Reason: was.Reason, UnixMilli: was.UnixMilli, Message: "the new rules give no such verdict"}
	}
	if p.line = p.line[:0]; p.out.Terminal {
		p.appendRow(now, outcome)
		p.line = fmt.Appendf(p.line[:len(p.line)-1], " (was %s)\n", before)
	} else {
		p.line = verdict.AppendJSON(p.line, now)
		if outcome == "none" { // no text in a line has these quotes unescaped
			p.line = bytes.Replace(p.line, []byte(`,"outcome":"satisfied"`), []byte(`,"outcome":"none"`), 1)
		}
		p.line = append(append(append(p.line[:len(p.line)-1], `,"was":"`...), before...), "\"}\n"...)
	}
	_, _ = p.w.Write(p.line)
}

// head writes the heading for the rows of other printers, once.
func (p *VerdictPrinter) head() {
	if p.out.EndProgress(); !p.headed {
		p.dated = true
		p.appendHeading()
		_, _ = p.w.Write(p.line) // the rows then fail too
	}
}

func (p *VerdictPrinter) appendHeading() {
	p.headed = true
	p.appendID("ID")
	p.appendTime("TIME")
	p.line = fmt.Appendf(p.line, verdictColumns, "OUTCOME", "RULE", "MONITOR", "TRIGGER", "WHY")
}

func (p *VerdictPrinter) appendRow(v *verdict.Verdict, outcome string) {
	p.out.EndProgress()
	if !p.headed {
		p.dated = v.UnixMilli != 0
		p.appendHeading()
	}
	if p.appendID(v.ID()); v.UnixMilli == 0 {
		p.appendTime("-")
	} else {
		p.appendTime(time.UnixMilli(v.UnixMilli).Format(time.DateTime))
	}
	trigger, why := "-", v.Message
	if v.Trigger.Seq != 0 {
		trigger = fmt.Sprintf("%s:%d", v.Trigger.Source, v.Trigger.Seq)
	}
	if v.Outcome == verdict.Inconclusive {
		why = v.ReasonCode() + ": " + why
	}
	if v.Shadow {
		why = "(shadow) " + why
	}
	if v.Resolution != "" {
		why = "[" + describeResolution(v.Resolution) + "] " + why
	}
	if record := v.Finding.Unpack().Record; record != "" {
		why += " " + record
	}
	if v.Labels != "" {
		why += " " + string(v.Labels)
	}
	p.line = fmt.Appendf(p.line, verdictColumns, outcome, Text(v.Rule), Text(v.Entity+"/"+v.Key), Text(trigger), Text(why))
}

func describeResolution(p verdict.PackedResolution) string {
	r := p.Unpack()
	text := cmp.Or(r.As, "reopened") + " at " + time.UnixMilli(r.UnixMilli).Format(time.DateTime)
	if r.Note != "" {
		text += ": " + r.Note
	}
	return text
}

func (p *VerdictPrinter) appendID(text string) {
	if p.withID {
		p.line = fmt.Appendf(p.line, "%-32s  ", text)
	}
}

func (p *VerdictPrinter) appendTime(text string) {
	if p.dated {
		p.line = fmt.Appendf(p.line, "%-*s  ", len(time.DateTime), text)
	}
}
