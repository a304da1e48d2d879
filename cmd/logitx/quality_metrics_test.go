package main

import (
	"net/http"
	"strings"
	"testing"
)

// One NaN makes NaN of every average over it, so an alert on that average stays silent.
func TestAFigureThatCannotBeHadIsLeftOutOfTheMetrics(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	x := d.modelledExchange()
	metrics := string(must(x.ask(x.admin, 0, http.MethodGet, "/metrics", nil)))
	d.contains("the metrics", metrics, `logitx_sites_with_warnings{exchange="xray"} 0`)
	for line := range strings.Lines(metrics) {
		if strings.HasPrefix(line, "logitx_") && (strings.HasSuffix(line, " NaN\n") || strings.HasSuffix(line, "Inf\n") || strings.Contains(line, "auroc")) {
			t.Errorf("before any upload, the metrics have %s", line)
		}
	}
}
