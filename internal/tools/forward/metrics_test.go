package forward

import (
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestMetricsFollowAVerdictThatIsSetAside(t *testing.T) {
	t.Parallel()
	receiver, mended, _ := fussyHook(t, `"P5"`, func(w http.ResponseWriter) { w.WriteHeader(http.StatusInternalServerError) })
	c, registry := configFor(t, 20, receiver), prometheus.NewRegistry()
	c.Metrics = registry
	shows := func(delivered, setAside float64) bool {
		families, err := registry.Gather()
		must(t, err)
		values := map[string]float64{}
		for _, f := range families {
			values[f.GetName()] = f.Metric[0].GetCounter().GetValue() + f.Metric[0].GetGauge().GetValue()
		}
		return values["rove_forward_delivered_total"] == delivered && values["rove_forward_set_aside"] == setAside &&
			values["rove_forward_failures_total"] >= patience-1
	}
	runUntil(t, c, "it was set aside and then delivered", func() bool {
		mended.CompareAndSwap(false, shows(19, 1))
		return shows(20, 0)
	})
}
