package exchange_test

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
)

func init() {
	exchange.Words.Quality = wording.Quality
	exchange.Words.Figures = wording.Figures
	exchange.Words.WarnedSites = wording.WarnedSites
	exchange.Words.SiteStatus = wording.SiteStatus
	exchange.Words.SiteStatusOf = wording.SiteStatusOf
}
