package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

const riskPath, opsPath = ruleSetsPath + "/risk", ruleSetsPath + "/ops"

// orderRules has one rule for each name, which requires an event of that type.
func orderRules(settings string, names ...string) string {
	text := "entity: order\n" + settings + "rules:\n"
	for _, name := range names {
		text += fmt.Sprintf("  - {name: %s, when: shipped, require: %[1]s}\n", name)
	}
	return text
}

func (h *harness) put(path, text string, status int, headers ...string) string {
	h.Helper()
	req := h.request(http.MethodPut, path, strings.NewReader(text))
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Set(name, value)
	}
	return h.send(req, status)
}

func TestAPutNamesItsChangesAndLeavesOtherSetsAlone(t *testing.T) {
	h := start(t)
	before, risk := h.get(rulesPath, 200), orderRules("ends: [closed]\n", "a", "b")
	h.put(riskPath, risk, 200)
	h.put(opsPath, orderRules("", "c", "d", "e"), 200)
	h.call(http.MethodPost, withdrawPath+"?entity=order&rule=b", "", 200)

	next := strings.Replace(orderRules("", "c", "d", "f"), "require: d", "require: x, mode: shadow", 1)
	const changes = `"added":[{"entity":"order","rule":"f","after":"when shipped, require f"}],` +
		`"changed":[{"entity":"order","rule":"d","before":"when shipped, require d","after":"when shipped, require x, mode shadow"}],` +
		`"removed":[{"entity":"order","rule":"e","before":"when shipped, require e"}],"ended_elsewhere":["order"],"older_keys":0}`
	h.contains(h.put(opsPath+"?dry_run=true", next, 200), `{"version":4,"set":"ops","set_version":3,"dry_run":true,`+changes)
	h.contains(h.put(opsPath, next, 200), `{"version":5,"set":"ops","set_version":5,`+changes)
	h.contains(h.put(opsPath, next, 200), `{"version":5,"set":"ops","set_version":5,"added":[],"changed":[],"removed":[],`)
	if h.get(rulesPath, 200) != before || h.get(riskPath, 200) != risk {
		t.Error("another set has changed")
	}
	order := h.server.backend.Standing().Rules.Entity("order")
	if len(order.Rules) != 5 || !order.Withdrawn(order.Rule("b")) || len(order.WithdrawnRules()) != 1 || len(order.Ends) != 1 {
		t.Errorf("the entity is %+v", order)
	}
	h.contains(h.put(riskPath, risk, 200), `"before":"when shipped, require b, withdrawn"`)
	h.contains(h.get(ruleSetsPath, 200), `{"name":"ops","entities":["order"],"latest":{"version":5,`)

	if strings.Contains(h.call(http.MethodDelete, opsPath, "", 200), "entities_removed") {
		t.Error("an entity that another set has counts as removed")
	}
	h.contains(h.call(http.MethodDelete, riskPath, "", 200), `"entities_removed":["order"]`)
	h.get(opsPath, 404)
	h.call(http.MethodDelete, ruleSetsPath+"/never", "", 404)
	h.contains(h.get(opsPath+"/history", 200), `"deleted":true`, `"added":1,"changed":1,"removed":1`)
	if h.get(opsPath+"?version=5", 200) != next {
		t.Error("the history lacks the deleted file")
	}
}

func TestAPutThatWouldTouchAnotherSetIsRefused(t *testing.T) {
	h := start(t)
	h.put(riskPath, orderRules("ends: [closed]\n", "a"), 200)
	for text, line := range map[string]int{orderRules("", "b", "a"): 4, orderRules("retain: 1s\n", "b"): 2, orderRules("labels: {team: ops}\n"): 2} {
		answer := h.put(opsPath, text, 400)
		h.refused(answer, schema.BadRules, line)
		h.contains(answer, `the set \"risk\"`, `"hint":`)
	}
	h.contains(h.put(ruleSetsPath+"/Ops", orderRules("", "b"), 400), "cannot name a rule set")
	h.put(opsPath+"?dry_run=", orderRules("", "b"), 400)
	h.get(opsPath, 404)
}

func TestAConditionalPutLooksAtItsOwnSet(t *testing.T) {
	h := start(t)
	h.put(opsPath, orderRules("", "a"), 412, "If-Match: *")
	h.put(opsPath, orderRules("", "a"), 200, "If-None-Match: *")
	h.put(opsPath, orderRules("", "b"), 412, "If-None-Match: *")
	h.put(riskPath, orderRules("", "r"), 200, `If-Match: "0"`)
	for range 2 { // as after a lost answer
		h.contains(h.put(opsPath, orderRules("", "a", "b"), 200, `If-Match: "9", "2"`), `"set_version":4`)
	}
	h.contains(h.put(opsPath, orderRules("", "a", "c"), 412, `If-Match: "2"`), "is at version 4")
	h.contains(h.get(opsPath, 200), "name: b")
}

func TestATokenForASetChangesNoOther(t *testing.T) {
	h := start(t)
	h.server.options.Tokens.SetOwners(map[string][]string{"ops": {"ours"}})
	const token = "Authorization: Bearer ours"
	h.put(riskPath, orderRules("", "a", "moved"), 200)
	h.put(riskPath, orderRules("", "a"), 200)
	h.put(opsPath, orderRules("", "b", "moved"), 200, token)
	h.put(opsPath, orderRules("retain: 1s\n", "b"), 403, token)
	for call, status := range map[string]int{
		"GET " + opsPath: 200, "GET " + opsPath + "/history": 200, "POST " + withdrawPath + "?entity=order&rule=b": 200,
		"POST " + withdrawPath + "?entity=order&rule=a": 403, "POST " + withdrawPath + "?entity=order&rule=moved": 403,
		"PUT " + riskPath: 403, "DELETE " + riskPath: 403, "GET " + riskPath: 403, "PUT " + rulesPath: 403, "PUT " + opsPath + "/../risk": 403,
		"GET " + verdictsPath: 403, "POST " + eventsPath: 403, "POST /v1/cluster/recover": 403,
	} {
		method, path, _ := strings.Cut(call, " ")
		req := h.request(method, path, nil)
		req.Header.Set("Authorization", "Bearer ours")
		h.send(req, status)
	}
}

func TestTheHistoryOfAQuietSetOutlivesABusyOne(t *testing.T) {
	h := start(t)
	h.put(riskPath, orderRules("", "old"), 200)
	h.put(riskPath, orderRules("", "new"), 200)
	for i := range 2 * rulebook.MaxHistory {
		h.put(opsPath, orderRules("", fmt.Sprint("r", i)), 200)
	}
	h.must(h.server.backend.FreeRules(t.Context()))
	h.contains(h.get(riskPath+"?version=2", 200), "name: old")
	h.get(opsPath+"?version=5", 404)
	history := decode[schema.RuleSetHistory](h, h.get(opsPath+"/history", 200)).Revisions
	h.contains(h.get(fmt.Sprint(opsPath, "?version=", history[rulebook.MaxHistory-1].Version), 200), "name: r20")
}
