package forward

import (
	"context"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// Every resolved verdict whose alert may be firing is sent as ended. Labels depend on the verdict alone, so an alert that the file has had
// no room for is built again from the cluster's listing. See journal/bugs/resolved-alerts-went-on-firing.md.

// spanStep is how much longer than it should a forgotten alert may fire.
const spanStep = time.Minute

// span stands for the forgotten alerts that end at about one time. Their verdicts were given from Since to before Until, in Unix milliseconds.
type span struct {
	Since    int64            `json:"since"`
	Until    int64            `json:"until"`
	Outcomes verdict.Outcomes `json:"outcomes"`
	EndsAt   time.Time        `json:"ends_at"`
}

// spans are in the order of their ends.
type spans []span

func (s *spans) add(r *raised) {
	if r.id == "" || r.given.IsZero() {
		return
	}
	own := span{r.given.UnixMilli(), r.given.Add(time.Second).UnixMilli(), 1 << r.outcome, r.endsAt.Truncate(spanStep).Add(spanStep)}
	i, found := slices.BinarySearchFunc(*s, own.EndsAt, func(old span, at time.Time) int { return old.EndsAt.Compare(at) })
	if !found {
		*s = slices.Insert(*s, i, own)
	}
	old := &(*s)[i]
	old.Since, old.Until, old.Outcomes = min(old.Since, own.Since), max(old.Until, own.Until), old.Outcomes|own.Outcomes
}

// endOf returns the latest time until which a verdict's alert may fire.
func (s spans) endOf(v *verdict.Verdict) (_ time.Time, found bool) {
	for _, one := range slices.Backward(s) {
		if one.Since <= v.UnixMilli && v.UnixMilli < one.Until && one.Outcomes.Has(v.Outcome) {
			return one.EndsAt, true
		}
	}
	return time.Time{}, false
}

// search gives each page of the verdicts that a filter picks, and whose alerts may have been forgotten.
func (f *firingAlerts) search(ctx context.Context, cluster *apiclient.Client, filter request.Filter, take func([]verdict.Verdict, spans) error) error {
	forgotten := f.forgottenSpans()
	if len(forgotten) == 0 {
		return nil
	}
	kept := map[string]bool{}
	for _, r := range f.list() {
		kept[r.id] = true
	}
	filter.Since = forgotten[0].Since
	for _, s := range forgotten {
		filter.Since, filter.Until, filter.Outcomes = min(filter.Since, s.Since), max(filter.Until, s.Until), filter.Outcomes|s.Outcomes
	}
	filter.Outcomes &^= 1 << verdict.Satisfied // which is neither open nor resolved
	for next, more := "", filter.Outcomes != 0; more; {
		page, err := cluster.Search(ctx, filter, next, request.MaxNewest)
		if err != nil {
			return err
		}
		err = take(slices.DeleteFunc(page.Verdicts, func(v verdict.Verdict) bool {
			_, found := forgotten.endOf(&v)
			return !found || kept[v.ID()]
		}), forgotten)
		if err != nil {
			return err
		}
		next, more = page.Next, page.More
	}
	return nil
}

// RemindOfForgotten then rests, since a flood may have left millions.
func (a *alertmanager) RemindOfForgotten(ctx context.Context, cluster *apiclient.Client) error {
	defer func(began time.Time) { sleep(ctx, searchRests*time.Since(began)) }(time.Now())
	return a.firing.search(ctx, cluster, request.Filter{Open: true}, func(open []verdict.Verdict, forgotten spans) error {
		a.reminding.Lock()
		defer a.reminding.Unlock()
		now := time.Now()
		var alerts []alert
		for i := range open {
			if end, _ := forgotten.endOf(&open[i]); end.After(now) {
				alerts = append(alerts, a.alertOf(&open[i], now, end))
				delete(a.ended, open[i].BinaryID()) // this may overtake its end
			}
		}
		return a.sendOnce(ctx, alerts)
	})
}

// endForgotten sends each end once, unless a reminder has followed it.
func (a *alertmanager) endForgotten(ctx context.Context, cluster *apiclient.Client) error {
	a.reminding.Lock()
	a.searches++
	a.reminding.Unlock()
	err := a.firing.search(ctx, cluster, request.Filter{Resolved: true}, func(resolved []verdict.Verdict, _ spans) error {
		a.reminding.Lock()
		defer a.reminding.Unlock()
		var alerts []alert
		for i := range resolved {
			if v := &resolved[i]; a.ended[v.BinaryID()].resolvedAt != v.Resolution.Unpack().UnixMilli {
				alerts = append(alerts, a.endOf(v))
			}
		}
		if err := a.sendOnce(ctx, alerts); err != nil {
			return err
		}
		for i := range resolved {
			a.ended[resolved[i].BinaryID()] = ending{resolved[i].Resolution.Unpack().UnixMilli, a.searches}
		}
		return nil
	})
	if err == nil {
		a.reminding.Lock()
		defer a.reminding.Unlock()
		maps.DeleteFunc(a.ended, func(_ [16]byte, e ending) bool { return e.search != a.searches })
	}
	return err
}

// ending is a resolution that has been sent, and the last search that found it.
type ending struct{ resolvedAt, search int64 }

// endOf returns the alert that ends a resolved verdict's.
func (a *alertmanager) endOf(v *verdict.Verdict) alert {
	now := time.Now()
	end := a.alertOf(v, now, now)
	end.Annotations[resolvedAnnotation] = resolvedAs(v.Resolution.Unpack())
	return end
}

// sendOnce sends alerts that are not kept.
func (a *alertmanager) sendOnce(ctx context.Context, alerts []alert) error {
	texts, err := encode(alerts)
	if err != nil {
		return err
	}
	return a.sendAll(ctx, texts)
}
