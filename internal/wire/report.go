package wire

import (
	"regexp"
	"slices"
)

// Report is what a site's agent says of itself, for the operator. It can hold no path, and nothing about patients.
type Report struct {
	Release string `json:"release,omitempty"`
	// Problem is one of AgentProblems, or is empty if all is well.
	Problem string `json:"problem,omitempty"`
}

// AgentProblems say which part of an agent's work needs a person. docs/reference/agent.md explains each.
var AgentProblems = []string{"disk", "items", "model", "cases", "training", "uploads", "stale_model", "approval", "other"}

var releasePattern = regexp.MustCompile(`^[0-9][0-9A-Za-z.+-]{0,31}$`)

// Checked gives the report as it may be shown. A later release's problem that this one does not know becomes "other".
func (r Report) Checked() (Report, error) {
	if !releasePattern.MatchString(r.Release) {
		return Report{}, Refuse(Malformed, "release is %.40q; it takes a version such as 0.4.0", r.Release)
	}
	if r.Problem != "" && !slices.Contains(AgentProblems, r.Problem) {
		r.Problem = "other"
	}
	return r, nil
}
