package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// deployment runs what operators would: a fleet of 25 servers, and two daemons of one host on PostgreSQL.
type deployment struct {
	options
	// directory is the working directory of every command.
	directory string
	daemons   []*exec.Cmd
	urls      []string
}

// runCommand runs lodestone with the arguments in line, which are separated by spaces.
func (d *deployment) runCommand(ctx context.Context, line string, moreArguments ...string) error {
	command := exec.CommandContext(ctx, d.program, append(strings.Fields(line), moreArguments...)...)
	command.Dir = d.directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("lodestone %s: %w\n%s", line, err, output)
	}
	return nil
}

func (d *deployment) runCommands(ctx context.Context, lines ...string) error {
	for _, line := range lines {
		if err := d.runCommand(ctx, line); err != nil {
			return err
		}
	}
	return nil
}

func (d *deployment) readFile(name string) (string, error) {
	content, err := os.ReadFile(filepath.Join(d.directory, name))
	return strings.TrimSpace(string(content)), err
}

func (d *deployment) writeFile(name, content string) error {
	return os.WriteFile(filepath.Join(d.directory, name), []byte(content+"\n"), 0o600)
}

// start starts the servers and both daemons, which post their events to webhookURL under webhookSecret.
func (d *deployment) start(ctx context.Context, webhookURL, webhookSecret string) error {
	err := d.runCommands(ctx,
		"fleet init --dir fleet --unit USD --decimals 2",
		"fleet up --dir fleet",
		"wallet init --hosted --dir host-1 --fleet fleet/fleet.toml")
	if err != nil {
		return err
	}
	if err := d.runCommand(ctx, "wallet move-to-database --dir host-1 --database", d.databaseURL); err != nil {
		return err
	}
	err = errors.Join(d.writeFile("webhook.secret", webhookSecret),
		os.Mkdir(filepath.Join(d.directory, "host-2"), 0o700))
	for _, name := range []string{"host.key", "fleet.toml", "api.token", "metrics.token", "backup.token"} {
		content, readErr := d.readFile("host-1/" + name)
		err = errors.Join(err, readErr, d.writeFile("host-2/"+name, content))
	}
	if err != nil {
		return err
	}
	return errors.Join(d.startDaemon("host-1", webhookURL), d.startDaemon("host-2", webhookURL))
}

func (d *deployment) startDaemon(directory, webhookURL string) error {
	log, err := os.Create(filepath.Join(d.directory, directory+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	daemon := exec.Command(d.program, "wallet", "serve", "--json", "--dir", directory, "--listen", "127.0.0.1:0",
		"--database", d.databaseURL, "--mint-key", "fleet/mint-key.toml",
		"--webhook-url", webhookURL, "--webhook-secret-file", "webhook.secret")
	daemon.Dir, daemon.Stderr = d.directory, log
	output, err := daemon.StdoutPipe()
	if err == nil {
		err = daemon.Start()
	}
	if err != nil {
		return err
	}
	var started struct{ URL string }
	err = json.NewDecoder(output).Decode(&started)
	d.daemons, d.urls = append(d.daemons, daemon), append(d.urls, started.URL)
	if err != nil {
		return fmt.Errorf("read the URL of the daemon in %s: %w", directory, err)
	}
	return nil
}

// killActiveDaemon ends the daemon that serves with SIGKILL.
func (d *deployment) killActiveDaemon(ctx context.Context) error {
	for index, url := range d.urls {
		if (client{}).send(ctx, url, request{method: http.MethodGet, path: "/readyz"}, new(any)) == nil {
			return d.daemons[index].Process.Kill()
		}
	}
	return errors.New("no daemon is active")
}

// stop ends every process, and returns the daemons' logs.
func (d *deployment) stop() (logs string) {
	for index, daemon := range d.daemons {
		// It may have been killed already, and SIGKILL loses nothing.
		_, _ = daemon.Process.Kill(), daemon.Wait()
		log, _ := d.readFile(fmt.Sprintf("host-%d.log", index+1))
		logs += fmt.Sprintf("log of daemon %d:\n%s\n", index+1, log)
	}
	if err := d.runCommand(context.Background(), "fleet down --dir fleet"); err != nil {
		logs += err.Error()
	}
	return logs
}
