package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"rove.example/rove/internal/tools/pod"
)

// PodFlags are those of a node that runs on Kubernetes.
type PodFlags struct {
	ZoneOf      string `xor:"zone" placeholder:"MACHINE" help:"Take the zone from a label of this Kubernetes node."`
	ZoneLabel   string `default:"topology.kubernetes.io/zone" help:"That label."`
	StatefulSet bool   `help:"The --id is a StatefulSet's pod. SIGTERM then stops it as for a restart, unless it is being scaled away."`
}

func (c *NodeCmd) zone(ctx context.Context, log *slog.Logger) (zone string, err error) {
	if c.ZoneOf == "" {
		return c.Zone, nil
	}
	api, err := pod.Open()
	if err == nil {
		zone, err = api.Zone(ctx, c.ZoneOf, c.ZoneLabel, c.Data, log)
	}
	if err != nil {
		return "", fmt.Errorf("--zone-of: %w", err)
	}
	return zone, nil
}

// lifetime returns the context for the node. In a StatefulSet it outlasts signalled until the set has said whether the
// pod returns, and a restart is then asked for first. With no answer the node hands over, which is safe in both cases.
func (c *NodeCmd) lifetime(signalled context.Context, restart chan<- os.Signal, log *slog.Logger) (context.Context, error) {
	if !c.StatefulSet {
		return signalled, nil
	}
	api, err := pod.Open()
	if err != nil {
		return nil, fmt.Errorf("--stateful-set: %w", err)
	}
	member, err := api.Member(c.ID)
	if err != nil {
		return nil, fmt.Errorf("--id: %w", err)
	}
	ctx, end := context.WithCancel(context.WithoutCancel(signalled))
	context.AfterFunc(signalled, func() {
		defer end()
		if returns, err := member.Returns(ctx); err != nil {
			log.Warn("this pod may not return, so it hands its shards over", "cause", err)
		} else if returns {
			select {
			case restart <- restartSignal:
			default: // one is waiting
			}
		}
	})
	return ctx, nil
}
