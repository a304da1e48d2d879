package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/wire"
)

const openAPIFile = "../../docs/openapi.yaml"

// withExamples makes the cluster that the examples of the OpenAPI description speak of.
func (d desk) withExamples() {
	d.dev("")
	d.write("labels.npy", validationLabels)
	d.run("exchange create xray --classes a,b,c --shards 51 --items-per-shard 4 --validation-labels labels.npy")
	d.run("exchange create ct --classes a,b,c --shards 51 --items-per-shard 4")
	for _, who := range []string{
		"site add clinic-7 --exchange xray --out site.json", "site add clinic-8 --exchange xray --out neighbour.json",
		"site add clinic-7 --exchange ct --out outside-site.json", "site add gone --exchange xray --out revoked.json",
		"reader add student --exchange xray --out reader.json", "reader add auditor --exchange xray --out auditor.json",
		"reader add student --exchange ct --out outside-reader.json", "site revoke gone --exchange xray",
	} {
		d.run(who)
	}
	d.upload(d.client("site.json"), 0, 0, 1)
}

// tour sends the description's own examples, and holds every answer to it.
type tour struct {
	desk
	spec   *openapi3.T
	sender *client.Client
	http   *http.Client
}

func newTour(t *testing.T) tour {
	d := newDesk(t)
	d.withExamples()
	site := d.client("site.json")
	transport := &http.Transport{TLSClientConfig: must(client.TLSConfig(site.Credentials())), MaxIdleConnsPerHost: 64}
	t.Cleanup(transport.CloseIdleConnections)
	return tour{d, must(openapi3.NewLoader().LoadFromFile(openAPIFile)), site, &http.Client{Transport: transport}}
}

// routes has those that change something first, so that the others have more to show. Deleting the exchange and replacing the administrator's token come last.
func (t tour) routes() (routes []*routers.Route) {
	for path, item := range t.spec.Paths.Map() {
		for method, operation := range item.Operations() {
			routes = append(routes, &routers.Route{Spec: t.spec, Path: path, PathItem: item, Method: method, Operation: operation})
		}
	}
	rank := func(r *routers.Route) int {
		return cmp.Or(map[string]int{"/v1/admin/token": 3}[r.Path], map[string]int{"deleteExchange": 2}[r.Operation.OperationID], map[string]int{http.MethodGet: 1}[r.Method])
	}
	// The log backup is stopped straight after the example has begun it, or every later command would wait for it.
	late := func(r *routers.Route) int { return map[string]int{"stopLogBackup": 1}[r.Operation.OperationID] }
	slices.SortFunc(routes, func(a, b *routers.Route) int {
		return cmp.Or(rank(a)-rank(b), strings.Compare(a.Path, b.Path), late(a)-late(b), strings.Compare(a.Method, b.Method))
	})
	return routes
}

func (t tour) route(id string) *routers.Route {
	routes := t.routes()
	return routes[slices.IndexFunc(routes, func(r *routers.Route) bool { return r.Operation.OperationID == id })]
}

func (t tour) token(file string) string { return t.client(file).Credentials().Token }

func (t tour) example(route *routers.Route, token string) *http.Request {
	path := route.Path
	for _, p := range slices.Concat(route.PathItem.Parameters, route.Operation.Parameters) {
		path = strings.ReplaceAll(path, "{"+p.Value.Name+"}", fmt.Sprint(p.Value.Example))
		if p.Value.In == "query" && p.Value.Required {
			path += "?" + p.Value.Name + "=" + strings.Trim(string(must(json.Marshal(p.Value.Example))), "[]")
		}
	}
	var body []byte
	header := http.Header{}
	if b := route.Operation.RequestBody; b != nil {
		for media, content := range b.Value.Content {
			header.Set("Content-Type", media)
			if body = must(json.Marshal(content.Example)); media == wire.MediaUploads {
				body = frame(t.sender, 0, 1, 4)
			}
		}
	}
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	r := must(http.NewRequestWithContext(t.Context(), route.Method, t.sender.Credentials().Addresses[0]+path, bytes.NewReader(body)))
	if signer, err := config.LoadSigner(t.dir); err == nil {
		header.Set(wire.SignatureHeader, must(signer.Sign(wire.WholeRequest(r, token, body))))
	}
	r.Header = header
	return r
}

// send returns the first answer that is final.
func (t tour) send(route *routers.Route, r *http.Request) (resp *http.Response, body []byte) {
	t.Helper()
	await(t.T, "a final answer", func() bool {
		r.Body = must(r.GetBody())
		resp = must(t.http.Do(r))
		defer resp.Body.Close()
		body = must(io.ReadAll(resp.Body))
		if err := t.conforms(route, r, resp, body); err != nil {
			t.Errorf("%s %s answered %d, %.500q: %v", r.Method, r.URL.Path, resp.StatusCode, body, err)
		}
		return resp.Header.Get("Retry-After") == ""
	})
	return resp, body
}

func (t tour) conforms(route *routers.Route, r *http.Request, resp *http.Response, body []byte) error {
	media := resp.Header.Get("Content-Type")
	err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: r, Route: route},
		Status:                 resp.StatusCode, Header: resp.Header,
		Options: &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: true},
	})
	if err != nil || len(body) == 0 {
		return err
	}
	described := route.Operation.Responses.Status(resp.StatusCode).Value.Content.Get(media)
	if described == nil {
		return fmt.Errorf("%s is not described", media)
	}
	schema := described.Schema.Value
	if media == wire.MediaAnswers {
		schema = t.spec.Components.Schemas["Answer"].Value
	}
	for line := range bytes.Lines(body) {
		if strings.HasSuffix(media, "json") {
			value := parse[any](string(line))
			err = cmp.Or(err, schema.VisitJSON(value), allDescribed(schema, value))
		}
	}
	return err
}

// allDescribed is stricter than the description, which must leave room for later releases.
func allDescribed(schema *openapi3.Schema, value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			err = cmp.Or(err, allDescribed(schema.Items.Value, item))
		}
	case map[string]any:
		properties := propertiesOf(schema)
		for name, v := range value {
			property := cmp.Or(properties[name], schema.AdditionalProperties.Schema)
			if property == nil {
				return fmt.Errorf("the property %q is not described", name)
			}
			err = cmp.Or(err, allDescribed(property.Value, v))
		}
	}
	return err
}

func propertiesOf(schema *openapi3.Schema) openapi3.Schemas {
	all := openapi3.Schemas{}
	maps.Copy(all, schema.Properties)
	for _, part := range schema.AllOf {
		maps.Copy(all, propertiesOf(part.Value))
	}
	return all
}
