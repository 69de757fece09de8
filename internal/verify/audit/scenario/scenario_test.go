package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/known"
)

// TestShortForms checks the promises only. Figures are logged, since they depend on the machine.
func TestShortForms(t *testing.T) {
	if testing.Short() {
		t.Skip("this starts and breaks dozens of clusters")
	}
	binary := local.Build(t)
	clusters := make(chan struct{}, min(4, runtime.GOMAXPROCS(0)))
	for _, scenario := range append(All(), Demo) {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			clusters <- struct{}{}
			defer func() { <-clusters }()
			dir := t.TempDir()
			defer showLogs(t, dir)
			report, err := scenario.Run(t.Context(), Options{Binary: binary, Dir: dir, Seed: 1, Short: true, Say: t.Logf})
			if errors.Is(err, fault.ErrUnsupported) {
				t.Skip(err)
			} else if err != nil {
				t.Fatal(err)
			}
			for _, f := range report.Findings {
				if f.Broken > 0 {
					t.Errorf("%s: broken in %d of %d cases, such as %q", f.Promise, f.Broken, f.Cases, f.Examples)
				}
			}
			t.Logf("%d events, verdicts %v, figures %+v", report.Events, report.Verdicts, report.Figures)
		})
	}
}

func showLogs(t *testing.T, dir string) {
	logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range logs {
		if text, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-3000):])
		}
	}
}

// TestUnexpectedLossFailsTheAudit shows that real damage reaches the report.
func TestUnexpectedLossFailsTheAudit(t *testing.T) {
	t.Parallel()
	unexpected := Scenario{play: bothHolders, prepare: func(s *stage) {
		prepareBothHolders(s)
		s.config.Tolerance = audit.Tolerance{}
	}}
	report, err := unexpected.Run(t.Context(), Options{Binary: local.Build(t), Dir: t.TempDir(), Seed: 1, Short: true})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(report.Findings, func(f audit.Finding) bool { return f.Promise == audit.Caused && f.Broken > 0 }) {
		t.Errorf("two nodes were destroyed, and the audit found %+v", report.Findings)
	}
}

// A swamped machine stalls the cluster in the same way.
func TestEventsThatOutliveAShortRetentionBreakNoPromise(t *testing.T) {
	t.Parallel()
	stalled := Scenario{prepare: prepareRetention, play: func(s *stage) {
		nodes := s.nodes()
		for _, n := range nodes {
			pause.start(s, n)
		}
		s.sleep(7600 * time.Millisecond)
		for _, n := range nodes {
			pause.end(s, n)
		}
		s.awaitHealth()
	}}
	report, err := stalled.Run(t.Context(), Options{Binary: local.Build(t), Dir: t.TempDir(), Seed: 1, Short: true})
	if err != nil {
		t.Fatal(err)
	}
	if !report.Held() || report.Dropped == 0 {
		err = fmt.Errorf("the audit counted %d drops, and found %+v", report.Dropped, report.Findings)
	}
	known.Bug(t, err, "counted 0 drops")
}
