package transport

import (
	"net"
	"slices"
	"time"
)

const (
	// maxRecordedProcesses bounds the processes that a link remembers.
	maxRecordedProcesses = 4
	// duplicateReportDuration is how long a reconnection of a replaced process is reported.
	duplicateReportDuration = 10 * time.Second
)

// peerProcess is a process that has authenticated as one peer.
type peerProcess struct {
	// serialNumber is peerConnection.getProcess.
	serialNumber string
	host         string
	// connectedAt is when it became the last of its processHistory.
	connectedAt time.Time
	// reconnectedAt is when it last replaced another process that had replaced it.
	reconnectedAt time.Time
}

// processHistory holds the processes of one peer, the most recently connected
// last. After a restart the old process answers no new handshake, so two processes
// that each reconnect after the other run at the same time.
type processHistory []peerProcess

func (h *processHistory) addConnection(connection *peerConnection) {
	// The kernel of a process that has exited may still complete a handshake that started before its successor connected.
	if len(*h) > 0 && connection.handshakeStartedAt.Before((*h)[len(*h)-1].connectedAt) {
		return
	}
	process := peerProcess{serialNumber: connection.getProcess(), connectedAt: connection.establishedAt}
	process.host, _, _ = net.SplitHostPort(connection.secure.RemoteAddr().String())
	if index := slices.IndexFunc(*h, func(known peerProcess) bool { return known.serialNumber == process.serialNumber }); index >= 0 {
		if index == len(*h)-1 {
			return
		}
		process.reconnectedAt = time.Now()
		*h = slices.Delete(*h, index, index+1)
	}
	*h = append((*h)[max(len(*h)+1-maxRecordedProcesses, 0):], process)
}

// GetDuplicateHosts returns, for each peer whose identity several processes
// use at the same time, the sorted IP addresses of those processes.
func (p *Peers) GetDuplicateHosts() map[int][]string {
	duplicates := map[int][]string{}
	for _, link := range p.links {
		var hosts []string
		link.mutex.Lock()
		for _, process := range link.processes {
			if time.Since(process.reconnectedAt) < duplicateReportDuration {
				hosts = append(hosts, process.host)
			}
		}
		link.mutex.Unlock()
		if len(hosts) > 1 {
			slices.Sort(hosts)
			duplicates[int(link.peer)] = hosts
		}
	}
	return duplicates
}
