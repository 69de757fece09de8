package httpapi

import "testing"

func TestATwinOfAMovedRuleDoesNotStandInForIt(t *testing.T) {
	const (
		logs    = "  - {name: logs, when: shipped, require: paid, labels: {severity: log}}\n"
		pages   = "  - {name: pages, when: shipped, require: paid, labels: {severity: page}}\n"
		standIn = "  - {name: pages-too, when: shipped, require: paid, labels: {severity: page}}\n"
	)
	h := start(t)
	h.put(opsPath, orderRules("")+logs+pages, 200)
	h.bearOrders()
	h.put(opsPath, orderRules("")+logs, 200)
	h.put(riskPath, orderRules("")+pages, 200)
	h.contains(h.put(opsPath+forExisting, orderRules("")+logs, 400), "has moved")
	h.put(opsPath+forExisting, orderRules("")+logs+standIn, 200)
}
