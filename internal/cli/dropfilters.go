package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"rove.example/rove/internal/model/schema"
)

// EndFilterCmd is `rove end-filter`.
type EndFilterCmd struct {
	ID  string `arg:"" help:"The filter, as rove status lists it."`
	Yes bool   `help:"Do it."`
	Connection
}

// Run ends a drop filter.
func (c *EndFilterCmd) Run(ctx context.Context, out *Output) error {
	if !c.Yes {
		return errors.New("nothing was changed: add --yes to have the filter's keys judged as if none of their events was dropped, unless they are marked already")
	}
	client, err := c.Reach(ctx)
	if err == nil {
		err = client.EndDropFilter(ctx, c.ID)
	}
	if err == nil {
		out.Notef("The filter marks no more keys.")
	}
	return err
}

func printDropFilters(out *Output, filters []schema.DropFilter) error {
	if len(filters) == 0 {
		return nil
	}
	out.Printf("\nClients have dropped events that they could not name. These filters mark the keys, and `rove end-filter ID` ends one.\n")
	table := out.Table("FILTER", "ENTITY", "KEYS", "OTHER KEYS MARKED", "ENDS IN")
	for _, f := range filters {
		left := (time.Duration(f.EndsInMS) * time.Millisecond).Round(time.Second)
		table.Row(f.ID, cmp.Or(f.Entity, "(any)"), f.Keys, describeShare(f.OthersMarked), left)
	}
	return table.Flush()
}

func describeShare(share float64) string {
	switch {
	case share >= 0.01:
		return fmt.Sprintf("%.0f%%", 100*share)
	case share >= 1e-6:
		return fmt.Sprintf("1 in %.0f", 1/share)
	}
	return "under 1 in a million"
}
