package testenv

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

var screenshotDirectory = flag.String("screenshots", "", "directory for a screenshot of each page that a test renders in the browser")

// RenderPage returns the document at address after 10 s of the browser's virtual time.
func RenderPage(t *testing.T, address string) string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
		"--virtual-time-budget=10000", "--window-size=1080,900", "--dump-dom", address,
	}
	if *screenshotDirectory != "" {
		arguments = append(arguments, "--screenshot="+filepath.Join(*screenshotDirectory, filepath.Base(t.Name())+".png"))
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	document, err := exec.CommandContext(ctx, RequireProgram(t, "chromium"), arguments...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(document)
}
