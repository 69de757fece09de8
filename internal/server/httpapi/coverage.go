package httpapi

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// The shards count their live monitors by entity and edition of the rules. So which keys have a rule follows from
// the editions alone, and no monitor is read.

const (
	coverageMaxAge = 2 * time.Second
	// coverageTimeout is for the shards' counts, and for outlining editions that are new here. The next call goes on with those.
	coverageTimeout = time.Second
)

// outline is the identities of an entity's rules in force, and of each set and its part, as eight bytes each.
type outline = unique.Handle[string]

func identityOf(r *rules.Rule) uint64 { return xxhash.Sum64String(r.Identity()) }

func identityOfPart(set, part string) uint64 { return xxhash.Sum64String(set + "\n" + part) }

func outlinesOf(set *rules.Set) map[string]outline {
	outlines := map[string]outline{}
	for _, e := range set.Entities() {
		var b []byte
		for _, rule := range e.Rules {
			if !e.Withdrawn(rule) {
				b = binary.LittleEndian.AppendUint64(b, identityOf(rule))
			}
		}
		for _, name := range e.Sets {
			if part := e.PartOf(name); part != "" {
				b = binary.LittleEndian.AppendUint64(b, identityOfPart(name, ""))
				b = binary.LittleEndian.AppendUint64(b, identityOfPart(name, part))
			}
		}
		outlines[e.Name] = unique.Make(string(b))
	}
	return outlines
}

func has(o outline, identity uint64) bool {
	for s := o.Value(); s != ""; s = s[8:] {
		if binary.LittleEndian.Uint64([]byte(s[:8])) == identity {
			return true
		}
	}
	return false
}

// coverage has the live keys by entity and outline. It leaves some out unless it is whole.
type coverage struct {
	keys  map[string]map[outline]uint64
	whole bool
}

// where counts an entity's live keys whose outline has an identity, or else lacks it.
func (c *coverage) where(entity string, identity uint64, present bool) (keys uint64) {
	for o, n := range c.keys[entity] {
		if has(o, identity) == present {
			keys += n
		}
	}
	return keys
}

type coverageCache struct {
	mu      sync.Mutex
	at      time.Time
	version int
	last    coverage
	// editions are outlined as of withdrawals.
	editions    map[uint64]map[string]outline
	withdrawals []cluster.Withdrawal
}

// coverage needs a View.
func (s *Server) coverage() coverage {
	c, view := &s.covered, s.backend.Standing().View
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(view.Rules) < 2 {
		return coverage{whole: true}
	}
	if c.version == len(view.Rules) && time.Since(c.at) < coverageMaxAge {
		return c.last
	}
	if !slices.Equal(c.withdrawals, view.Withdrawals) {
		c.editions, c.withdrawals = nil, view.Withdrawals
	}
	ctx, cancel := context.WithTimeout(s.ctx, coverageTimeout)
	defer cancel()
	c.last = coverage{}
	if census, err := s.backend.Census(ctx); err == nil {
		c.count(ctx, s, census)
	}
	c.at, c.version = time.Now(), len(view.Rules)
	return c.last
}

func (c *coverageCache) count(ctx context.Context, s *Server, census request.Survey) {
	known := c.editions
	c.editions, c.last = map[uint64]map[string]outline{}, coverage{map[string]map[outline]uint64{}, census.Missing == 0}
	for used, n := range census.Monitors {
		if outlines := known[used.Version]; outlines != nil {
			c.editions[used.Version] = outlines
		} else if c.editions[used.Version] == nil && ctx.Err() == nil {
			if set, err := s.rulesOfVersion(ctx, used.Version); err == nil {
				c.editions[used.Version] = outlinesOf(set)
			}
		}
		outlines, ok := c.editions[used.Version]
		if c.last.whole = c.last.whole && ok; outlines[used.Entity] == (outline{}) {
			continue
		}
		if c.last.keys[used.Entity] == nil {
			c.last.keys[used.Entity] = map[outline]uint64{}
		}
		c.last.keys[used.Entity][outlines[used.Entity]] += n
	}
}

// olderKeys counts the live keys on which the set is not as in the put's file. It is nil if some can't be counted.
func (p *put) olderKeys() *uint64 {
	c, keys := p.server.coverage(), uint64(0)
	if !c.whole {
		return nil
	}
	for name := range c.keys {
		part := ""
		if e := p.file.Entity(name); e != nil && len(e.Sets) > 0 {
			part = e.PartOf(e.Sets[0])
		}
		keys += c.where(name, identityOfPart(p.name, part), part == "")
	}
	return &keys
}
