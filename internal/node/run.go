package node

import (
	"context"
	"errors"
)

// Run runs a node until ctx ends, then hands its work over and stops.
func Run(_ context.Context, cfg Config) error {
	cfg.fillDefaults()
	if err := cfg.validate(); err != nil {
		return err
	}
	if _, err := cfg.listenAddress("--listen", cfg.Listen); err != nil {
		return err
	}
	return errors.New("the node is not built yet")
}
