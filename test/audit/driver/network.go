//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

var nonzeroCounter = regexp.MustCompile(`counter packets [1-9]`)

func loadTable(name, hook, rules string) {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(
		"table ip %s {\nchain rules {\ntype filter hook %s priority 0\n%s\n}\n}\n", name, hook, rules))
	requireValue(runCommand(command))
}

// markConnections marks each connection with the group ID of the program that opened it. The driver's have mark 0.
func markConnections() {
	var marks []string
	for index := range maxProgramCount {
		marks = append(marks, fmt.Sprintf("%d : %[1]d", firstGroupID+index))
	}
	loadTable("marks", "output", "ct direction original ct mark set meta skgid map {"+strings.Join(marks, ",")+"}")
	requireNoError(os.WriteFile("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal", []byte("1"), 0o600))
}

// applyRules keeps rules at hook while hold runs, and reports whether a counter of theirs matched a packet.
func applyRules(hook, rules string, hold func()) bool {
	name := fmt.Sprint("fault", serialNumber.Add(1))
	loadTable(name, hook, rules)
	hold()
	listing := requireValue(runCommand(exec.Command("nft", "list", "table", "ip", name)))
	requireTool("nft", "delete", "table", "ip", name)
	return nonzeroCounter.Match(listing)
}

// buildDropRules returns input rules that drop the packets from sources to destinations, without an error.
func buildDropRules(sources, destinations []*program) string {
	buildRule := func(direction, portField string, clients, listeners []*program) string {
		var marks, ports []string
		for _, client := range clients {
			marks = append(marks, fmt.Sprint(client.groupID))
		}
		for _, listener := range listeners {
			for _, port := range listener.ports {
				ports = append(ports, fmt.Sprint(port))
			}
		}
		return fmt.Sprintf("ct direction %s ct mark {%s} th %s {%s} counter drop\n",
			direction, strings.Join(marks, ","), portField, strings.Join(ports, ","))
	}
	return buildRule("original", "dport", sources, destinations) + buildRule("reply", "sport", destinations, sources)
}

// partitionPrograms drops all packets between first and second while hold runs, and reports whether there were any.
func partitionPrograms(first, second []*program, hold func()) bool {
	return applyRules("input", buildDropRules(first, second)+buildDropRules(second, first), hold)
}
