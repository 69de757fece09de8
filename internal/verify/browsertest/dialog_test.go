package browsertest

import (
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

// openViolations shows the open violations of three orders, each of which breaks a live rule and a shadow rule.
func openViolations(t *testing.T) (*tab, *local.Cluster) {
	prepareCluster(t)
	cluster := localtest.Start(t, incidentRules+"  - {name: on-trial, when: shipped, require: placed -> paid, mode: shadow}\n")
	sendOrders(t, cluster, 0, 3, "bank", "paid", false)
	b := openTab(t, cluster.Nodes[1].URL+"/#open=true")
	b.until(`all("#feed-rows input").length == 3`)
	b.shows("#total", "3 in all") // its tables push the list down, and a click would miss
	return b, cluster
}

// afterEachResolution runs a statement between the node's answer and the page's reading of it.
func (b *tab) afterEachResolution(statement string) {
	evaluate[bool](b, `const plain = fetch;
		window.fetch = async (path, options) => {
			const answer = await plain(path, options);
			if (path.endsWith("/resolve")) { `+statement+` }
			return answer;
		}; true`)
}

func TestThePanelResolvesOnlyTheVerdictThatWasChosen(t *testing.T) {
	b, cluster := openViolations(t)
	evaluate[bool](b, `location.hash = "of=order&rule=on-trial&contains=o-1"; true`)
	b.until(`all("#feed-rows tr").length == 1 && all("#feed-rows tr")[0].textContent.includes("on-trial")`)
	b.click("#feed-rows a")
	b.click("#key-resolve")
	b.shows("#resolve-title", "Resolve on-trial of order o-1")
	b.click("#resolve-submit")
	b.shows("#feed-rows .resolution", "fixed")
	m, err := cluster.Nodes[0].Client().Monitor(t.Context(), "order", "o-1")
	if err != nil || len(m.Verdicts) == 0 {
		t.Fatal(m, err)
	}
	for _, v := range m.Verdicts {
		if v.Rule == "paid-first" && v.Resolution != "" {
			t.Error("the live rule's violation is resolved")
		}
	}

	evaluate[bool](b, `location.hash = "entity=order&key=o-2&at=gone+depot:1"; true`)
	b.shows("#key-notices", "has no finding")
	b.until(`all("#key-resolve").length == 0`)
	b.click("#findings .finding")
	b.until(`all("#key-resolve").length == 1`)
}

func TestALostAnswerIsNotCalledUnresolved(t *testing.T) {
	b, _ := openViolations(t)
	b.afterEachResolution(`throw new TypeError("the connection broke")`)
	b.click("#feed-rows input")
	b.click("#feed-resolve")
	b.click("#resolve-submit")
	b.shows("#resolve-error", "may have been stored")
	b.until(`all("#feed-rows tr").length == 2`)
}

func TestACancelledResolutionLeavesTheNextDialogAlone(t *testing.T) {
	b, _ := openViolations(t)
	b.afterEachResolution(`await new Promise((go) => (window.answer = go))`)
	b.click("#feed-rows tr:nth-child(3) input")
	b.click("#feed-resolve")
	b.write("#resolve-as", "accepted")
	b.write("#resolve-note", "INC-1\r")
	b.until(`window.answer`)
	b.click("#resolve-cancel")
	b.until(`all("#feed-rows tr").length == 2`)
	b.click("#feed-rows a")
	b.click("#key-resolve")
	evaluate[bool](b, `answer(); true`)
	const fields = `["#resolve-as", "#resolve-note"].map((s) => document.querySelector(s).value).join()`
	if got := evaluate[string](b, fields); got != "fixed," {
		t.Errorf("the next dialog opens with %q", got)
	}
	b.write("#resolve-note", strings.Repeat("é", 251)+"\r")
	b.shows("#resolve-error", "at most 500 bytes")
}

func TestATickedRowShowsThatSomebodyElseHasResolvedIt(t *testing.T) {
	b, cluster := openViolations(t)
	b.click("#pick-all")
	id := evaluate[string](b, `document.querySelector("#feed-rows input").value`)
	sendOrders(t, cluster, 3, 5, "bank", "paid", false)
	if _, err := cluster.Nodes[0].Client().Resolve(t.Context(), schema.Resolve{IDs: []string{id}, As: "accepted"}); err != nil {
		t.Fatal(err)
	}
	b.shows("#feed-resolve", "Resolve 2…")
	b.until(`all("#feed-rows tr").length == 2 && all("#feed-rows input:checked").length == 2`)
}

func TestATickedRowStaysThoughOthersPushItOffThePage(t *testing.T) {
	b, _ := openViolations(t)
	b.click("#pick-all")
	evaluate[bool](b, `const plain = fetch;
		window.renewals = 0;
		window.fetch = async (path, options) => {
			const answer = await plain(path, options);
			if (!path.includes("/search") || !path.includes("until=")) return answer;
			const found = await answer.json();
			renewals++;
			return Response.json({ ...found, verdicts: found.verdicts.slice(0, 1), more: true });
		}; true`)
	b.until(`renewals >= 2`)
	if ticked := evaluate[int](b, `document.querySelectorAll("#feed-rows input:checked").length`); ticked != 3 {
		t.Errorf("%d of 3 rows are left", ticked)
	}
}

// The list's own last answer is from before the resolution, and only that for the held rows is later.
func TestAResolvedRowDoesNotReturnWithTheEndOfItsTick(t *testing.T) {
	b, cluster := openViolations(t)
	evaluate[bool](b, `const plain = fetch;
		let stale;
		window.fetch = async (path, options) => {
			if (!path.includes("/search") || path.includes("until=")) return plain(path, options);
			if (!stale) {
				stale = await (await plain(path, options)).json();
				document.querySelector("#feed-rows input").click();
			}
			return document.querySelector("#feed-rows :checked") ? Response.json(stale) : new Promise(() => {});
		}; true`)
	b.until(`all("#feed-rows :checked").length == 1`)
	id := evaluate[string](b, `document.querySelector("#feed-rows :checked").value`)
	if _, err := cluster.Nodes[0].Client().Resolve(t.Context(), schema.Resolve{IDs: []string{id}, As: "accepted"}); err != nil {
		t.Fatal(err)
	}
	b.until(`all("#feed-rows :checked").length == 0 && !document.querySelector("#feed-state").textContent`)
	if rows := evaluate[int](b, `document.querySelectorAll("#feed-rows input").length`); rows != 2 {
		t.Errorf("%d rows are open", rows)
	}
}
