package labels

import "github.com/lanternway/logitx/internal/cli/sheet"

func (s Set) aliasOr(find func(sheet.Row) (uint64, bool), row sheet.Row, key int) (uint64, bool) {
	if s.Alias != nil {
		if item, found := s.Alias(row.Cell(key)); found {
			return item, true
		}
	}
	return find(row)
}
