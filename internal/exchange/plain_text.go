package exchange

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/lanternway/logitx/internal/wire"
)

// CheckText refuses a class or a region whose name could pass for further lines of a command's output.
// A node asks before it proposes the operation. The rules do not, since old logs may have such names.
func (a *AdminOp) CheckText() *wire.Refusal {
	var names []string
	switch {
	case a.Create != nil:
		names = a.Create.Classes
	case a.Change != nil:
		names = a.Change.AddClasses
	case a.Amend != nil && a.Amend.Region != nil:
		names = []string{*a.Amend.Region}
	case a.Enrol != nil:
		for _, member := range a.Enrol.List {
			names = append(names, member.Region)
		}
	}
	for _, name := range names {
		if strings.ContainsFunc(name, unicode.IsControl) {
			return wire.Refuse(wire.Malformed, "%.80q has a line break or another control character, which no class or region may have", name)
		}
	}
	return nil
}

// FirstFew joins the first few of some phrases, for a warning, a line of status or a refusal.
func FirstFew(phrases []string) string {
	const most = 5
	if len(phrases) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(phrases[:most], ", "), len(phrases)-most)
	}
	return strings.Join(phrases, ", ")
}
