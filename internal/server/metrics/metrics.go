// Package metrics is what a node tells Prometheus. No label names a site, so the number of series stays small
// and monitoring learns nothing about who takes part.
package metrics

import (
	"bytes"
	"maps"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/wire"
)

const namespace = "logitx"

// waits has a bound at 1 s, the target, and at 3 s, the longest that a failover may take.
var waits = []float64{.002, .005, .01, .025, .05, .1, .25, .5, 1, 3, 10}

// scrapesAtOnce bounds the processor time that callers of the monitoring port can take.
const scrapesAtOnce = 2

// Metrics counts one node's work, and serves it over HTTP.
type Metrics struct {
	// Panics keeps a panic in the reading of some values from failing the scrape, which has to tell of that panic.
	Panics *panics.Catcher

	registry *prometheus.Registry
	// scrapes has a place for each scrape that is being worked out.
	scrapes chan struct{}

	receipts       prometheus.Histogram
	uploadRefusals *prometheus.CounterVec
	requests       *prometheus.HistogramVec
	refusals       *prometheus.CounterVec
}

// New starts every count at zero.
func New() *Metrics {
	r := prometheus.NewRegistry()
	r.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	auto := promauto.With(r)
	m := &Metrics{
		registry: r,
		scrapes:  make(chan struct{}, scrapesAtOnce),
		receipts: auto.NewHistogram(prometheus.HistogramOpts{
			Namespace: namespace, Name: "receipt_wait_seconds", Buckets: waits,
			Help: "From an upload's arrival to its receipt, retries included.",
		}),
		uploadRefusals: auto.NewCounterVec(prometheus.CounterOpts{
			Namespace: namespace, Name: "upload_refusals_total", Help: "Uploads that were answered with a refusal.",
		}, []string{"reason"}),
		requests: auto.NewHistogramVec(prometheus.HistogramOpts{
			Namespace: namespace, Name: "request_seconds", Buckets: waits,
			Help: "Requests that were not refused. One for uploads lasts as long as its site keeps it open.",
		}, []string{"route"}),
		refusals: auto.NewCounterVec(prometheus.CounterOpts{
			Namespace: namespace, Name: "request_refusals_total", Help: "Requests that were refused as a whole.",
		}, []string{"reason"}),
	}
	// A series that first appears with its first burst has no rate, and so raises no alert.
	for _, reason := range wire.Reasons() {
		m.refusals.WithLabelValues(string(reason))
		m.uploadRefusals.WithLabelValues(string(reason))
	}
	return m
}

// ServeHTTP answers a scrape. The scrape has its place only while it is worked out and not while it is sent,
// so that callers who do not read cannot take every place.
func (m *Metrics) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.serve(w, r, true) }

// ServeWithoutExchanges leaves out the metrics that name an exchange.
func (m *Metrics) ServeWithoutExchanges(w http.ResponseWriter, r *http.Request) { m.serve(w, r, false) }

func (m *Metrics) serve(w http.ResponseWriter, r *http.Request, withExchanges bool) {
	select {
	case m.scrapes <- struct{}{}:
	case <-r.Context().Done():
		http.Error(w, "the request has ended", http.StatusServiceUnavailable)
		return
	}
	text, err := m.text(withExchanges)
	<-m.scrapes
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	_, _ = w.Write(text) // a caller that has gone will ask again
}

// text gives the metrics in Prometheus's text format.
func (m *Metrics) text(withExchanges bool) ([]byte, error) {
	families, err := m.registry.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		namesExchange := false
		for _, label := range family.GetMetric()[0].GetLabel() { // Gather gives no empty family
			namesExchange = namesExchange || label.GetName() == "exchange"
		}
		if namesExchange && !withExchanges {
			continue
		}
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

// Upload counts the answer to one upload.
func (m *Metrics) Upload(arrived time.Time, refusal *wire.Refusal) {
	if refusal == nil {
		m.receipts.Observe(time.Since(arrived).Seconds())
	} else {
		m.uploadRefusals.WithLabelValues(string(refusal.Reason)).Inc()
	}
}

// Route returns what counts a request to this route, so that no request pays for finding its series.
func (m *Metrics) Route(pattern string) func(began time.Time) {
	series := m.requests.WithLabelValues(pattern)
	return func(began time.Time) { series.Observe(time.Since(began).Seconds()) }
}

// Refused counts a request that was refused as a whole.
func (m *Metrics) Refused(reason wire.Reason) { m.refusals.WithLabelValues(string(reason)).Inc() }

// Watch adds values that are read at each scrape.
func (m *Metrics) Watch(read func(Report)) {
	m.registry.MustRegister(watcher(func(r Report) { _ = m.Panics.Run("the metrics", func() { read(r) }) }))
}

type watcher func(Report)

// Describe names nothing in advance, since which series exist depends on the exchanges.
func (w watcher) Describe(chan<- *prometheus.Desc) {}

func (w watcher) Collect(out chan<- prometheus.Metric) { w(Report{out: out}) }

// Report takes the values of one scrape.
type Report struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

// With adds a label to the values that follow.
func (r Report) With(label, value string) Report {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, r.labels)
	return Report{r.out, labels}
}

// Gauge reports a value that can fall.
func (r Report) Gauge(name, help string, value float64) {
	r.report(name, help, prometheus.GaugeValue, value)
}

// Flag reports 1 or 0.
func (r Report) Flag(name, help string, value bool) {
	r.Gauge(name, help, map[bool]float64{true: 1}[value])
}

// Readiness reports what a node says even when it has stopped doing everything else.
func (r Report) Readiness(ready, diverged bool) {
	r.Flag("ready", "1 while this node is sound and in touch with a majority.", ready)
	r.Flag("diverged", "1 while this node's ledger or state differs from another's, and no majority is on its side.", diverged)
}

// Counter reports a value that only rises while the process lives.
func (r Report) Counter(name, help string, value float64) {
	r.report(name, help, prometheus.CounterValue, value)
}

func (r Report) report(name, help string, kind prometheus.ValueType, value float64) {
	r.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+name, help, nil, r.labels), kind, value)
}
