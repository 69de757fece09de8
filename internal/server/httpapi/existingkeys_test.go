package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

const forExisting = "?existing_keys=true"

// bearOrders has some keys be born under the newest rules.
func (h *harness) bearOrders() {
	newest := uint64(len(h.Standing().View.Rules))
	h.locked(func() { h.ordersBornAt = newest })
}

func (h *harness) wantOrdersAmended() {
	h.Helper()
	if view := h.Standing().View; view.AmendedIn("order") != uint64(len(view.Rules)) {
		h.Errorf("live orders take version %d of %d", view.AmendedIn("order"), len(view.Rules))
	}
}

func TestAPutTakesNoRuleOfAnotherSetFromLiveKeys(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "a"), 200)
	h.bearOrders()
	h.put(opsPath, orderRules("", "b"), 200)
	h.contains(h.put(riskPath+forExisting, orderRules("", "a"), 400), `the set \"ops\" still has a rule of this name`)
	h.put(opsPath+forExisting, orderRules("", "b"), 200)
	h.put(riskPath+forExisting, orderRules("", "a"), 200)
}

func TestAPutReachesTheKeysOfAnEntityThatItsSetHasDropped(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "a"), 200)
	h.put(riskPath, orderRules("", "b"), 200)
	h.bearOrders()
	h.call(http.MethodDelete, riskPath, "", 200)
	h.contains(h.call(http.MethodDelete, riskPath+forExisting, "", 200), `"older_keys":20`)
	h.wantOrdersAmended()
}

func TestAPutThatNeverReachedTheKeysIsNoRepeat(t *testing.T) {
	h := start(t)
	h.put(opsPath+forExisting, orderRules("", "a"), 200)
	h.change(func(s *Standing) { s.View.Amendments = nil })
	for range 2 {
		h.contains(h.put(opsPath+forExisting, orderRules("", "a"), 200), `{"version":3,`)
	}
	h.wantOrdersAmended()
}

func TestAPutCountsKeysWithOlderLabelsOrFields(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "a", "b"), 200)
	h.bearOrders()
	h.contains(h.put(opsPath, orderRules("starts: [placed]\n", "a", "b"), 200), `"older_keys":20`)
	h.contains(h.put(opsPath, strings.Replace(orderRules("", "a", "b"), "}", ", labels: {severity: page}}", 1), 200), `"older_keys":20`)
	h.contains(h.put(opsPath, orderRules("", "b", "a"), 200), `"older_keys":0`)
}

func TestARetentionHoldsWhileAnEntitysFieldsMove(t *testing.T) {
	h := start(t)
	want := func(retain time.Duration) {
		t.Helper()
		if got := h.Standing().View.TimeoutsOf("order").Retain; got != retain {
			t.Errorf("orders are kept for %v, not %v", got, retain)
		}
	}
	h.put(opsPath, orderRules("retain: 999h\n", "a"), 200)
	h.put(riskPath, orderRules("", "b"), 200)
	h.put(opsPath, orderRules("", "a"), 200)
	want(999 * time.Hour)
	h.call(http.MethodDelete, opsPath, "", 200)
	h.put(riskPath, orderRules("", "b", "c"), 200)
	want(999 * time.Hour)
	h.put(riskPath, orderRules("ends: [closed]\n", "b"), 200)
	want(h.Standing().View.Timeouts.Retain)
}
