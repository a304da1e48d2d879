package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestARequestThatNamesAnotherExchangeHasNoEffect(t *testing.T) {
	t.Parallel()
	c := cluster.StartTest(t, cluster.Options{Nodes: 1})
	r := newUploadRig(t, c.Admin(), "own")
	newUploadRig(t, c.Admin(), "other")

	for name, status := range map[string]int{"other": http.StatusForbidden, "unknown": http.StatusNotFound} {
		for route, body := range map[string]string{
			"/models":      `{"above": 0, "models": [{"id": 7, "revision": 5000001, "generation": 1}]}`,
			"/assignments": `{"shards": 1}`,
		} {
			if resp, answer := r.do(0, "POST", "/v1/exchanges/"+name+route, []byte(body)); resp.StatusCode != status {
				t.Errorf("POST %s of exchange %s: %s", route, name, answer)
			}
		}
	}

	_, answer := r.do(0, "POST", "/models", []byte(`{"above": 0, "models": [{"id": 8, "revision": 1, "generation": 1}]}`))
	if !strings.Contains(string(answer), `{"revision":1,"known":false}`) {
		t.Errorf("the site's first model was not given the revision that it asked for: %s", answer)
	}
	_, answer = r.do(0, "POST", "/assignments", nil)
	if _, shards, _ := strings.Cut(string(answer), `"shards":`); strings.Count(shards, ",") != 2 {
		t.Errorf("the site has stated no capacity, but is not given all 3 shards: %s", answer)
	}
	_, answer = r.do(0, "POST", "/assignments", []byte(`{"held": []}`))
	if !strings.Contains(string(answer), `"shards":[]`) {
		t.Errorf("the site holds nothing, but is given shards: %s", answer)
	}
}
