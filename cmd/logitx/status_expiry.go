package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/wire"
)

// noteExpiry says so if certificates that have expired are why nodes cannot be reached. Connections outlive
// their certificates, so such a cluster can look well in part until its nodes next restart.
//
// distrusted has, by node, why this command refuses its certificate, if it does. The nodes' own reasons come only as text.
func noteExpiry(s *wire.Status, distrusted []error) {
	var expired []string
	for i, n := range s.Nodes {
		why := n.Why
		if i < len(distrusted) && distrusted[i] != nil {
			why += distrusted[i].Error()
		}
		if strings.Contains(why, "x509: certificate has expired") {
			expired = append(expired, cmp.Or(n.Name, n.Address))
		}
		if strings.Contains(why, "tls: expired certificate") { // that node has refused the one which answers
			expired = append(expired, s.Node)
		}
	}
	if len(expired) == 0 {
		return
	}
	slices.Sort(expired)
	note := fmt.Sprintf("The certificates of %s have expired, so no new connection reaches them. If the clocks are right, run `logitx renew` "+
		"and copy the files out, or renew any certificate of your own. That needs no restart.", strings.Join(slices.Compact(expired), " and "))
	s.Summary = slices.Insert(s.Summary, min(1, len(s.Summary)), note)
}
