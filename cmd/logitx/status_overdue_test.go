package main

import (
	"net/http"
	"strings"
	"testing"
)

func TestAnOverdueGenerationIsReportedAndTheAdviceEndsIt(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 1")
	d.withSite()
	d.run("site add absent --exchange xray --out absent.json")
	admin, site := d.client("admin.json"), d.client("site.json")
	awaitGeneration := func(want uint32) {
		await(t, "a later generation", func() bool { return must(admin.Exchange(t.Context(), "xray")).Generation.Generation == want })
	}
	isOnTime := func() bool {
		metrics := must(askNode1(t.Context(), admin, http.MethodGet, "/metrics", nil))
		return strings.Contains(string(metrics), "logitx_generation_overdue_seconds{exchange=\"xray\"} 0\n")
	}
	d.upload(site, 0, 0, 1)
	d.upload(d.client("absent.json"), 0, 0, 1)
	if !isOnTime() {
		t.Error("the first generation is overdue")
	}
	d.fails("exchange set xray --participation 0.5", "whole percentage")
	d.run("exchange set xray --generation 100ms --participation 100%", "once 100% of the sites")
	awaitGeneration(2)
	d.upload(site, 0, 0, 2)

	d.awaitStatus("logitx exchange set xray --participation 50")
	if _, _, err := d.try("status --check"); err == nil || isOnTime() {
		t.Errorf("status --check gives %v, and the metric says that it is on time: %v", err, isOnTime())
	}
	d.run("exchange set xray --participation 50")
	awaitGeneration(3)
	d.run("audit-log", "set the participation to 50%")
}
