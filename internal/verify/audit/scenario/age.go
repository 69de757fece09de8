package scenario

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/aged"
	"rove.example/rove/internal/verify/audit"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/kestrel"
)

const keepsHistory audit.Promise = "Verdicts from before the audit stay as they were"

func prepareAged(s *stage) { s.parcels = pick[int64](s, 2000, 500_000) }

// age gives the cluster its ended parcels, before the audit starts.
func (s *stage) age(ctx context.Context) error {
	if s.parcels == 0 {
		return nil
	}
	s.Say("Filling the cluster with %d parcels.", s.parcels)
	_, err := aged.Fill(ctx, s.running, s.parcels)
	return err
}

// agedUpkeep does to a cluster with a history what happens to every cluster in time.
func agedUpkeep(s *stage) {
	before := s.readHistory()
	first := s.anyNode()
	second := s.anyNode(first)
	s.Say("%s, and then %s, is frozen for a second.", first.Name, second.Name)
	s.must("pausing "+first.Name, fault.Pause(s.ctx, first, time.Second))
	s.sleep(pick(s, time.Second, 10*time.Second))
	s.must("pausing "+second.Name, fault.Pause(s.ctx, second, time.Second))
	s.awaitHealth()
	kill.start(s, first)
	kill.end(s, first)
	s.awaitHealth()
	s.patiently("adding a node", func(ctx context.Context) error {
		_, err := s.running.Add(ctx)
		return err
	})
	s.stop(second)
	s.must("changing the list of nodes", s.Use(urlsOf(s.nodes())))
	s.awaitHealth()
	after := s.readHistory()
	if s.ctx.Err() == nil {
		s.Assert(keepsHistory, before == after && before.verdicts > 0, "they were %+v, and are %+v", before, after)
	}
}

// history sums up the aged parcels' verdicts, in any order.
type history struct{ verdicts, digest uint64 }

func (s *stage) readHistory() (h history) {
	s.patiently("listing the old verdicts", func(ctx context.Context) error {
		_, err := s.clientOf(s.nodes()...).EachVerdict(ctx, apiclient.Query{}, func(v *verdict.Verdict) {
			if v.Entity == kestrel.Entity {
				h.verdicts++
				h.digest += xxhash.Sum64String(v.Key + " " + v.Rule + " " + v.Trigger.Source + " " + v.Outcome.String())
			}
		})
		return err
	})
	return h
}
