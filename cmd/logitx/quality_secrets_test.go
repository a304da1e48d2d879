package main

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func TestNeitherAViewerNorAWithdrawnSiteLearnsValidationLabels(t *testing.T) {
	d := newDesk(t)
	d.dev("")
	x := d.groupedExchange()
	d.write("labels.csv", strings.Replace(d.read("labels.csv"), "ward 0\n", "isolation\n", 1))
	d.run("exchange replace-validation xray --set initial --groups unit" + fromTable)
	d.run("user add nurse --role viewer --out viewer.json")
	for file, wantCases := range map[string]uint32{"admin.json": 1, "viewer.json": 0} {
		q := parse[wire.Quality](d.run("exchange quality xray --json --credentials " + file))
		if lone := q.Groupings[0].Groups[0]; lone.Items != 1 || lone.Classes[0].Positives+lone.Classes[0].Negatives != wantCases {
			t.Errorf("%s is told %+v", file, lone)
		}
	}

	values := x.task.Honest(1, 0.5)(qualitytest.Validation)
	x.publish("clinic1", func(int) []byte { return values })
	content := wire.NewContent(1, bytes.Repeat([]byte{wire.UndeclaredPositives}, 4), bytes.Repeat(values, 2))
	frame := wire.AppendFrame(nil, wire.Frame{Revision: 1, Content: content}, 4, wire.Plain)
	contest := func() wire.TriageAnswer {
		return parse[wire.TriageAnswer](string(must(x.ask(x.sites["clinic1"], 0, http.MethodPut, client.ExchangePath("xray")+"/triage?set=initial&heads=2", frame))))
	}
	d.run("site withdraw clinic1 --exchange xray")
	if answer := contest(); answer.Scored || answer.Winners != nil {
		t.Errorf("a withdrawn site is told %+v", answer)
	}
	d.run("site withdraw clinic1 --exchange xray --undo")
	if answer := contest(); !answer.Scored || len(answer.Winners) != 2 {
		t.Errorf("a site that has been admitted again is told %+v", answer)
	}
}
