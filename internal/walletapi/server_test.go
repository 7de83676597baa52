package walletapi_test

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/lodestone/internal/testenv"
)

// writeCertificate replaces path with a new self-signed certificate for loopback and its key, and returns a configuration that trusts only that.
func writeCertificate(t *testing.T, path string) *tls.Config {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	key, keyErr := x509.MarshalPKCS8PrivateKey(privateKey)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	requireNoError(t, errors.Join(certificateErr, keyErr, os.WriteFile(path, text, 0o600)))
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(text)
	return config
}

func TestReplacedCertificateAndTokenTakeEffect(t *testing.T) {
	h := createTestHost(t)
	path := filepath.Join(h.directory, "tls.pem")
	h.files.Certificate, h.files.Key, h.clientTLS = path, path, writeCertificate(t, path)
	h.start()
	h.requireResponse(administratorToken, "GET /v1/wallets", http.StatusOK, "alice")

	const newToken = "new-" + administratorToken
	requireNoError(t, errors.Join(os.WriteFile(h.files.Token, []byte(newToken), 0o600), os.WriteFile(h.files.BackupToken, []byte("short"), 0o600)))
	h.clientTLS = writeCertificate(t, path)
	h.waitForResponse(newToken, "GET /v1/wallets", "alice")
	h.requireResponse(administratorToken, "GET /v1/wallets", http.StatusUnauthorized, "")
	h.waitForResponse(backupToken, "POST /v1/backup", "unauthorized")
	h.clientTLS = nil
	if status, _, _ := h.sendRequest(newToken, "GET /v1/wallets"); status != http.StatusBadRequest {
		t.Errorf("status without TLS is %d, expected 400", status)
	}
}

// nginxConfig keeps every default of the proxy, and only moves nginx's files.
const nginxConfig = `daemon off; master_process off; pid nginx.pid; events {}
http {
	access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
	server { listen unix:%s; location / { proxy_pass http://%s; } }
}`

func TestEventsPassADefaultNginx(t *testing.T) {
	program, h := testenv.RequireProgram(t, "nginx"), startTestHost(t)
	socketPath, configPath := filepath.Join(h.directory, "socket"), filepath.Join(h.directory, "nginx.conf")
	requireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, socketPath, h.address), 0o600))
	nginx := exec.CommandContext(t.Context(), program, "-p", h.directory, "-c", configPath, "-e", "stderr")
	nginx.Stderr = t.Output()
	requireNoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() })
	var connection net.Conn
	waitUntil(t, "nginx listens", func() bool {
		connection, _ = net.Dial("unix", socketPath)
		return connection != nil
	})
	h.startRequest(connection, "alice", "GET /v1/events", "\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	defer connection.Close()
	if line, err := bufio.NewReader(response.Body).ReadString('\n'); line != "event: change\n" {
		t.Errorf("the stream starts with %q and error %v, expected the first event", line, err)
	}
}
