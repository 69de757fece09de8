package agent

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"time"

	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

// LastRingsTime is how long a node or an agent that is told to stop waits for the rings of dead writers.
const LastRingsTime = 20 * time.Second

// Place is where rings lie.
type Place struct {
	// Prefix begins the path of each. It may end with a slash.
	Prefix string
	// IsMeant, if set, says whether a ring's address is this agent's.
	IsMeant func(ctx context.Context, address string) bool
	// Provide, if set, makes the directory or says why it is not to be drained. It is called again and again.
	Provide func(directory string) error
	// Leave, if set, is called once the agent has stopped.
	Leave func(directory string)
}

// Route returns where a ring's events are to go, or why its writer may not send any. It is asked again from time to time.
type Route func(*ring.Identity) ([]drain.Node, error)

// WithToken is the route of a drainer that has only its own token, which is empty for a cluster with none.
func WithToken(token string, nodes []drain.Node) Route {
	return func(id *ring.Identity) ([]drain.Node, error) {
		if token != "" && !id.Proves(token) {
			return nil, errors.New("its writer has another token than this drainer, or none")
		}
		return nodes, nil
	}
}

func (p *Place) means(ctx context.Context, address string) bool {
	return p.IsMeant == nil || p.IsMeant(ctx, address)
}

func (p *Place) directory() string { return filepath.Dir(p.Prefix + "x") }

// stemOf reports whether a name in the place's directory has a suffix, and is the place's.
func (p *Place) stemOf(name, suffix string) (stem string, ok bool) {
	_, start := filepath.Split(p.Prefix)
	stem, ok = strings.CutSuffix(name, suffix)
	return filepath.Join(p.directory(), stem), ok && strings.HasPrefix(name, start)
}
