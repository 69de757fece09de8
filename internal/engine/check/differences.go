package check

import "rove.example/rove/internal/model/verdict"

// differences has the verdicts of one key that only one of two sets of rules has given so far.
type differences map[verdict.Instance]unmatched

type unmatched struct {
	verdict.Verdict
	isOld bool
}

func (d differences) add(v *verdict.Verdict, isOld bool, report func(now, was *verdict.Verdict)) {
	other, found := d[v.Instance]
	if !found {
		own := unmatched{v.Clone(), isOld}
		d[own.Instance] = own
		return
	}
	delete(d, v.Instance)
	switch {
	case other.Outcome == v.Outcome && other.Reason == v.Reason:
	case isOld:
		report(new(other.Verdict), v)
	default:
		report(v, new(other.Verdict))
	}
}

// flush is due when neither set has an open instance. Only a verdict with no trigger can then still get its match, unless the key has ended.
func (d differences) flush(report func(now, was *verdict.Verdict), ended bool) {
	for instance, u := range d {
		if instance.Trigger.Seq == 0 && !ended {
			continue
		}
		if delete(d, instance); u.isOld {
			report(nil, new(u.Verdict))
		} else {
			report(new(u.Verdict), nil)
		}
	}
}
