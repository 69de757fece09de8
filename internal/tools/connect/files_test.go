package connect_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
)

func TestAFileWithAConnectorsEventsIsJudgedAsOnACluster(t *testing.T) {
	t.Parallel()
	binary, kafka, dir := local.Build(t), connecttest.StartKafka(t, 1), t.TempDir()
	produce(t, kafka.Client(), step("P", 1), step("startless", 2))
	records, _, err := preview(t, typedStepsOf(kafka, "order: log"), 2)
	check(t, err)
	records = strings.ReplaceAll(records, "orders/", "orders.0123abcd/") // preview has taken the topic's id out
	const handled = `{"entity":"parcel","key":"P","type":"handled","source":"depot","seq":1}` + "\n"
	span := fmt.Sprintf(`{"entity":"parcel","key":"P","type":"first","source":"shop/%032x/%016x.end","seq":1,"after":{"?peer/%032[1]x?4":2},"unsure":true}`, 1, 2)
	const spans = `[{otlp: {listen: "127.0.0.1:4318"}, events: [{entity: parcel, key: attrs.id, type: '"first"'}]}]`
	const refused, doubted = "give that with --connect", "without naming it"
	for _, c := range []struct{ events, mapping, checked, explained string }{
		{records, "", refused, refused},
		{span, "", refused, refused},
		{strings.ReplaceAll(records, `"P"`, `"other"`), "", refused, refused},
		{records, spans, refused, refused},
		{records, strings.Replace(typedStepsOf(kafka, "order: log"), "orders", "others", 1), refused, refused},
		{records, typedStepsOf(kafka, "order: log"), "1 violated, 1 inconclusive", doubted},
		{records, typedStepsOf(kafka, "order: log, followed: true"), "2 violated, 0 inconclusive", "no context links them"},
		{span, spans, "0 violated, 1 inconclusive", doubted},
	} {
		for name, text := range map[string]string{"rules": mixedRules, "events": handled + c.events, "mapping": c.mapping} {
			check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		}
		for command, want := range map[string]string{"check events": c.checked, "explain parcel P --events events": c.explained} {
			if c.mapping != "" {
				command += " --connect mapping"
			}
			cmd := exec.CommandContext(t.Context(), binary, strings.Fields(command+" --rules rules")...)
			cmd.Dir = dir
			if output, err := cmd.CombinedOutput(); !strings.Contains(string(output), want) || (cmd.ProcessState.ExitCode() == 2) != (want == refused) {
				t.Errorf("rove %s with %s gave %v, and not %q:\n%s", command, c.mapping, err, want, output)
			}
		}
	}
}
