// Package lies makes a server or a separate relay send false but well-formed messages. Only the build of
// test/audit/run links it, through an overlay that calls it from packages wire and quorum.
package lies

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// profileDuration is the time for which each lie keeps its probability. A server that always told every lie
// would be ignored by its peers, which would hide most of them.
const profileDuration = 1500 * time.Millisecond

var (
	mutex         sync.Mutex
	random        *rand.Rand
	selection     *regexp.Regexp
	probabilities = map[string]float64{}
	// drawnLies has the lies in the current message, and lieCounts those in sent messages since the last report.
	drawnLies []string
	lieCounts = map[string]int{}
)

// Start reads the regular expression AUDIT_LIES, which selects lies by name, and the integer AUDIT_SEED.
// It then reports the number of each lie to standard error, five times a second.
func Start() {
	seed, err := strconv.ParseUint(os.Getenv("AUDIT_SEED"), 10, 64)
	if err != nil {
		panic(fmt.Errorf("parse AUDIT_SEED: %w", err))
	}
	random, selection = rand.New(rand.NewPCG(seed, 0)), regexp.MustCompile(os.Getenv("AUDIT_LIES"))
	go runPeriodically(profileDuration, func() { clear(probabilities) })
	go runPeriodically(200*time.Millisecond, func() {
		if len(lieCounts) > 0 {
			text, _ := json.Marshal(lieCounts) // A map of integers always encodes.
			fmt.Fprintf(os.Stderr, "lies: %s\n", text)
			clear(lieCounts)
		}
	})
}

func runPeriodically(interval time.Duration, task func()) {
	for range time.Tick(interval) {
		mutex.Lock()
		task()
		mutex.Unlock()
	}
}

// drawLie decides whether the current message gets the lie name.
func drawLie(name string) bool {
	if _, isDrawn := probabilities[name]; !isDrawn {
		probabilities[name] = 0
		if selection.MatchString(name) {
			probabilities[name] = pickValue(0, 0.1, 0.5, 1, 1)
		}
	}
	isTold := random.Float64() < probabilities[name]
	if isTold {
		drawnLies = append(drawnLies, name)
	}
	return isTold
}

func pickValue[T any](values ...T) T { return values[random.IntN(len(values))] }

func randomizeBytes(data []byte) {
	for index := range data {
		data[index] = byte(random.Uint32())
	}
}

// alterEncoding returns honest with lies, unless they leave it equal or make it malformed. Only the former count.
func alterEncoding[T any](honest []byte, parse func([]byte) (T, error), alter func(T), encode func(T) []byte) []byte {
	message, err := parse(honest)
	if err != nil {
		return honest // The messages to and from separate relays have other parsers.
	}
	mutex.Lock()
	defer mutex.Unlock()
	drawnLies = drawnLies[:0]
	alter(message)
	if len(drawnLies) == 0 {
		return honest
	}
	altered := encode(message)
	if _, err = parse(altered); err != nil || bytes.Equal(altered, honest) {
		return honest
	}
	for _, name := range drawnLies {
		lieCounts[name]++
	}
	return altered
}

// AlterReply returns an encoded reply to a wallet, perhaps with lies. encode must not call it.
func AlterReply(honest []byte, encode func(*wire.Reply) []byte) []byte {
	parse := func(data []byte) (*wire.Reply, error) {
		reply, err := wire.ParseReply(data)
		return &reply, err
	}
	return alterEncoding(honest, parse, alterReply, encode)
}

// AlterPeerMessage is AlterReply for a message to a peer.
func AlterPeerMessage(honest []byte, encode func(wire.PeerMessage) []byte) []byte {
	parse := func(data []byte) (wire.PeerMessage, error) { return wire.ParsePeerMessage(bytes.Clone(data)) }
	return alterEncoding(honest, parse, alterPeerMessage, encode)
}

// AdmitsRivalBallot reports whether the server votes for tag although report has a vote for another in its round.
func AdmitsRivalBallot(report *quorum.Report, tag coin.Tag) bool {
	mutex.Lock()
	defer mutex.Unlock()
	drawnLies = drawnLies[:0]
	isTold := report.HasCurrentVote() && report.Vote != tag && drawLie("double_vote")
	if isTold {
		lieCounts["double_vote"]++
	}
	return isTold
}
