package cluster

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/dropfilter"
)

// BoundRetentions cuts a draft's retentions to MaxTimeout. A view that an earlier release stored may have longer ones.
func (s *Settings) BoundRetentions() {
	s.Retentions = slices.Clone(s.Retentions)
	for i := range s.Retentions {
		r := &s.Retentions[i]
		r.Retain, r.RetainIdle = min(r.Retain, MaxTimeout), min(r.RetainIdle, MaxTimeout)
	}
}

// StoredDrops is a filter that an earlier release kept in the view. It stays there until the shards have it.
type StoredDrops struct {
	ID     uint64           `proto:"1"`
	Filter dropfilter.Whole `proto:"2"`
	Latest time.Duration    `proto:"3"`
	Entity string           `proto:"4"`
	Wait   time.Duration    `proto:"5"`
}

// Report returns the filter as the shards take it.
func (d StoredDrops) Report() dropfilter.Report {
	r := dropfilter.WholeReport(d.Entity, d.Filter)
	r.Latest, r.Wait = d.Latest, d.Wait
	return r
}

// Suspects reports whether one of the view's StoredDrops claims a key.
func (v *View) Suspects(entity, key string) bool {
	return slices.ContainsFunc(v.Drops, func(d StoredDrops) bool { return (d.Entity == entity || d.Entity == "") && d.Filter.Has(entity, key) })
}
