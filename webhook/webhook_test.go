package webhook_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
	"example.com/lodestone/webhook"
)

var samplePage = wallet.EventPage{Events: []wallet.LogEvent{{Type: wallet.LogWalletCreated, Wallet: "alice"}}}

func formatSecret(key string) string {
	return "whsec_" + base64.StdEncoding.EncodeToString([]byte(key)) + "\n"
}

func writeFile(t *testing.T, path, content string, mode os.FileMode) {
	t.Helper()
	if err := errors.Join(os.WriteFile(path, []byte(content), mode), os.Chmod(path, mode)); err != nil {
		t.Fatal(err)
	}
}

// startReceiver returns a Sender to handle, whose URL has a query that no error may show.
func startReceiver(t *testing.T, handle http.HandlerFunc) (*webhook.Sender, *httptest.Server, string) {
	receiver, path := httptest.NewServer(handle), filepath.Join(t.TempDir(), "webhook.secret")
	t.Cleanup(receiver.Close)
	sender, err := webhook.NewSender(receiver.URL+"/hook?code=hidden", path)
	if err != nil {
		t.Fatal(err)
	}
	return sender, receiver, path
}

func TestRequestIsSignedByEachSecretOfTheReplacedFile(t *testing.T) {
	keys := []string{strings.Repeat("a", 24), strings.Repeat("b", 64)}
	sender, _, path := startReceiver(t, func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var expected []string
		for _, key := range keys {
			mac := hmac.New(sha256.New, []byte(key))
			fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("Webhook-Id"), request.Header.Get("Webhook-Timestamp"),
				body)
			expected = append(expected, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
		}
		isSigned := request.Header.Get("Webhook-Signature") == strings.Join(expected, " ")
		if !isSigned || !strings.Contains(string(body), `"type":"wallet.created"`) {
			response.WriteHeader(http.StatusUnauthorized)
		}
	})
	if err := sender.Send(t.Context(), samplePage); err == nil || !strings.Contains(err.Error(), "401") {
		t.Fatalf("the request under the generated secret returned %v, expected status 401", err)
	}
	writeFile(t, path, formatSecret(keys[0])+formatSecret(keys[1]), 0o600)
	if err := sender.Send(t.Context(), samplePage); err != nil {
		t.Fatal(err)
	}
}

func TestRedirectAndOutageFailWithoutShowingTheURL(t *testing.T) {
	sender, receiver, _ := startReceiver(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/hook" {
			http.Redirect(response, request, "/other", http.StatusTemporaryRedirect)
		}
	})
	redirectErr := sender.Send(t.Context(), samplePage)
	receiver.Close()
	for _, err := range []error{redirectErr, sender.Send(t.Context(), samplePage)} {
		if err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("the error is %v, expected one without the query", err)
		}
	}
}

func TestUnsafeURLIsRefused(t *testing.T) {
	for _, url := range []string{
		"", "shop.example/hidden", "ftp://localhost/hidden", "http://shop.example/hidden",
		"https://user:hidden@shop.example/", "https:///hidden", "https://shop.example/hidden\n",
	} {
		if err := webhook.CheckURL(url); !errors.Is(err, wallet.ErrInvalidRequest) ||
			strings.Contains(err.Error(), "hidden") {
			t.Errorf("URL %q has error %v, expected ErrInvalidRequest without the URL", url, err)
		}
	}
	for _, url := range []string{"https://shop.example/hook", "http://localhost:8080", "http://[::1]/hook"} {
		if err := webhook.CheckURL(url); err != nil {
			t.Error(err)
		}
	}
}

func TestUnsafeSecretFileIsRefused(t *testing.T) {
	path, valid := filepath.Join(t.TempDir(), "webhook.secret"), formatSecret(strings.Repeat("a", 32))
	for content, mode := range map[string]os.FileMode{
		valid: 0o604, "": 0o600, valid[len("whsec_"):]: 0o600, formatSecret("aaaaaa"): 0o600,
		valid + "whsec_YWFh!": 0o600,
	} {
		writeFile(t, path, content, mode)
		_, err := webhook.LoadOrCreateSecrets(path)
		if !errors.Is(err, webhook.ErrInvalidSecret) || strings.Contains(err.Error(), "YWFh") {
			t.Errorf("content %q with mode %o has error %v, expected ErrInvalidSecret without the content", content,
				mode, err)
		}
	}
}
