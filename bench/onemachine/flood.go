package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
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
)

// addFlood measures the capacity of a cluster like the scenario's, and makes a load beyond that its fault.
func addFlood(ctx context.Context, s *measure.Scenario) error {
	cores := measure.Cores()
	if len(cores) <= floodedCores {
		return fmt.Errorf("%w: a flood needs more than %d cores", fault.ErrUnsupported, floodedCores)
	}
	var list []string
	for _, core := range cores[:floodedCores] {
		list = append(list, fmt.Sprint(core))
	}
	s.Cluster.Prepare = func(n *local.Node) error {
		n.Wrap = []string{"taskset", "-c", strings.Join(list, ",")}
		return nil
	}
	trial := measure.Scenario{Name: s.Name, Cluster: s.Cluster, Load: s.Load}
	trial.Load.FullSpeed, trial.Load.Split, trial.Load.Warmup, trial.Load.Duration = true, 0, time.Second, min(5*time.Second, s.Load.Duration/3)
	trial.Load.Workload.Live, trial.Load.Workload.Rate, trial.Load.Workload.Processes = floodLive, peak, 1000
	full, err := measure.Run(ctx, trial)
	if err != nil {
		return err
	}
	f := flood{binary: s.Cluster.Binary, via: s.Load.Via, oneRule: s.Load.Rules != "", capacity: full.Report.Rate}
	s.Fault = &measure.Fault{SendsEvents: true, Strike: f.strike}
	return nil
}

// flood is the measured binary's own `rove load`. As another process, its backlog can't slow the bystander's generator.
type flood struct {
	binary   string
	via      load.Via
	oneRule  bool
	capacity float64
}

// strike floods for two thirds of what is left of the window. A flood that is still draining at its end is killed.
func (f flood) strike(ctx context.Context, s *measure.Stage) error {
	length := s.Length * 2 / 3
	command := exec.CommandContext(ctx, f.binary, "load", "--url="+strings.Join(s.WellURLs(), ","), "--via="+string(f.via),
		fmt.Sprintf("--rate=%.0f", floodFactor*f.capacity), fmt.Sprint("--live=", floodLive), fmt.Sprint("--one-rule=", f.oneRule),
		"--warmup=0s", "--duration="+length.String(), "--settle=1m")
	var output, complaints bytes.Buffer
	command.Stdout, command.Stderr = &output, &complaints
	began, before := time.Now(), acknowledged(ctx, s)
	if err := command.Start(); err != nil {
		return err
	}
	fault.Wait(ctx, length)
	s.Note("capacity", f.capacity)
	s.Note("share_of_capacity", (acknowledged(ctx, s)-before)/time.Since(began).Seconds()/f.capacity)
	err := command.Wait()
	var report load.Report
	switch {
	case json.Unmarshal(output.Bytes(), &report) == nil:
		s.Note("flood_ended_s", time.Since(began).Seconds())
		s.Note("flood_inconclusive", float64(report.Verdicts.Inconclusive))
		s.Note("flood_unacknowledged", float64(report.Unacknowledged))
		s.Note("flood_missing", float64(report.Verdicts.Missing))
		s.Note("flood_wrong_or_doubled", float64(report.Verdicts.Wrong+report.Verdicts.Doubled))
	case ctx.Err() != nil:
		s.Note("flood_unfinished", 1)
	default:
		return fmt.Errorf("the flood: %w: %s", err, complaints.Bytes())
	}
	return nil
}

// acknowledged counts the events that the nodes have answered.
func acknowledged(ctx context.Context, s *measure.Stage) float64 {
	return s.Metrics(context.WithoutCancel(ctx))["rove_events_acked_total"]
}
