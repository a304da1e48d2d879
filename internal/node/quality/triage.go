package quality

import (
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// ClassAUROCs measures a model's predictions for the validation set in each class that it answers.
func ClassAUROCs(content wire.Content, labels []byte, classes int) []prediction.AUROC {
	predictions, truth := matrix{content.Values(classes), classes}, matrix{labels, classes}
	aurocs := make([]prediction.AUROC, classes)
	for class, code := range content.Positives(classes) {
		aurocs[class] = prediction.NoAUROC
		if code != 0 {
			aurocs[class] = valuesAUROC(truth.row(class), predictions.row(class))
		}
	}
	return aurocs
}
