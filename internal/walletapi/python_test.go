package walletapi_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/routers/legacy"

	"example.com/lodestone/internal/localfleet"
)

var walletPrefixPattern = regexp.MustCompile(`^/(wallets|closed-accounts)/[^/]+`)

// exchange is one request and response that testdata/client.py recorded.
type exchange struct {
	Method, URL       string
	Status            int
	MediaType         string `json:"media_type"`
	Request, Response any
}

// TestPythonClient runs testdata/test_api.py against real processes, and then
// checks everything that the daemons answered against openapi.yaml.
func TestPythonClient(t *testing.T) {
	directory := t.TempDir()
	binary, exchangePath := filepath.Join(directory, "lodestone"), filepath.Join(directory, "exchanges.jsonl")
	runCommand(t, exec.Command("go", "build", "-o", binary, "example.com/lodestone/cmd/lodestone"))
	servers, err := localfleet.Create(filepath.Join(directory, "fleet"), localfleet.Options{Binary: binary})
	requireNoError(t, err)
	defer servers.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, servers.Start())
	requireNoError(t, servers.WaitUntilServing(ctx))

	python := exec.Command("python3", "-B", "testdata/test_api.py", "--verbose")
	python.Env = append(os.Environ(), "LODESTONE_BINARY="+binary, "LODESTONE_FLEET="+servers.Directory, "LODESTONE_EXCHANGES="+exchangePath)
	runCommand(t, python)
	checkExchanges(t, exchangePath)
}

func runCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	output, err := command.CombinedOutput()
	t.Logf("%s\n%s", command, output)
	requireNoError(t, err)
}

// checkExchanges requires every response and accepted request to match its schema, and a success of every operation.
func checkExchanges(t *testing.T, path string) {
	description := loadDescription(t)
	description.Servers = nil
	router, err := legacy.NewRouter(description)
	requireNoError(t, err)
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	succeededPaths := map[string]bool{}
	for line := range strings.Lines(string(content)) {
		var item exchange
		requireNoError(t, json.Unmarshal([]byte(line), &item))
		if item.Status != http.StatusOK {
			checkContent(t, item, description.Components.Responses["ErrorReply"].Value.Content[item.MediaType], item.Response)
			continue
		}
		route, _, err := router.FindRoute(httptest.NewRequest(item.Method, walletPrefixPattern.ReplaceAllString(item.URL, ""), nil))
		requireNoError(t, err)
		succeededPaths[route.Path] = true
		checkContent(t, item, route.Operation.Responses.Status(item.Status).Value.Content[item.MediaType], item.Response)
		if item.Request != nil {
			checkContent(t, item, route.Operation.RequestBody.Value.Content["application/json"], item.Request)
		}
	}
	for path := range description.Paths.Map() {
		if !succeededPaths[path] {
			t.Errorf("no request to %s succeeded", path)
		}
	}
}

func checkContent(t *testing.T, item exchange, content *openapi3.MediaType, value any) {
	t.Helper()
	if content == nil {
		t.Errorf("%s %s: status %d with media type %s is not described", item.Method, item.URL, item.Status, item.MediaType)
	} else if err := content.Schema.Value.VisitJSON(value); err != nil {
		t.Errorf("%s %s: %v", item.Method, item.URL, err)
	}
}
