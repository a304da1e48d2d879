package exchange

import (
	"github.com/lanternway/logitx/internal/wire"
)

// FewestInParallel lets a test choose whether steps are shared among workers.
var FewestInParallel = &fewestInParallel

// Words has the functions of package wording, for the tests inside this package, which cannot import it. See words_test.go.
var Words struct {
	Quality, Figures func(*Exchange) wire.Quality
	WarnedSites      func(*Exchange) ([]string, map[wire.WarningKind]int)
	SiteStatus       func(e *Exchange, id uint32) wire.SiteStatus
	SiteStatusOf     func(e *Exchange, id uint32, revision uint64) wire.SiteStatus
}
