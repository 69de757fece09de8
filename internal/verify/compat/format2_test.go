package compat

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// This file writes and checks what format 1 did not have: totals, stored triggers, sealed tokens,
// a withdrawn rule, an expired key and zones.

const format2Rules = `  - name: refund-cap
    when: refunded
    assert: sum("refunded", attrs.amount) <= sum("captured", attrs.amount)
  - name: not-seized
    when: loaded
    forbid: seized
`

const withdrawnRule = `  - name: recall-approved
    when: recalled
    require: approved
`

const expiredKey, withdrawnKey = "expired", "withdrawn"

// expireKey ends a monitor under a short retention, and waits until it is gone.
func (f fleet) expireKey() {
	_, err := f.api().PutRules(f.Context(), []byte("retain: 2s\n"+firstRules))
	must(f.T, err)
	f.send(0, line(expiredKey, "delivered", "depot", 1, ``, ``))
	for {
		time.Sleep(time.Second)
		_, err := f.api().Monitor(f.Context(), "parcel", expiredKey)
		if apiclient.StatusOf(err) == http.StatusNotFound {
			return
		}
		must(f.T, err)
	}
}

// withdrawRule gives a key one verdict of a rule, withdraws that rule, and returns the key.
func (f fleet) withdrawRule() string {
	_, err := f.api().PutRules(f.Context(), []byte(firstRules+withdrawnRule))
	must(f.T, err)
	f.send(0, line(withdrawnKey, "recalled", "depot", 1, ``, ``))
	_, err = f.api().Withdraw(f.Context(), "parcel", "recall-approved")
	must(f.T, err)
	return withdrawnKey
}

// sendFormat2 makes the open monitors that checkFormat2 finishes, and returns their keys.
func (f fleet) sendFormat2(prefix string, c *contents) []string {
	totals, loaded, sealed := prefix+"totals", prefix+"loaded", prefix+"sealed"
	f.send(0, line(totals, "captured", "bank", 1, ``, `"amount":0.3`), line(totals, "refunded", "bank", 2, ``, `"amount":0.1`))
	f.send(1, line(loaded, "loaded", "depot", 1, ``, ``))
	f.emit(2, func(service *client.Client) {
		ctx := service.Emit(f.Context(), "parcel", sealed, "captured", client.Int("amount", 1))
		c.Tokens[sealed] = service.Text(service.Past(ctx), client.Anyone)
	})
	return []string{totals, loaded, sealed}
}

func (f fleet) checkFormat2(c contents) {
	for _, prefix := range []string{"old-", "new-"} {
		// The second refund makes the sums exactly equal.
		totals := prefix + "totals"
		f.send(1, line(totals, "refunded", "bank", 3, ``, `"amount":0.2`), line(totals, "refunded", "bank", 4, ``, `"amount":0.01`))
		f.wantVerdicts(totals, "refund-cap bank:2 satisfied", "refund-cap bank:3 satisfied", "refund-cap bank:4 violated")

		f.send(2, line(prefix+"loaded", "seized", "customs", 1, ``, ``))
		f.wantVerdicts(prefix+"loaded", "not-seized depot:1 satisfied", "not-seized unordered")

		sealed := prefix + "sealed"
		f.emit(0, func(service *client.Client) {
			service.Emit(service.Import(f.Context(), c.Tokens[sealed]), "parcel", sealed, "refunded", client.Int("amount", 1))
		})
		f.wantOutcomes(sealed, outcomes{"refund-cap": verdict.Satisfied})
	}

	f.send(1, line(withdrawnKey, "recalled", "depot", 2, ``, ``))
	f.wantVerdicts(withdrawnKey, "recall-approved depot:1 violated")
	f.send(2, line(expiredKey, "released", "depot", 2, ``, ``))
	f.wantVerdicts(expiredKey, "* expired")
}

// wantVerdicts compares the verdicts of a key with a sorted list: rule and reason if inconclusive, and else rule, trigger and outcome.
func (f fleet) wantVerdicts(key string, want ...string) {
	f.Helper()
	var got []string
	for _, v := range f.monitor(key).Verdicts {
		if v.Outcome == verdict.Inconclusive {
			got = append(got, v.Rule+" "+v.ReasonCode())
		} else {
			got = append(got, fmt.Sprintf("%s %s:%d %s", v.Rule, v.Trigger.Source, v.Trigger.Seq, v.Outcome))
		}
	}
	slices.Sort(got)
	if !slices.Equal(got, want) {
		f.Errorf("%s has the verdicts %q, want %q", key, got, want)
	}
}
