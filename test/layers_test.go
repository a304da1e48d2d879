package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/lanternway/logitx/"

// layers are the folders of internal/, from the top down.
var layers = []string{
	"cli", "server", "node", "fsm", "payload", "ledger", "network", "disk", "config", "exchange", "consensus", "wire", "base",
}

// layerOf is -1 for a package that is in none of the layers.
func layerOf(pkg string) int {
	folder, _, _ := strings.Cut(strings.TrimPrefix(pkg, module+"internal/"), "/")
	return slices.Index(layers, folder)
}

func TestTheShippedBinaryImportsOnlyDownwards(t *testing.T) {
	list, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"cmd/logitx").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(list)) {
		pkg, imports, _ := strings.Cut(line, " ")
		for imported := range strings.FieldsSeq(imports) {
			from, to := layerOf(pkg), layerOf(imported)
			switch {
			case !strings.HasPrefix(imported, module):
			case to < 0:
				t.Errorf("%s imports %s, which is in no layer", pkg, imported)
			case to < from:
				t.Errorf("%s imports %s, which is above it", pkg, imported)
			case from >= 0 && layers[from] == "ledger" && layers[to] == "exchange":
				t.Errorf("%s imports %s, but the ledger must not know the rules", pkg, imported)
			}
		}
	}
}
