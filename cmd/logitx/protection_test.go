package main

import (
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAClassWithFewAuditCasesIsSaidToBeWeaklyProtected(t *testing.T) {
	for cases, wanted := range map[uint32]bool{4: true, 15: false} {
		q := wire.Quality{AuditItemsNeeded: 300, Classes: []wire.ClassQuality{
			{Class: "common", Protected: true, AuditItems: 400, AuditPositives: 80},
			{Class: "hernia", Protected: true, AuditItems: 400, AuditPositives: cases},
		}}
		var said strings.Builder
		printProtection(&said, &wire.Exchange{}, &q)
		if strings.Contains(said.String(), "harm: hernia (4).") != wanted || strings.Contains(said.String(), "weak") != wanted {
			t.Errorf("with %d cases: %s", cases, &said)
		}
	}
}
