package cli

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect"
)

// Connected tells a command that reads a file what connectors tell a cluster.
type Connected struct {
	Connect    []string `placeholder:"FILE" sep:"none" help:"A mapping of rove connect that gives some of the events. It may be repeated."`
	OwnSources bool     `help:"Take any other sources that look like a connector's for your programs' own."`

	// These are an archive's.
	known   []rulebook.Connector
	inForce *rules.Set
}

// readRules returns the rules for a file of events, as they hold beside the connectors.
func (c *Connected) readRules(out *Output, path, eventsPath string) (*rules.Set, error) {
	set, err := readRulesFor(out, path, eventsPath, c.inForce)
	if err != nil {
		return nil, err
	}
	for _, e := range set.Entities() {
		if e.Inherits() {
			out.Notef("%s gives the entity %q no fields, so it keeps those of the set %q", path, e.Name, e.Owner)
		}
	}
	all := slices.Clone(c.known)
	for _, mapping := range c.Connect {
		_, sources, err := compileFile(out, mapping, connect.Parse)
		if err != nil {
			return nil, err
		}
		for _, source := range sources {
			all = append(all, source.Connector())
		}
	}
	if c.OwnSources {
		all = append(all, rules.NoOtherConnector)
	}
	return set.WithConnectors(all), nil
}
