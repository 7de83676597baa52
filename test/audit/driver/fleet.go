//go:build linux

package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const serverCount, firstServerPort, firstRelayPort = 25, 7400, 7500

type server struct {
	*program
	index int
	relay *program
	// diskVersion increases before and after each rollback.
	diskVersion atomic.Int32
	// clockOffset is that of the boot and monotonic clocks, in seconds. A reboot changes it.
	clockOffset  int
	snapshotPath string
}

var (
	servers []*server
	// faultyServer lies while isLying is set, and always counts toward the rollback bound. It has the lowest index
	// and the fewest recoveries, which makes it the coordinator, until canFaultyServerRecover is set.
	faultyServer                    *server
	isLying, canFaultyServerRecover atomic.Bool

	fleetPath    = buildPath("fleet/fleet.toml")
	mintKeyPath  = buildPath("fleet/mint-key.toml")
	statusClient = &http.Client{Timeout: time.Second, Transport: &http.Transport{}}
)

func startFleet() {
	requireLodestone("fleet", "init", "--dir", buildPath("fleet"), "--port", fmt.Sprint(firstServerPort),
		"--unit", "USD", "--decimals", "2", "--denominations", "0.01,0.02,0.05,0.10,0.20,0.50,1.00")
	for index := range serverCount {
		port := firstServerPort + 3*index
		servers = append(servers, &server{
			index:   index,
			program: createProgram(fmt.Sprintf("server-%02d", index), port, port+1),
			relay:   createProgram(fmt.Sprintf("relay-%02d", index), firstRelayPort+3*index),
		})
	}
	faultyServer = servers[0]
	runForEach(servers, func(s *server) {
		s.createDisk(buildPath("fleet/%s", s.name))
		directory := buildPath("%s", s.relay.name)
		requireLodestone("relay", "init", "--dir", directory, "--ip", "127.0.0.1",
			"--port", fmt.Sprint(s.relay.ports[0]))
		requireLodestone("server", "certify", "--dir", s.mountPoint,
			"--output", directory+"/relay-certificate.toml", directory+"/relay.toml")
		requireTool("cp", fleetPath, directory)
		s.startServer()
		s.startRelay()
	})
	requireWithin(time.Minute, "all servers serve", func() bool { return areRecovered(servers) })
}

func (s *server) getBinaryPath() string {
	if s == faultyServer && isLying.Load() {
		return *lyingBinaryPath
	}
	return *binaryPath
}

func (s *server) getRuntimeDirectory() string { return buildPath("runtime-%02d", s.index) }

func buildLieEnvironment() []string {
	return []string{"AUDIT_LIES=" + *liePattern, fmt.Sprint("AUDIT_SEED=", createRandom().Uint64())}
}

func (s *server) startServer() {
	requireNoError(os.MkdirAll(s.getRuntimeDirectory(), 0o700))
	s.environment = buildLieEnvironment()
	s.arguments = []string{
		"unshare", "--time", fmt.Sprint("--boottime=", s.clockOffset), fmt.Sprint("--monotonic=", s.clockOffset),
		s.getBinaryPath(), "server", "run", "--dir", s.mountPoint, "--runtime-dir", s.getRuntimeDirectory(),
	}
	s.start()
}

func (s *server) startRelay() {
	s.relay.environment = buildLieEnvironment()
	s.relay.arguments = []string{s.getBinaryPath(), "relay", "run", "--dir", buildPath("%s", s.relay.name)}
	s.relay.start()
}

// fetchStatus returns the body of a status route, or nil unless its status is 200.
func fetchStatus(port int, route string) []byte {
	response, err := statusClient.Get(fmt.Sprintf("http://127.0.0.1:%d%s", port, route))
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return body
}

// metrics maps names without the prefix lodestone_ to values. It is empty for a process that does not answer.
type metrics map[string]float64

const servingMetric, passedFixesMetric = `state{state="serving"}`, `fixes_total{result="pass"}`

func fetchMetrics(target *program) metrics {
	values := metrics{}
	for lines := bufio.NewScanner(bytes.NewReader(fetchStatus(target.ports[0]+2, "/metrics"))); lines.Scan(); {
		line, isOwn := strings.CutPrefix(lines.Text(), "lodestone_")
		if name, value, _ := strings.Cut(line, " "); isOwn {
			values[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return values
}

func fetchServerMetrics(targets []*server) map[int]metrics {
	var mutex sync.Mutex
	valuesByIndex := map[int]metrics{}
	runForEach(targets, func(s *server) {
		values := fetchMetrics(s.program)
		mutex.Lock()
		defer mutex.Unlock()
		valuesByIndex[s.index] = values
	})
	return valuesByIndex
}

// areRecovered reports whether each of targets serves without a fenced coin.
func areRecovered(targets []*server) bool {
	for _, values := range fetchServerMetrics(targets) {
		if values[servingMetric] != 1 || values["fenced_coins"] > 0 {
			return false
		}
	}
	return true
}

func listServerPrograms(targets []*server) (programs []*program) {
	for _, s := range targets {
		programs = append(programs, s.program)
	}
	return programs
}

func listFleetPrograms() []*program {
	programs := listServerPrograms(servers)
	for _, s := range servers {
		programs = append(programs, s.relay)
	}
	return programs
}
