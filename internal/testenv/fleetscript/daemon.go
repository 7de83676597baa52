package fleetscript

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
)

type daemonKey struct{}

// daemon is the last "wallet serve" that a script has started.
type daemon struct {
	command    *exec.Cmd
	url, token string
}

func getDaemon(script *testscript.TestScript) *daemon { return script.Value(daemonKey{}).(*daemon) }

// startDaemon implements "start-daemon DIRECTORY", which runs "wallet serve" with its log in daemon.log.
func startDaemon(script *testscript.TestScript, arguments []string) {
	logFile, err := os.Create(script.MkAbs("daemon.log"))
	script.Check(err)
	defer logFile.Close()
	command := newCommand(script, "wallet", "serve", "--dir", arguments[0], "--listen", "127.0.0.1:0", "--json")
	command.Stderr = logFile
	output, err := command.StdoutPipe()
	script.Check(err)
	script.Check(command.Start())
	script.Defer(func() { _, _ = command.Process.Kill(), command.Wait() })
	defer time.AfterFunc(longTimeout, func() { _ = command.Process.Kill() }).Stop()
	var listener struct {
		URL string `json:"url"`
	}
	if err := json.NewDecoder(output).Decode(&listener); err != nil {
		script.Fatalf("wallet serve printed no URL: %v\n%s", err, script.ReadFile("daemon.log"))
	}
	token := strings.TrimSpace(script.ReadFile(filepath.Join(arguments[0], "api.token")))
	*getDaemon(script) = daemon{command, listener.URL, token}
}

// stopDaemon implements "stop-daemon", which sends SIGTERM and requires exit code 0.
func stopDaemon(script *testscript.TestScript, _ []string) {
	command := getDaemon(script).command
	script.Check(command.Process.Signal(syscall.SIGTERM))
	script.Check(command.Wait())
}

// requireAPIStatus implements "call-api STATUS[|STATUS...] PATH [OPTION...]", which prints the response's body.
// The request is a GET, or a POST if it has a body. The options are:
//
//	json=TEXT      a JSON body, which may be empty
//	payment=FILE   a body of plain text
//	key=KEY        the idempotency key
//	token=TOKEN    the token, instead of api.token
func requireAPIStatus(script *testscript.TestScript, arguments []string) {
	status, body := callAPI(script, arguments[1:])
	fmt.Fprint(script.Stdout(), body)
	if !slices.Contains(strings.Split(arguments[0], "|"), strconv.Itoa(status)) {
		script.Fatalf("status is %d, expected %s", status, arguments[0])
	}
}

// repeatAPICall implements "call-api-times COUNT PATH [OPTION...]". It requires status 200 COUNT times,
// with "{n}" in the options replaced by 1 to COUNT, and prints the last body.
func repeatAPICall(script *testscript.TestScript, arguments []string) {
	count, err := strconv.Atoi(arguments[0])
	script.Check(err)
	var body string
	for number := 1; number <= count; number++ {
		var request []string
		for _, argument := range arguments[1:] {
			request = append(request, strings.ReplaceAll(argument, "{n}", strconv.Itoa(number)))
		}
		body = requireSuccess(script, request...)
	}
	fmt.Fprint(script.Stdout(), body)
}

// closeHostedGap implements "close-hosted-gap ID", which is [closeGap] for an account of the running host.
func closeHostedGap(script *testscript.TestScript, arguments []string) {
	requireSuccess(script, "/v1/host/rotate", `json={"restored":true}`)
	path := "/wallets/" + arguments[0] + "/v1/gap"
	restoreID := parseRestoreID(script, requireSuccess(script, path))
	requireSuccess(script, path+"/acknowledge", fmt.Sprintf(`json={"restore_id":%q}`, restoreID))
}

// requireSuccess is [callAPI] for a request that must get status 200.
func requireSuccess(script *testscript.TestScript, arguments ...string) (body string) {
	status, body := callAPI(script, arguments)
	if status != http.StatusOK {
		script.Fatalf("%v got status %d, expected 200: %s", arguments, status, body)
	}
	return body
}

// callAPI sends the request that a path and the options of [requireAPIStatus] describe.
func callAPI(script *testscript.TestScript, arguments []string) (status int, body string) {
	method, header, content, token := http.MethodGet, http.Header{}, "", ""
	for _, option := range arguments[1:] {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "json":
			method, content = http.MethodPost, value
		case "payment":
			method, content = http.MethodPost, script.ReadFile(value)
			header.Set("Content-Type", "text/plain")
		case "key":
			header.Set("Idempotency-Key", value)
		case "token":
			token = strings.TrimSpace(value)
			if token == "" {
				script.Fatalf("option token is empty")
			}
		default:
			script.Fatalf("unknown option %q, expected json, payment, key or token", name)
		}
	}
	header.Set("Authorization", "Bearer "+cmp.Or(token, getDaemon(script).token))
	request, err := http.NewRequest(method, getDaemon(script).url+arguments[0], strings.NewReader(content))
	script.Check(err)
	request.Header = header
	status, body, err = sendRequest(request, 2*longTimeout)
	script.Check(err)
	return status, body
}

// sendRequest uses a connection of its own, and no proxy.
func sendRequest(request *http.Request, timeout time.Duration) (status int, body string, err error) {
	client := http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, "", err
	}
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), errors.Join(err, response.Body.Close())
}
