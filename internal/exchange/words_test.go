package exchange_test

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

func init() {
	exchange.Words.Quality = wording.Quality
	exchange.Words.Figures = func(e *exchange.Exchange) wire.Quality { return wording.Figures(e, e.Totals()) }
	exchange.Words.FiguresOf = wording.Figures
	exchange.Words.SiteStatus = wording.SiteStatus
	exchange.Words.SiteStatusOf = wording.SiteStatusOf
}
