package cli

import (
	"context"
	"errors"
	"time"

	"rove.example/rove/internal/verify/load"
)

// drill runs the sleeping or the endless workload, and prints a line for each stretch.
func (c *LoadCmd) drill(ctx context.Context, out *Output) error {
	if c.Duration <= 0 || c.ReportEvery <= 0 || c.Rate < 0 || c.DueTogether < 0 || c.Lead < 2*time.Second || c.Lead > load.LongestLead {
		return errors.New("--duration and --report-every must be above zero, --rate and --due-together not below it, and --lead from 2s to 1m")
	}
	d, err := load.NewDrill(ctx, c.options())
	if err != nil {
		return adviseOnRules(err)
	}
	defer d.Close()
	var faults int64
	show := func(lap load.Lap, failed error) {
		if faults, err = faults+lap.Faults(), failed; err == nil {
			err = printLap(out, lap)
		}
	}
	workload, rate := d.Sessions, c.Rate/float64(c.Part.Count())
	if c.Workload == "sleeping" {
		if workload = d.Wakes; !c.Filled {
			d.Fill()
			show(d.Finish("fill"))
		}
	}
	for left := c.Duration; left > 0 && err == nil; left -= c.ReportEvery {
		if more := load.For(min(left, c.ReportEvery)); c.FullSpeed {
			d.Rush(workload, more)
		} else {
			d.Pace(workload, rate, more)
		}
		if left > c.ReportEvery {
			show(d.Lap(c.Workload))
		} else {
			show(d.Finish(c.Workload))
		}
	}
	if c.DueTogether > 0 && err == nil {
		more := d.DueTogether(c.DueTogether/c.Part.Count(), c.Lead)
		show(d.Lap("set deadlines"))
		d.Pace(workload, rate, more)
		show(d.Finish("due together"))
	}
	if err == nil && faults > 0 {
		return ExitError{Code: ExitFound}
	}
	return err
}

func printLap(out *Output, l load.Lap) error {
	if !out.Terminal {
		return out.JSON(l)
	}
	out.Printf("%s: %.0f events a second for %.0f s; to verdict p50 %.1f ms, p99 %.1f ms; deadlines up to %.1f s late; %d of %d verdicts bad\n",
		l.Name, float64(l.Events)/l.Seconds, l.Seconds, l.ToVerdict.P50, l.ToVerdict.P99, l.Late.Max/1000, l.Faults(), l.Verdicts.Expected)
	for _, example := range l.Verdicts.Examples {
		out.Printf("  %s\n", Text(example))
	}
	return nil
}
