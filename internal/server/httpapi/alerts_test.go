package httpapi

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestAlertsUseMetricsThatExist(t *testing.T) {
	h := start(t)
	alerts, err := os.ReadFile("../../../deploy/alerts.yml")
	h.must(err)
	page := h.get("/metrics", 200)
	for _, name := range regexp.MustCompile(`rove_\w+`).FindAllString(string(alerts), -1) {
		h.contains(page, "# TYPE "+name+" ")
	}
}

func TestPromtoolAcceptsMetricsAndAlerts(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("this test needs promtool on PATH: on Debian, install prometheus")
	}
	page := start(t).get("/metrics", 200)
	for _, args := range []string{"check metrics", "test rules ../../../deploy/alerts_test.yml"} {
		cmd := exec.CommandContext(t.Context(), "promtool", strings.Fields(args)...)
		cmd.Stdin = strings.NewReader(page)
		if output, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", args, err, output)
		}
	}
}
