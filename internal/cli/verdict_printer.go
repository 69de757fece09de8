package cli

import (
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
		p.appendRow(v)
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

func (p *VerdictPrinter) appendRow(v *verdict.Verdict) {
	p.out.EndProgress()
	if !p.headed {
		p.headed = true
		p.dated = v.UnixMilli != 0
		p.appendID("ID")
		p.appendTime("TIME")
		p.line = fmt.Appendf(p.line, verdictColumns, "OUTCOME", "RULE", "MONITOR", "TRIGGER", "WHY")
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
	p.line = fmt.Appendf(p.line, verdictColumns, v.Outcome, Text(v.Rule), Text(v.Entity+"/"+v.Key), Text(trigger), Text(why))
}

func describeResolution(p verdict.PackedResolution) string {
	r := p.Unpack()
	text := r.As + " at " + time.UnixMilli(r.UnixMilli).Format(time.DateTime)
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
