package api

import (
	"net/http"
	"strconv"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) siteStatus(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	siteStatus, err := a.node.SiteStatus(c)
	return reply(w, siteStatus, err)
}

func (a *API) agentReport(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	const maxBytes = 1024
	var report wire.Report
	if err := readJSON(w, r, maxBytes, &report); err != nil {
		return err
	}
	report, err := report.Checked()
	if err != nil {
		return err
	}
	// The report spreads to all nodes, so this one must know that the token still holds.
	if err := a.node.Read(c, func(*exchange.Exchange) error { return nil }); err != nil {
		return err
	}
	a.node.Recent.Reported(a.node.ActivityKey(c.Of), c.Name, report)
	return noContent(w, nil)
}

func (a *API) models(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var models wire.Models
	if err := readJSON(w, r, maxSiteBody, &models); err != nil {
		return err
	}
	models.AboveIsParent = r.URL.Query().Get("parent") == "above"
	siteMs, _ := strconv.ParseInt(r.URL.Query().Get("clock_ms"), 10, 54) // ParseMade refuses a bad one
	models.AskedAtMs = a.node.UnixMsBeside(siteMs)
	models.SiteClockMs = siteMs
	made, refusal := wire.ParseMade(r.URL.Query().Get("made"), r.URL.Query().Get("clock_ms"), models.AskedAtMs)
	if refusal != nil {
		return refusal
	}
	models.Made = made
	numbering, err := a.node.NumberModels(c, models)
	return reply(w, numbering, err)
}

func (a *API) assignments(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var stated wire.Capacity
	if r.ContentLength != 0 {
		if err := readJSON(w, r, maxSiteBody, &stated); err != nil {
			return err
		}
	}
	if err := a.reserveForShards(w, c, bytesPerShardNumber); err != nil {
		return err
	}
	assignments, err := a.node.Assign(c, stated)
	return reply(w, assignments, err)
}

func (a *API) lookups(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var l wire.Lookups
	if err := readJSON(w, r, maxSiteBody, &l); err != nil {
		return err
	}
	if len(l.Uploads) > wire.MaxLookups {
		return wire.Refuse(wire.TooLarge, "%d lookups; the limit is %d", len(l.Uploads), wire.MaxLookups).With("limit", wire.MaxLookups)
	}
	answers, err := a.node.Lookup(c, l.Uploads)
	for i, answer := range answers {
		if answer.Refusal != nil && answer.Refusal.Reason == wire.UnknownShard {
			answers[i].Refusal = untilAppended(answer.Refusal)
		}
	}
	return reply(w, wire.Answers{Answers: answers}, err)
}

func (a *API) revisionReceipts(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	revision, err := pathNumber(r, "revision", 53)
	if err != nil {
		return err
	}
	if err := a.reserveForShards(w, c, bytesPerAnswer); err != nil {
		return err
	}
	answers, err := a.node.RevisionReceipts(c, revision)
	return reply(w, wire.Answers{Answers: answers}, err)
}
