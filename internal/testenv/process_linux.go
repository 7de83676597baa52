package testenv

import (
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	privateNetworkVariable = "LODESTONE_TEST_IN_PRIVATE_NETWORK"
	// noNetworkExitCode ends a child that may not configure its namespace.
	noNetworkExitCode = 125
	lowestPriority    = 19
)

// EnterPrivateNetwork runs the package's tests in a child process whose only interface is a loopback of its own, so that
// they share no port with another package. A package that opens sockets calls it first in init. It returns in the
// process that runs the tests: the child, or this one if the machine allows no namespace.
func EnterPrivateNetwork() {
	if !isStartedByGoTest() {
		return
	}
	if os.Getenv(privateNetworkVariable) != "" {
		if enableLoopback() != nil {
			os.Exit(noNetworkExitCode)
		}
		return
	}
	downloadModules()
	child := exec.Command(os.Args[0], os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), privateNetworkVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = buildChildAttributes()
	child.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	if userID, groupID := os.Geteuid(), os.Getegid(); userID != 0 {
		child.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		child.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{ContainerID: userID, HostID: userID, Size: 1}}
		child.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{ContainerID: groupID, HostID: groupID, Size: 1}}
		child.SysProcAttr.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN}
	}
	if child.Start() != nil {
		return
	}
	_ = child.Wait() // The exit code reports a failure.
	if exitCode := child.ProcessState.ExitCode(); exitCode != noNetworkExitCode {
		os.Exit(exitCode)
	}
}

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// downloadModules fetches what the tests' builds need, which they cannot do in a private network.
func downloadModules() {
	_, sourcePath, _, _ := runtime.Caller(0)
	if output, err := exec.Command(filepath.Join(sourcePath, "../../../scripts/download-modules")).CombinedOutput(); err != nil {
		log.Printf("a test that builds a program may fail, because scripts/download-modules did: %v\n%s", err, output)
	}
}

// LowerPriority leaves the cores to other packages' fleets whenever those need them.
// A package whose tests compute on all cores, in virtual time, calls it from init.
func LowerPriority() {
	// The system call returns 20 less the nice value.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0); err != nil || 20-priority == lowestPriority || !isStartedByGoTest() {
		return
	}
	// A priority belongs to one thread, from which the new program's threads inherit it.
	if unix.Setpriority(unix.PRIO_PROCESS, 0, lowestPriority) == nil {
		log.Fatal(unix.Exec(os.Args[0], os.Args, os.Environ()))
	}
}
