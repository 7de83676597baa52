package walletapi_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/testenv"
)

// startTokenCounter starts a mock that counts the requests with the bearer token "secret".
func startTokenCounter(t *testing.T) (url string, requestCount *atomic.Int32) {
	requestCount = new(atomic.Int32)
	mock := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "Bearer secret" {
			requestCount.Add(1)
		}
		fmt.Fprint(response, `{"saved":1}`)
	}))
	t.Cleanup(mock.Close)
	return mock.URL, requestCount
}

func TestManualExamplesSendNoTokenToAProxy(t *testing.T) {
	testenv.RequireProgram(t, "curl")
	manual, err := os.ReadFile("../../docs/http-api.md")
	requireNoError(t, err)
	directory := t.TempDir()
	for _, name := range []string{"payer", "payee"} {
		requireNoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(directory, name, "api.token"), []byte("secret\n"), 0o600))
	}
	for _, example := range []struct{ language, interpreter, suffix string }{
		{"sh", "bash", ""}, {"python", "python3", "receive_payment('payment', 'order', 1)"},
	} {
		daemonURL, directCount := startTokenCounter(t)
		proxyURL, proxiedCount := startTokenCounter(t)
		code := regexp.MustCompile("(?s)```" + example.language + "\n(.*?)```").FindSubmatch(manual)[1]
		script := strings.ReplaceAll(string(code), "http://127.0.0.1:7480", daemonURL) + example.suffix
		command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, example.interpreter), "-c", script)
		command.Dir = directory
		command.Env = []string{"PATH=" + os.Getenv("PATH"), "http_proxy=" + proxyURL, "ALL_PROXY=" + proxyURL}
		runCommand(t, command)
		if proxiedCount.Load() != 0 || directCount.Load() == 0 {
			t.Errorf("the %s example sent %d tokens to the proxy and %d to the daemon, expected only the latter",
				example.language, proxiedCount.Load(), directCount.Load())
		}
	}
}
