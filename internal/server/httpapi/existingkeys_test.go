package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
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
	theirs := strings.Replace(orderRules("", "a"), "require", "forbid", 1)
	h.contains(h.put(riskPath+forExisting, theirs, 400), `the set \"ops\" still has a rule of this name`)
	h.put(opsPath+forExisting, orderRules("", "b"), 200)
	h.put(riskPath+forExisting, theirs, 200)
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

func TestWhatMovesToAnotherSetStaysOnLiveKeys(t *testing.T) {
	for _, moved := range []string{orderRules("", "a"), orderRules("starts: [placed]\n")} {
		h := start(t)
		h.put(opsPath, moved, 200)
		h.bearOrders()
		h.put(opsPath, orderRules("", "b"), 200)
		h.put(riskPath, moved, 200)
		h.contains(h.put(opsPath+forExisting, orderRules("", "b"), 400), `to the set \"risk\"`)
		h.put(riskPath+forExisting, moved, 200)
		h.put(opsPath+forExisting, orderRules("", "b"), 200)
	}
}

func TestRemovingAMovedRuleBringsNoOldOneBack(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "a"), 200)
	h.bearOrders()
	h.put(opsPath, orderRules("", "b"), 200)
	h.put(riskPath+forExisting, orderRules("", "a"), 200)
	h.contains(h.call(http.MethodDelete, riskPath+forExisting, "", 400), `the set \"ops\"`)
	h.put(opsPath+forExisting, orderRules("", "b"), 200)
	h.call(http.MethodDelete, riskPath+forExisting, "", 200)
}

func TestTwoSetsOfAnEntityShareTheRoomForCompiledRules(t *testing.T) {
	h, types, stars := start(t), "t", orderRules("")
	for i := range 2000 {
		types += fmt.Sprint(",t", i)
	}
	for i := range 45 {
		stars += fmt.Sprintf("  - {name: r%d, when: t, require: '*%s'}\n", i, strings.Repeat(" -> *", 29))
	}
	h.put(opsPath, orderRules("ends: ["+types+"]\n"), 200)
	h.contains(h.put(riskPath+"?dry_run=true", stars, 400), "would take over 256 MiB")
}

func TestARuleThatOnlyAPutForExistingKeysStillHasCanBeWithdrawn(t *testing.T) {
	h := start(t)
	h.put(opsPath+forExisting, orderRules("", "a"), 200)
	h.put(opsPath, orderRules("", "b"), 200)
	h.change(func(s *Standing) { s.View.EraseRules([]uint64{2}) })
	h.call(http.MethodPost, withdrawPath+"?entity=order&rule=a", "", 200)
}

func TestTheMarksOfAnEntityBelongToItsOnlySet(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "a"), 200)
	var mark verdict.Verdict
	if h.Standing().Rules.Entity("order").Sign(&mark, nil); mark.Set != "ops" {
		t.Errorf("they belong to %q", mark.Set)
	}
}

func TestAShortRetentionGoesWithItsFields(t *testing.T) {
	h := start(t)
	h.put(riskPath, orderRules("", "b"), 200)
	h.put(opsPath, orderRules("retain: 3s\nretain-idle: 3s\n", "a"), 200)
	h.contains(h.put(opsPath, orderRules("", "a"), 200), `"after":"entity"`)
	if view := h.Standing().View; view.TimeoutsOf("order") != view.Timeouts {
		t.Errorf("orders have %+v", view.TimeoutsOf("order"))
	}
}

func TestAPutNamesTheRetentionThatStays(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("retain: 999h\n", "a"), 200)
	h.put(riskPath, orderRules("", "b"), 200)
	h.contains(h.put(opsPath, orderRules("", "a"), 200), `"after":"entity, retain 999h0m0s until`)
}

func TestAMovedRuleStaysOnKeysIfItIsTunedOrTheyHaveEnded(t *testing.T) {
	for moved, ended := range map[string]bool{orderRules("", "a"): true, strings.Replace(orderRules("", "a"), "require", "forbid", 1): false} {
		h := start(t)
		h.put(opsPath, orderRules("", "a"), 200)
		h.bearOrders()
		h.locked(func() { h.ordersEnded = ended })
		h.put(opsPath, orderRules("", "b"), 200)
		h.put(riskPath, moved, 200)
		h.contains(h.put(opsPath+forExisting, orderRules("", "b"), 400), `to the set \"risk\"`)
		h.put(opsPath+forExisting, strings.Replace(orderRules("", "a"), "name: a", "name: old", 1), 200)
		h.put(riskPath+forExisting, moved, 200)
		h.put(opsPath+forExisting, orderRules("", "b"), 200)
	}
}

func TestRemovingMovedFieldsBringsNoOldOnesBack(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("starts: [typo]\n", "a"), 200)
	h.bearOrders()
	h.put(opsPath, orderRules("", "a"), 200)
	h.put(riskPath+forExisting, orderRules("ends: [closed]\n", "b"), 200)
	h.contains(h.put(riskPath+forExisting, orderRules("", "b"), 400), `the set \"ops\"`)
	h.put(opsPath+forExisting, orderRules("", "a"), 200)
	h.put(riskPath+forExisting, orderRules("", "b"), 200)
}

func TestKeysTakeASwapOfRulesInOneStep(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "x"), 200)
	h.put(riskPath, orderRules("", "y"), 200)
	h.bearOrders()
	h.put(opsPath, orderRules("", "a"), 200)
	h.put(riskPath, orderRules("", "x"), 200)
	h.put(opsPath, orderRules("", "y", "only-for-new-keys"), 200)
	h.contains(h.put(riskPath+forExisting, orderRules("", "x"), 400), "another name")
	h.put(opsPath, orderRules("", "y"), 200)
	h.put(riskPath+forExisting, orderRules("", "x"), 200)
	view := h.Standing().View
	text, _ := view.RulesText(view.DueEdition("order", h.ordersBornAt))
	theirs, err := rules.Load(text)
	if e := theirs.Entity("order"); err != nil || len(e.Rules) != 2 || e.Rule("x").Set != "risk" || e.Rule("y").Set != "ops" {
		t.Errorf("old orders have %q (%v)", text, err)
	}
}

func TestAKeptRetentionGivesWayToALongerOneOfTheCluster(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("retain: 99h\n", "a"), 200)
	h.put(riskPath, orderRules("", "b"), 200)
	h.put(opsPath, orderRules("", "a"), 200)
	raised := h.Standing().View.Settings
	raised.Timeouts.Retain = 200 * time.Hour
	if got := raised.TimeoutsOf("order"); got != raised.Timeouts {
		t.Errorf("orders have %+v", got)
	}
}
