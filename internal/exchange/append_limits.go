package exchange

import (
	"fmt"

	"github.com/lanternway/logitx/internal/wire"
)

// CheckAppend refuses classes that would take an exchange past a limit which it could not have been created beyond.
//
// A node asks before it proposes the change. The rules do not, since a restore must be able to repeat any append that was once made.
func (e *Exchange) CheckAppend(c *wire.ExchangeChange) *wire.Refusal {
	next := wire.Shape{Classes: len(e.settingsAfter(c).Classes), Items: e.ValidationShape().Items}
	if next.Classes == len(e.Classes) || next.Classes > MaxClasses {
		return nil // the rules decide
	}
	if next.Values() > maxValues {
		refusal := wire.Refuse(wire.Malformed, "with %d classes, the %d validation items would have more than 1,048,576 labels", next.Classes, next.Items)
		refusal.Next = fmt.Sprintf(`first give the exchange a set of at most %d items, with "logitx exchange replace-validation"`, maxValues/next.Classes)
		return refusal
	}
	if e.itemsToThin(next)*next.Classes > wholePredictionsBytes { // level 1 would keep them all
		return e.state.Require(wire.Level2, "appending so many classes to the scores of so many sites")
	}
	return nil
}

// itemsToThin counts the items of all sites' predictions that there is no room for once the validation set has this shape.
func (e *Exchange) itemsToThin(next wire.Shape) (items int) {
	for id := range uint32(len(e.Sites)) {
		p := e.Sites[id].predictions
		if p == nil {
			continue
		}
		items += max(len(p.Values)/len(e.Classes)-e.keptItemsOf(next, id), 0)
		for _, sample := range p.Earlier {
			items += max(len(sample.Values)/len(e.Classes)-e.earlierItems(id, next.Classes), 0)
		}
	}
	return items
}
