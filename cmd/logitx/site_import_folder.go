package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/logitx/internal/cli/sitelist"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

// A holder is the site that a code or a credentials file is for.
type holder struct {
	name, exchange, ca string
	isCode             bool
}

func holderOf(path string) (holder, error) {
	if credentials, err := config.LoadCredentials(path); err == nil && credentials.Exchange != nil {
		return holder{credentials.Name, credentials.Exchange.Name, credentials.CA, false}, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return holder{}, err
	}
	code, err := wire.ParseCode(string(text))
	return holder{code.Name, code.Exchange, code.CA, true}, err
}

func (s siteImport) isOwn(h holder) bool {
	return h.exchange == s.exchange && mayBeOneCluster(h.ca, s.c.Credentials().CA)
}

// mayBeOneCluster takes two lists of authorities. A cluster keeps its own for good, and may gain those of its public certificates.
func mayBeOneCluster(a, b string) bool {
	certificates := strings.SplitAfter(a, "-----END CERTIFICATE-----")
	return a == "" || b == "" || slices.ContainsFunc(certificates, func(c string) bool {
		c = strings.TrimSpace(c)
		return c != "" && strings.Contains(b, c)
	})
}

// chooseFolder moves the import into a folder of its exchange's name, if the given one has another exchange's files for its sites.
// It stays there once those have been sent and deleted, so that a repeat finds its own.
func (s *siteImport) chooseFolder(plan sitelist.Plan) {
	inner := *s
	inner.dir = filepath.Join(s.dir, s.exchange)
	isOfAnother := func(h holder) bool { return h.exchange != s.exchange }
	if s.hasFile(plan, isOfAnother) || inner.hasFile(plan, s.isOwn) && !s.hasFile(plan, s.isOwn) {
		fmt.Fprintf(s.progress, "logitx: the files for %s go to %s, apart from those of other exchanges\n", s.exchange, inner.dir)
		*s = inner
	}
}

func (s siteImport) hasFile(plan sitelist.Plan, wanted func(holder) bool) bool {
	for _, site := range plan.Sites {
		if h, err := holderOf(s.path(site.Name)); err == nil && wanted(h) {
			return true
		}
	}
	return false
}
