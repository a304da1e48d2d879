package api

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The data of releases 0.1 and 0.2 still opens, but their programs are no longer served. See journal/old-programs.md.

// outdatedClient matches the User-Agent of their Python clients and agents. Any other, or none, is served.
var outdatedClient = regexp.MustCompile(`^logitx-python($|/0\.[12]\.)`)

// checkClient passes over Go programs, such as "logitx site add" and "logitx doctor". They say nothing of what the site runs.
func (a *API) checkClient(c node.Caller, userAgent string) error {
	if strings.HasPrefix(userAgent, "Go-http-client/") {
		return nil
	}
	return a.node.CheckClient(c, outdatedClient.MatchString(userAgent))
}

// towardsFinalizing has the requests other than reads that a cluster below level 2 still takes.
var towardsFinalizing = []string{
	"PUT /v1/upgrade", "PUT /v1/backup/saved", "PUT /v1/open", "PUT /v1/nodes/{name}", "DELETE /v1/nodes/{name}",
	overrideRoute, vouchRoute, "PUT " + wire.RecoveryPath + "{hash}",
}

// checkLevelServes lets an operator see, back up, mend and finalize a cluster of any level. All else needs level 2.
func (a *API) checkLevelServes(rt route, c node.Caller) error {
	isMember := c.Role == wire.RoleSite || c.Role == wire.RoleReader
	if !isMember && (strings.HasPrefix(rt.pattern, http.MethodGet) || slices.Contains(towardsFinalizing, rt.pattern)) {
		return nil
	}
	return a.node.CheckLevelServes(c)
}
