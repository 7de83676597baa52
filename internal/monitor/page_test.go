package monitor

import (
	"math"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/testenv"
)

// pageTest is a fleet, and the server whose page is open.
type pageTest struct {
	*testFleet
	view *fleetHandler
	// answerCount is how many more polls the server answers.
	answerCount atomic.Int64
}

func (p *pageTest) startPageServer(t *testing.T) string {
	routes := http.NewServeMux()
	routes.Handle("/", p.servers[0].Config.Handler)
	routes.HandleFunc("/fleet.json", func(response http.ResponseWriter, request *http.Request) {
		if p.answerCount.Add(-1) < 0 {
			panic(http.ErrAbortHandler)
		}
		p.view.ServeHTTP(response, request)
	})
	listener := httptest.NewServer(routes)
	t.Cleanup(listener.Close)
	return listener.URL
}

// addSamples adds a sample of the present state to the page's history, for each second from oldest to newest seconds ago.
func (p *pageTest) addSamples(t *testing.T, oldest, newest int) {
	history := p.view.sampler.History
	p.view.sampler.History = nil
	status := p.view.sampler.Sample(t.Context(), p.description, testTimeout)
	for age := oldest; age >= newest; age-- {
		status.Time = time.Now().Add(-time.Duration(age) * time.Second)
		history.add(status)
	}
	p.view.sampler.History = history
}

func TestPageInBrowser(t *testing.T) {
	testenv.RequireProgram(t, "chromium")
	fractured, passing := buildState(false, false), buildState(true, false)
	for _, test := range []struct {
		name    string
		prepare func(*testing.T, *pageTest)
		// expected holds regular expressions. The document must not match one that starts with "!".
		expected []string
	}{
		{"healthy", func(*testing.T, *pageTest) {}, []string{`"good">Healthy`, `"serving">25 of 25`, `id="stale" class="bad" hidden`}},
		{"relays", func(_ *testing.T, p *pageTest) {
			address, expiry := netip.MustParseAddrPort("192.0.2.17:7400"), time.Now().Add(fleet.DefaultRelayCertificateLifetime)
			p.servers[3].update(func() {
				p.servers[3].status.Node.Relays = []relaytable.Description{
					{Address: address, IsReady: true, Subscribers: 1200, LinkedServers: 25, Expiry: expiry}, {Address: address, Expiry: expiry},
				}
				p.servers[3].status.DisconnectedRelays = []RelaySummary{
					{Description: relaytable.Description{Address: address, Expiry: expiry}, IsDisconnected: true},
				}
			})
		}, []string{
			`id="relay-section">`, `"good">Server 3: 192.0.2.17:7400 is ready, with 1,200 subscribers and 25 links`,
			`"warning">Server 3: [^<]* is not ready`, `"warning">Server 3: [^<]* is disconnected`,
			"!Healthy", `"warning">Disconnected relays`,
		}},
		{"fenced", func(_ *testing.T, p *pageTest) { putCoins(p.servers[3:5], 0, 3, buildState(true, true)) },
			[]string{"!Healthy", `"warning">Fenced coins`, `"fenced">3<`, "3 fenced"}},
		{"at_risk", func(_ *testing.T, p *pageTest) {
			putCoins(p.servers[1:3], 0, 2000, fractured)
			putCoins(p.servers[1:11], 0, 40, fractured)
		}, []string{`"fractured">2,000<`, `"at-risk">40<`,
			`"warning">Fractured coins, which stay spendable.*the fewest ANs are 15`,
			`!<li class="bad"`, `"rate">–`, "!Time left"}},
		{"no_spare_server", func(_ *testing.T, p *pageTest) {
			p.servers[14].update(func() {
				p.servers[14].status.State, p.servers[14].status.Node.ComparedBlocks, p.servers[14].status.Node.TotalBlocks = StateCatchUp, 1, 4
			})
			p.servers[15].update(func() { p.servers[15].status.Fleet = "<i>markup</i>" })
			for _, stopped := range p.servers[16:] {
				stopped.Close()
			}
		}, []string{`"bad">No spare server`, "14 of 25", "25% compared", "<small>[^<]*&lt;i&gt;markup"}},
		{"holder_stopped", func(t *testing.T, p *pageTest) {
			putCoins(p.servers[7:8], 0, 2000, fractured)
			p.addSamples(t, 20, 10)
			p.servers[7].Close()
			p.addSamples(t, 9, 1)
			p.view.sampler.sampledAt = time.Now().Add(time.Hour) // The page stays open while the browser starts.
		}, []string{`"warning">Degraded`, `"fractured">≥ 0<`, "last seen with 2,000 fractured", `class="lower-bound"`}},
		{"gap", func(t *testing.T, p *pageTest) {
			putCoins(p.servers[7:8], 0, 2000, fractured)
			p.addSamples(t, 90, 60)
			putCoins(p.servers[7:8], 0, 1500, passing)
			p.servers[7].update(func() { p.servers[7].status.Node.Counters.FixResults[replica.ResultPass] = 1500 })
		}, []string{`class="line".*class="line"`, `"rate">–`}},
		{"stale", func(t *testing.T, p *pageTest) {
			putCoins(p.servers[7:8], 0, 2000, fractured)
			p.addSamples(t, 20, 1)
			p.answerCount.Store(1)
		}, []string{`id="stale" class="bad">`, `are (9|10|11) s old`, `href="http://127.0.0.1:\d+/">Open server 1<`, "!Open server 0", "!<span>serving", "<span>was serving", `"fractured">2,000<`}},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := &pageTest{testFleet: startTestFleet(t)}
			p.view = &fleetHandler{timeout: testTimeout, source: Source{GetFleet: func() *fleet.Fleet { return p.description }, GetStatus: p.servers[0].getStatus}}
			p.answerCount.Store(math.MaxInt64)
			putCoins(p.servers, 0, 5000, passing)
			test.prepare(t, p)
			document := testenv.RenderPage(t, p.startPageServer(t))
			for _, expected := range test.expected {
				pattern, isForbidden := strings.CutPrefix(expected, "!")
				if regexp.MustCompile(pattern).MatchString(document) == isForbidden {
					t.Errorf("the page does not satisfy %q:\n%s", expected, document)
				}
			}
		})
	}
}
