package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
)

// prometheus scrapes a cluster until the test ends. The function returns the values of a query's series, with the values of a label if one is named.
func (u *user) prometheus(c *local.Cluster) func(query, label string) []string {
	dir := u.TempDir()
	config, log := filepath.Join(dir, "prometheus.yml"), filepath.Join(dir, "log")
	targets := strings.ReplaceAll(strings.Join(c.URLs(), `", "`), "http://", "")
	u.must(os.WriteFile(config, fmt.Appendf(nil, `scrape_configs: [{job_name: rove, scrape_interval: 1s, static_configs: [{targets: ["%v"]}]}]`, targets), 0o600))
	logFile, err := os.Create(log)
	u.must(err)
	defer logFile.Close()
	cmd := exec.CommandContext(u.Context(), "prometheus", "--config.file", config, "--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address=127.0.0.1:0")
	cmd.Stderr = logFile
	u.must(cmd.Start())
	u.Cleanup(func() { _ = cmd.Wait() })
	var address []string
	u.eventually("Prometheus is ready", func() bool {
		text, _ := os.ReadFile(log)
		address = regexp.MustCompile(`Listening on.*address=(\S+)`).FindStringSubmatch(string(text))
		return address != nil && strings.Contains(string(text), "ready to receive")
	})
	return func(query, label string) (values []string) {
		call, err := http.NewRequestWithContext(u.Context(), http.MethodGet, "http://"+address[1]+"/api/v1/query?query="+url.QueryEscape(query), http.NoBody)
		u.must(err)
		response, err := http.DefaultClient.Do(call)
		u.must(err)
		defer response.Body.Close()
		var answer struct {
			Error string
			Data  struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		if u.must(json.NewDecoder(response.Body).Decode(&answer)); answer.Error != "" {
			u.Fatalf("%s: %s", query, answer.Error)
		}
		for _, series := range answer.Data.Result {
			if series.Value[1] != "NaN" && (label == "" || series.Metric[label] != "") {
				values = append(values, strings.TrimSpace(fmt.Sprint(series.Metric[label], " ", series.Value[1])))
			}
		}
		return values
	}
}

func TestEveryQueryOfTheDashboardHasDataInARealPrometheus(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("this test needs prometheus on PATH")
	}
	u := newUser(t)
	text, err := os.ReadFile("../../../deploy/dashboard.json")
	u.must(err)
	var dashboard struct {
		Templating struct{ List []struct{ Query string } }
		Panels     []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	variables := strings.NewReplacer("$job", "rove", "$entity", ".*", "$rule", ".*", "$__rate_interval", "5m")
	u.must(json.Unmarshal([]byte(variables.Replace(string(text))), &dashboard))

	c := u.cluster(local.Options{Nodes: 3})
	ask, round := u.prometheus(c), 0
	await := func(query, label string, wanted func(string) bool) {
		u.eventually("there is data for "+query, func() bool {
			if slices.ContainsFunc(ask(query, label), wanted) {
				return true
			}
			round++
			paid := history(fmt.Sprint("paid", round), 10)
			dropped := fmt.Sprintf(`{"entity":"parcel","key":"lost%d","source":"s","seq":1,"dropped":true}`, round)
			u.run(0, histories(fmt.Sprint("unpaid", round), 1)+strings.Join(paid[:], "")+dropped, "emit", "-")
			return false
		})
	}
	anyValue := func(string) bool { return true }
	for _, variable := range dashboard.Templating.List[1:] {
		parts := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query)
		await(parts[1], parts[2], anyValue)
	}
	queries := map[string]string{}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[panel.Title] = target.Expr
			await(target.Expr, "", anyValue)
			for _, label := range regexp.MustCompile(`\{\{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				await(target.Expr, label[1], anyValue)
			}
		}
	}

	shows := func(panel, label, pattern string) {
		await(queries[panel], label, regexp.MustCompile(pattern).MatchString)
	}
	shows("Violated a minute", "rule", `^duty-covered .*[1-9]`)
	shows("Triggers never seen", "", `^1$`)
	shows("Nodes down", "", `^0$`)
	c.Nodes[2].Kill()
	shows("Nodes down", "", `^1$`)
	shows("Shards short of copies", "", `^[1-9]`)
}
