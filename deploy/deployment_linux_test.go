package deploy_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
)

var hostNames = []string{"host-a", "host-b"}

// deployment is the Compose project, with a client of its host.
type deployment struct {
	*composeProject
	client       *http.Client
	token        string
	paymentCount int
}

// TestDeploymentFiles runs the commands of the Compose file. It then replaces a server, the relay
// and the host by those of the Kubernetes manifests, and adds the host of the systemd unit.
func TestDeploymentFiles(t *testing.T) {
	testenv.RunFleetInNamespace(t, func() {
		d := &deployment{composeProject: createComposeProject(createEngine(t))}
		d.startServices()
		d.createClient()
		for _, id := range []string{"payer", "payee"} {
			d.callHost("/v1/wallets", id, map[string]any{"id": id})
		}
		issuer := d.buildContainer("setup")
		issuer.command = []string{"sh", "/setup/mint-payment.sh", "1.00"}
		d.callHost("/wallets/payer/v1/receive", "mint", map[string]any{"payment": d.runContainer(issuer)})
		d.makePayment()

		stopContainers(syscall.SIGKILL, d.processes[d.findActiveDaemon()])
		d.makePayment()

		d.stopServices()
		d.startServices()
		d.makePayment()

		daemons := d.replaceServicesByPods()
		d.makePayment()

		// The metrics of a webhook exist only with its flags. No receiver listens at that address.
		stopContainers(syscall.SIGTERM, daemons...)
		daemons[0].command = append(daemons[0].command,
			"--webhook-url=http://127.0.0.1:9/", "--webhook-secret-file=/var/lib/lodestone-host/daemon/webhook.secret")
		d.startContainer(daemons[0].container)
		d.makePayment()
		d.checkQueries()
		d.checkHostUnit()
	})
}

func (d *deployment) createClient() {
	secrets, roots := d.getVolume("secrets"), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(readFile(d.t, filepath.Join(secrets, "tls.crt"))))
	transport := &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "localhost"}, DisableKeepAlives: true,
	}
	d.client = &http.Client{Transport: transport, Timeout: 30 * time.Second}
	d.token = strings.TrimSpace(readFile(d.t, filepath.Join(secrets, "api.token")))
}

// sendRequest returns the status 0, and the error as the body, if there is no response.
func (d *deployment) sendRequest(request *http.Request) (status int, body []byte) {
	response, err := d.client.Do(request)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, []byte(err.Error())
	}
	return response.StatusCode, body
}

func (d *deployment) fetchURL(url string) (status int, body []byte) {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, url, nil)
	requireNoError(d.t, err)
	return d.sendRequest(request)
}

// waitForAnyURL waits until one of urls answers 200, and returns its index.
func (d *deployment) waitForAnyURL(urls ...string) (index int) {
	waitUntil(d.t, fmt.Sprintf("one of %q answers 200", urls), func() bool {
		index = slices.IndexFunc(urls, func(url string) bool {
			status, _ := d.fetchURL(url)
			return status == http.StatusOK
		})
		return index >= 0
	})
	return index
}

func (d *deployment) getDaemonURL(name string) string {
	return "https://" + d.addresses[name] + ":7480"
}

func (d *deployment) findActiveDaemon() string {
	return hostNames[d.waitForAnyURL(d.getDaemonURL(hostNames[0])+"/readyz", d.getDaemonURL(hostNames[1])+"/readyz")]
}

// callHost posts body to the active daemon, and repeats that as a client must until the status is final.
func (d *deployment) callHost(path, idempotencyKey string, body any) (result map[string]any) {
	d.t.Helper()
	text, err := json.Marshal(body)
	requireNoError(d.t, err)
	waitUntil(d.t, path+" succeeds", func() bool {
		url := d.getDaemonURL(d.findActiveDaemon()) + path
		request, err := http.NewRequestWithContext(d.t.Context(), http.MethodPost, url, strings.NewReader(string(text)))
		requireNoError(d.t, err)
		request.Host = hostNames[0]
		request.Header = http.Header{"Authorization": {"Bearer " + d.token}, "Idempotency-Key": {idempotencyKey}}
		status, answer := d.sendRequest(request)
		if status == 0 || status == http.StatusServiceUnavailable {
			return false
		}
		requireNoError(d.t, json.Unmarshal(answer, &result))
		if status >= http.StatusBadRequest && result["code"] != "wallet_exists" {
			d.t.Fatalf("%s has status %d: %s", path, status, answer)
		}
		return true
	})
	return result
}

// makePayment pays one coin from one wallet to the other, in alternating directions.
func (d *deployment) makePayment() {
	d.t.Helper()
	ids, key := []string{"payer", "payee"}, fmt.Sprint("payment-", d.paymentCount)
	sent := d.callHost("/wallets/"+ids[d.paymentCount%2]+"/v1/send", key, map[string]any{"count": 1})
	d.paymentCount++
	body := map[string]any{"payment": sent["payment"]}
	received := d.callHost("/wallets/"+ids[d.paymentCount%2]+"/v1/receive", key, body)
	if received["saved"] != 1.0 {
		d.t.Fatalf("the receive of %s has the result %v, expected 1 saved coin", key, received)
	}
}

// replaceServicesByPods returns the daemons of the host.
func (d *deployment) replaceServicesByPods() (daemons []*containerProcess) {
	const serverName = "server-07"
	d.createKubernetesObjects(`cp ../secrets/* ../host/a/host.key ../fleet/fleet/` + serverName + `/identity.toml .
		cp ../relay/relay-key.toml ../relay/relay-certificate.toml .
		url=postgres://lodestone@postgres/lodestone names=` + strings.Join(hostNames, ","))
	for _, name := range append([]string{serverName, "relay"}, hostNames...) {
		stopContainers(syscall.SIGTERM, d.processes[name])
	}
	for _, started := range []pod{d.startPod("server", serverName), d.startPod("relay", "relay")} {
		d.waitForAnyURL(started.livenessURL)
		d.waitForAnyURL(started.readinessURL)
	}
	var readinessURLs []string
	for _, name := range hostNames {
		started := d.startPod("host", name)
		d.waitForAnyURL(started.livenessURL)
		daemons, readinessURLs = append(daemons, started.processes[0]), append(readinessURLs, started.readinessURL)
	}
	standbyURL := readinessURLs[1-d.waitForAnyURL(readinessURLs...)]
	if status, body := d.fetchURL(standbyURL); status != http.StatusServiceUnavailable {
		d.t.Errorf("the readiness probe of the standby has status %d, expected 503: %s", status, body)
	}
	return daemons
}

// checkHostUnit runs the command of lodestone-host.service with only its state directory writable.
func (d *deployment) checkHostUnit() {
	const name, directory = "systemd", "/var/lib/lodestone-host"
	unit := readFile(d.t, "lodestone-host.service")
	requireSubstring(d.t, unit, "\nStateDirectory="+filepath.Base(directory)+"\n")
	d.addHost(name, "")
	c := container{hostName: name, mounts: []volumeMount{
		{d.getVolume(name), directory, false}, {d.getVolume("secrets"), "/etc/lodestone", true},
	}}
	c.command = strings.Fields("lodestone wallet init --hosted --fleet /etc/lodestone/fleet.toml --dir " + directory)
	d.runContainer(c)
	const flags = "--listen 0.0.0.0:7480 --tls-cert /etc/lodestone/tls.crt --tls-key /etc/lodestone/tls.key"
	commandLine := regexp.MustCompile(`ExecStart=(.*)`).FindStringSubmatch(unit)[1]
	c.command = strings.Fields(strings.ReplaceAll(commandLine, "$LODESTONE_SERVE_FLAGS", flags))
	d.startContainer(c)
	d.waitForAnyURL(d.getDaemonURL(name) + "/readyz")
}
