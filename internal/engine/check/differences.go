package check

import "rove.example/rove/internal/model/verdict"

// differences has the verdicts of one key that only one of two sets of rules has given so far.
// What it reports is the difference of two plain runs, less the old verdicts on instances that the new rules have yet to decide.
type differences struct {
	byInstance  map[verdict.Instance]unmatched
	sharedMarks int64
}

type unmatched struct {
	verdict.Verdict
	isOld bool
	// isToCome says that the history ends before the verdict, so that only its instance counts.
	isToCome bool
}

func (d *differences) add(u unmatched, report func(now, was *verdict.Verdict)) {
	was, found := d.byInstance[u.Instance]
	if !found {
		u.Verdict = u.Clone()
		d.byInstance[u.Instance] = u
		return
	}
	delete(d.byInstance, u.Instance)
	now := u
	if u.isOld {
		now, was = was, u
	}
	switch {
	case now.isToCome:
	case was.isToCome:
		report(new(now.Verdict), nil)
	case now.Outcome != was.Outcome || now.Reason != was.Reason:
		report(new(now.Verdict), new(was.Verdict))
	case now.Rule == verdict.Monitor:
		d.sharedMarks++
	}
}

// flush is due when neither set has an open instance. Only a verdict with no trigger can then still get its match, unless the key has ended.
func (d *differences) flush(report func(now, was *verdict.Verdict), ended bool) {
	for instance, u := range d.byInstance {
		if instance.Trigger.Seq == 0 && !ended {
			continue
		}
		switch delete(d.byInstance, instance); {
		case u.isToCome:
		case u.isOld:
			report(nil, new(u.Verdict))
		default:
			report(new(u.Verdict), nil)
		}
	}
}
