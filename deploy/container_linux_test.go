package deploy_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"example.com/lodestone/internal/testenv"
)

// routerAddress is the test's own address. It routes between the containers, which then need few ARP entries.
const routerAddress = "172.30.74.1"

// engine runs commands as a container engine would, but from this machine's /usr: each with its own address, a
// read-only root, only its volumes, the image's user ID and no capability. It needs testenv.RunInNamespace.
type engine struct {
	t                        *testing.T
	directory, root, imageID string
	// addresses holds the IP address of each network namespace, by its host name.
	addresses map[string]string
}

// volumeMount binds the file or directory source to the path target in a container.
type volumeMount struct {
	source, target string
	isReadOnly     bool
}

type container struct {
	// hostName selects the network namespace.
	hostName             string
	command, environment []string
	mounts               []volumeMount
}

func createEngine(t *testing.T) *engine {
	user := regexp.MustCompile(`(?m)^USER (\d+):`).FindStringSubmatch(readFile(t, "../Dockerfile"))
	e := &engine{t: t, directory: t.TempDir(), imageID: user[1], addresses: map[string]string{}}
	e.root = filepath.Join(e.directory, "root")
	testenv.RunShell(t, fmt.Sprintf(`mount -t tmpfs tmpfs /run; echo 1 >/proc/sys/net/ipv4/ip_forward
		mkdir %s; cd %[1]s; mkdir usr dev proc etc tmp; ln -s usr/bin usr/sbin usr/lib usr/lib64 .
		mkdir etc/ssl; cp /etc/ssl/openssl.cnf etc/ssl; echo 127.0.0.1 localhost >etc/hosts
		echo 'hosts: files' >etc/nsswitch.conf; echo image:x:%s:%[2]s::/:/bin/sh >etc/passwd`, e.root, e.imageID))
	return e
}

// addHost creates the network namespace hostName. An empty address selects a free one.
func (e *engine) addHost(hostName, address string) {
	if address == "" {
		address = fmt.Sprint("172.30.74.", 128+len(e.addresses))
	}
	e.addresses[hostName] = address
	testenv.RunShell(e.t, fmt.Sprintf(`name=%s address=%s router=%s
		ip netns add $name; ip link add $name type veth peer name eth0 netns $name
		ip link set $name up; ip address add $router/32 dev $name; ip route add $address/32 dev $name
		nsenter --net=/run/netns/$name sh -ec "ip link set lo up; ip link set eth0 up
			ip address add $address/32 dev eth0; ip route add default via $router dev eth0 onlink"
		echo $address $name >>%s/etc/hosts`, hostName, address, routerAddress, e.root))
}

// getVolume returns the directory of the volume name, which it creates if needed.
func (e *engine) getVolume(name string) string {
	path := filepath.Join(e.directory, name)
	requireNoError(e.t, os.MkdirAll(path, 0o750))
	return path
}

// createSharedMemory returns a new /dev/shm.
func (e *engine) createSharedMemory() volumeMount {
	path, err := os.MkdirTemp("/run", "")
	requireNoError(e.t, err)
	return volumeMount{source: path, target: "/dev/shm"}
}

func (e *engine) buildCommand(ctx context.Context, c container) *exec.Cmd {
	script := fmt.Sprintf(`mount --bind %s %[1]s; cd %[1]s; mount -o remount,bind,ro .
		for name in usr dev proc; do mount --rbind /$name $name; done; mount --bind %s usr/local/bin`,
		e.root, filepath.Dir(binaryPath))
	for _, mount := range c.mounts {
		e.createMountPoint(mount)
		script += fmt.Sprintf("\nmount --bind %q .%s", mount.source, mount.target)
		if mount.isReadOnly {
			script += "; mount -o remount,bind,ro ." + mount.target
		}
	}
	script += fmt.Sprintf("\nexec unshare --map-user=%s --map-group=%[1]s --root=. \"$@\"", e.imageID)
	arguments := []string{"--net=/run/netns/" + c.hostName, "unshare", "--mount", "sh", "-ec", script, c.hostName}
	command := exec.CommandContext(ctx, "nsenter", append(arguments, c.command...)...)
	command.Env = append([]string{"PATH=/usr/local/bin:/usr/bin:/usr/sbin", "GOMAXPROCS=2"}, c.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command
}

func (e *engine) createMountPoint(mount volumeMount) {
	info, err := os.Stat(mount.source)
	requireNoError(e.t, err)
	path := filepath.Join(e.root, mount.target)
	if info.IsDir() {
		requireNoError(e.t, os.MkdirAll(path, 0o755))
	} else {
		requireNoError(e.t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)))
	}
}

// runContainer requires that c exits with 0, and returns its output.
func (e *engine) runContainer(c container) string {
	e.t.Helper()
	output, err := e.buildCommand(e.t.Context(), c).CombinedOutput()
	if err != nil {
		e.t.Fatalf("%s: %q: %v\n%s", c.hostName, c.command, err, output)
	}
	return string(output)
}

// containerProcess is a running container.
type containerProcess struct {
	container
	processID int
	exited    chan struct{}
}

// startContainer starts c, and kills it when the test ends. If the test has failed, it logs the end of the output.
func (e *engine) startContainer(c container) *containerProcess {
	log, err := os.CreateTemp(e.directory, "*.log")
	requireNoError(e.t, err)
	defer log.Close()
	command := e.buildCommand(context.Background(), c)
	command.Stdout, command.Stderr = log, log
	requireNoError(e.t, command.Start())
	process := &containerProcess{c, command.Process.Pid, make(chan struct{})}
	go func() {
		_ = command.Wait() // An early exit shows as a failed probe.
		close(process.exited)
	}()
	e.t.Cleanup(func() {
		stopContainers(syscall.SIGKILL, process)
		if lines := strings.Split(readFile(e.t, log.Name()), "\n"); e.t.Failed() {
			e.t.Logf("%s, %v:\n%s", c.hostName, command.ProcessState, strings.Join(lines[max(len(lines)-6, 0):], "\n"))
		}
	})
	return process
}

// stopContainers sends signal to each of processes that runs, and waits for their ends.
func stopContainers(signal syscall.Signal, processes ...*containerProcess) {
	for _, process := range processes {
		select {
		case <-process.exited:
		default:
			_ = syscall.Kill(-process.processID, signal) // It may just have ended.
		}
	}
	for _, process := range processes {
		<-process.exited
	}
}
