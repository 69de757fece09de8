package cli

import (
	"context"
	"time"

	"rove.example/rove/internal/verify/audit"
	"rove.example/rove/internal/verify/audit/scenario"
)

// DemoCmd is `rove demo`.
type DemoCmd struct {
	Duration time.Duration `default:"12s" help:"How long it goes on once the load has built up."`
	Rate     float64       `default:"2000" help:"Events a second."`
	Seed     uint64        `default:"1" help:"Seeds the workload."`
}

// Run plays the demo, and ends with the audit's table.
func (c *DemoCmd) Run(ctx context.Context, out *Output) error {
	good, err := play(ctx, out, scenario.Demo, scenario.Options{Seed: c.Seed, Rate: c.Rate, Duration: c.Duration}, (*audit.Report).Held)
	if err != nil {
		return err
	}
	return unless(good)
}
