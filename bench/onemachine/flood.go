package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"rove.example/rove/bench/internal/measure"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/load"
)

const (
	floodFactor = 3
	floodLive   = 20_000
	// floodedCores is what the nodes share, so that the rest of the machine can send more than they take.
	floodedCores = 2
	// A bystander is a small program with few parcels.
	bystanderRate, bystanderLive, bystanderProcesses = 500, 500, 50
	// calmP99 is the most that a second's p99 may be for it to count as calm, in milliseconds.
	calmP99 = 30
)

// flood is the measured binary's own `rove load`. The bystanders have a core apart, so that its backlog can't slow them.
type flood struct {
	binary                      string
	via                         load.Via
	oneRule                     bool
	capacity                    float64
	floodCores, bystandersCores []uint64
}

// addFlood measures the capacity of a cluster like the scenario's, and makes a load beyond that its fault.
// It leaves this process on the bystanders' core.
func addFlood(ctx context.Context, s *measure.Scenario) error {
	cores := measure.Cores()
	if len(cores) < floodedCores+2 {
		return fmt.Errorf("%w: a flood needs %d cores", fault.ErrUnsupported, floodedCores+2)
	}
	s.Cluster.Prepare = func(n *local.Node) error {
		n.Wrap = []string{"taskset", "-c", measure.CoreList(cores[:floodedCores])}
		return nil
	}
	last := len(cores) - 1
	f := &flood{binary: s.Cluster.Binary, via: s.Load.Via, oneRule: s.Load.Rules != "", floodCores: cores[floodedCores:last], bystandersCores: cores[last:]}
	trial := measure.Scenario{Name: s.Name, Cluster: s.Cluster, Load: s.Load}
	trial.Load.FullSpeed, trial.Load.Split, trial.Load.Warmup, trial.Load.Duration = true, 0, time.Second, min(14*time.Second, s.Load.Duration/3)
	trial.Load.Workload.Live, trial.Load.Workload.Rate, trial.Load.Workload.Processes = floodLive, peak, 1000
	if err := measure.MoveTo(cores[floodedCores:]); err != nil {
		return err
	}
	trial.Fault = &measure.Fault{SendsEvents: true, Strike: f.measureCapacity}
	if _, err := measure.Run(ctx, trial); err != nil {
		return err
	}
	s.Load.Via, s.Fault = load.Client, &measure.Fault{SendsEvents: true, Strike: f.strike}
	return measure.MoveTo(f.bystandersCores)
}

// measureCapacity runs beside a load at full speed. It has the flood's three bystanders, since their streams of verdicts cost the nodes too.
func (f *flood) measureCapacity(ctx context.Context, s *measure.Stage) error {
	var bystanders []<-chan *load.Report
	for i, via := range []string{"client", "http", "client"} {
		bystanders = append(bystanders, f.runBystander(ctx, s, i+1, "--via="+via, "--duration=1h"))
	}
	fault.Wait(ctx, s.Length/4)
	f.capacity = throughput(ctx, s, s.Length*2/3)
	for _, ended := range bystanders {
		<-ended
	}
	return nil
}

// strike floods for so long that a cluster at its capacity has taken all of it with a quarter of the window to spare.
// One more bystander posts during the flood, and a third starts in the middle of it. What still runs at the window's end is killed.
func (f *flood) strike(ctx context.Context, s *measure.Stage) error {
	length, began := s.Length/(floodFactor+1), time.Now()
	flooding := f.run(ctx, s, f.floodCores, "--via="+string(f.via), fmt.Sprintf("--rate=%.0f", floodFactor*f.capacity),
		fmt.Sprint("--live=", floodLive), "--duration="+length.String(), "--subscribe-at="+s.Well[1].URL)
	posting := f.runBystander(ctx, s, 2, "--via=http", "--duration="+length.String())
	first := throughput(ctx, s, length/2)
	lateAt, lateFor := time.Now().Add(length/6), max(time.Second, s.Length*39/40-length*2/3)
	late := f.runBystander(ctx, s, 3, "--start-at="+lateAt.Format(time.RFC3339Nano), "--duration="+lateFor.String())
	second := throughput(ctx, s, length/2)
	s.Note("capacity", f.capacity)
	s.Note("share_of_capacity", (first+second)/2/f.capacity)
	s.Note("second_half_share", second/f.capacity)
	drained := time.Now()
	for ctx.Err() == nil && throughput(ctx, s, time.Second/2) > f.capacity/10 {
		drained = time.Now()
	}
	noteLoad(s, "http", <-posting)
	lateReport := <-late
	noteLoad(s, "late", lateReport)
	noteLoad(s, "flood", <-flooding)
	if lateReport != nil {
		s.Note("drained_s", drained.Sub(began).Seconds())
		after := lateReport.Series[min(max(0, int(drained.Sub(lateAt).Seconds())), len(lateReport.Series)):]
		if calm := slices.IndexFunc(after, func(s load.Second) bool { return s.P99 <= calmP99 }); calm >= 0 {
			s.Note("calm_after_s", float64(calm))
		}
	}
	return nil
}

// runBystander starts one, which has a seed and a node for its verdicts by its number.
func (f *flood) runBystander(ctx context.Context, s *measure.Stage, number int, args ...string) <-chan *load.Report {
	return f.run(ctx, s, f.bystandersCores, append(args, "--busy-keys=0", fmt.Sprint("--seed=", number), "--subscribe-at="+s.Well[number%len(s.Well)].URL,
		fmt.Sprint("--rate=", bystanderRate), fmt.Sprint("--live=", bystanderLive), fmt.Sprint("--processes=", bystanderProcesses))...)
}

// run starts a load. Its report comes when it has ended, or nil if it gave none.
func (f *flood) run(ctx context.Context, s *measure.Stage, cores []uint64, args ...string) <-chan *load.Report {
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", measure.CoreList(cores), f.binary, "load",
		"--url=" + strings.Join(s.WellURLs(), ","), fmt.Sprint("--one-rule=", f.oneRule), "--warmup=0s", "--settle=1m"}, args...)...)
	var complaints bytes.Buffer
	command.Stderr = &complaints
	ended := make(chan *load.Report, 1)
	go func() {
		output, err := command.Output() // bad verdicts fail it too, and are in its report
		var report *load.Report
		if json.Unmarshal(output, &report) != nil && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "rove load %s: %v: %s\n", strings.Join(args, " "), err, complaints.Bytes())
		}
		ended <- report
	}()
	return ended
}

func noteLoad(s *measure.Stage, name string, r *load.Report) {
	if r == nil {
		s.Note(name+"_unfinished", 1)
		return
	}
	if r.ToVerdict != nil {
		s.Note(name+"_p99_ms", r.ToVerdict.P99)
	}
	s.Note(name+"_verdicts", float64(r.Verdicts.Expected))
	s.Note(name+"_inconclusive", float64(r.Verdicts.Inconclusive))
	s.Note(name+"_unacknowledged", float64(r.Unacknowledged))
	s.Note(name+"_missing", float64(r.Verdicts.Missing))
	s.Note(name+"_wrong_or_doubled", float64(r.Verdicts.Wrong+r.Verdicts.Doubled))
}

// throughput waits, and returns how many events a second the nodes have acknowledged meanwhile.
func throughput(ctx context.Context, s *measure.Stage, wait time.Duration) float64 {
	acknowledged := func() float64 { return s.Metrics(context.WithoutCancel(ctx))["rove_events_acked_total"] }
	before, began := acknowledged(), time.Now()
	fault.Wait(ctx, wait)
	return (acknowledged() - before) / time.Since(began).Seconds()
}
