package walletapi_test

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"example.com/lodestone/internal/walletapi"
	"example.com/lodestone/wallet"
)

// loadDescription returns the validated openapi.yaml, with undescribed fields forbidden.
func loadDescription(t *testing.T) *openapi3.T {
	t.Helper()
	description, err := openapi3.NewLoader().LoadFromData(walletapi.Description)
	requireNoError(t, err)
	requireNoError(t, description.Validate(t.Context()))
	for _, schema := range description.Components.Schemas {
		schema.Value.AdditionalProperties.Has = new(false)
	}
	return description
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireSameElements(t *testing.T, actual, expected []string) {
	t.Helper()
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Fatalf("elements are\n%q\nexpected\n%q", actual, expected)
	}
}

func TestDescriptionListsEveryRouteAndParameter(t *testing.T) {
	var described []string
	for path, item := range loadDescription(t).Paths.Map() {
		for method, operation := range item.Operations() {
			fields := []string{method, path}
			for _, parameter := range operation.Parameters {
				if parameter.Value.In != openapi3.ParameterInPath {
					fields = append(fields, parameter.Value.Name)
				}
			}
			described = append(described, strings.Join(fields, " "))
		}
	}
	requireSameElements(t, described, walletapi.ListOperations())
}

func TestDescriptionListsEveryFieldOfTheBalances(t *testing.T) {
	description := loadDescription(t)
	for path, response := range map[string]any{"/v1/balance": wallet.Balance{}, "/v1/host/balance": wallet.HostBalance{}} {
		var names []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(response)) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
				names = append(names, name)
			}
		}
		schema := description.Paths.Find(path).Get.Responses.Value("200").Value.Content.Get("application/json").Schema
		requireSameElements(t, slices.Collect(maps.Keys(schema.Value.Properties)), names)
	}
}

// Generators such as oapi-codegen give the components of all kinds one namespace.
func TestComponentNamesAreDistinct(t *testing.T) {
	components := loadDescription(t).Components
	names := slices.Concat(slices.Collect(maps.Keys(components.Schemas)), slices.Collect(maps.Keys(components.Parameters)),
		slices.Collect(maps.Keys(components.RequestBodies)), slices.Collect(maps.Keys(components.Responses)))
	requireSameElements(t, names, slices.Compact(slices.Sorted(slices.Values(names))))
}

func TestDescriptionListsEveryErrorCode(t *testing.T) {
	var described []string
	for _, code := range loadDescription(t).Components.Schemas["Error"].Value.Properties["code"].Value.Enum {
		described = append(described, code.(string))
	}
	requireSameElements(t, described, slices.Collect(maps.Keys(walletapi.GetErrorStatuses())))
}

func TestManualListsEveryRouteAndErrorCode(t *testing.T) {
	manual, err := os.ReadFile("../../docs/http-api.md")
	requireNoError(t, err)
	var expected []string
	for code, status := range walletapi.GetErrorStatuses() {
		expected = append(expected, fmt.Sprintf("| %d | `%s` |", status, code))
	}
	for _, operation := range walletapi.ListOperations() {
		expected = append(expected, "| `"+strings.Join(strings.Fields(operation)[:2], " ")+"` |")
	}
	for _, text := range expected {
		if !strings.Contains(string(manual), text) {
			t.Errorf("docs/http-api.md has no row with %s", text)
		}
	}
}
