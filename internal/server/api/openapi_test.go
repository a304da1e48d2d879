package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/wire"
)

// The answers of a running node are held to the same file in cmd/logitx.
func TestOpenAPIHasExactlyTheseRoutesAndReasons(t *testing.T) {
	spec, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err == nil {
		err = spec.Validate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	var described, served []string
	for path, item := range spec.Paths.Map() {
		for method, operation := range item.Operations() {
			described = append(described, fmt.Sprint(method, " ", path, " ", operation.Extensions["x-roles"]))
		}
	}
	for _, rt := range new(API).routes() {
		served = append(served, fmt.Sprint(rt.pattern, " ", rt.roles))
	}
	for _, reason := range spec.Components.Schemas["Refusal"].Value.Properties["reason"].Value.Enum {
		described = append(described, reason.(string))
	}
	for _, reason := range wire.Reasons() {
		served = append(served, string(reason))
	}
	slices.Sort(described)
	slices.Sort(served)
	if diff := cmp.Diff(described, served); diff != "" {
		t.Errorf("-docs/openapi.yaml +served:\n%s", diff)
	}
}
