package servers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
)

const (
	// tagSize omits the memo, which is zero.
	tagSize = len(coin.Root{})
	// exchangeTimeout bounds the wait for the other roles, which may start in any order.
	exchangeTimeout    = 10 * time.Minute
	exchangeRetryDelay = 200 * time.Millisecond
)

// tagExchange divides the tags, which are the same on every server and most of
// the cost of seeding, among the server roles. Each role computes one range of
// coins when it is first needed, and serves it over HTTP on its server's status
// port, which is unused until the servers start.
type tagExchange struct {
	*seeder
	description *fleet.Fleet
	self        int
	// members lists the servers that have a role. Member i computes share i.
	members     []int
	getOwnShare func() []byte
	httpServer  *http.Server
	listener    net.Listener
}

func startTagExchange(plan *control.Plan, self int, listenHost string) (*tagExchange, error) {
	description, err := plan.GetFleet()
	if err != nil {
		return nil, err
	}
	e := &tagExchange{seeder: newSeeder(&plan.Workload, description.ID), description: description, self: self}
	for _, role := range plan.GetRoles() {
		if role.Kind == control.KindServer {
			e.members = append(e.members, role.Index)
		}
	}
	e.getOwnShare = sync.OnceValue(e.computeOwnShare)
	host, port, _ := net.SplitHostPort(description.Servers[self].StatusAddress) // GetFleet has validated the address.
	if e.listener, err = net.Listen("tcp", net.JoinHostPort(cmp.Or(listenHost, host), port)); err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+e.getSharePath(self), func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(len(e.getOwnShare())))
		_, _ = writer.Write(e.getOwnShare()) // The other role retries.
	})
	e.httpServer = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = e.httpServer.Serve(e.listener) }() // It returns after close.
	return e, nil
}

func (e *tagExchange) close() {
	_ = e.httpServer.Close()
	_ = e.listener.Close() // Serve may not have started.
}

// getShareRange returns the first coin of member's share and the first coin after it.
func (e *tagExchange) getShareRange(member int) (first, end int) {
	position := slices.Index(e.members, member)
	return e.workload.Coins * position / len(e.members), e.workload.Coins * (position + 1) / len(e.members)
}

// getSharePath names the fleet and the range, so that a role of another run does not answer.
func (e *tagExchange) getSharePath(member int) string {
	first, end := e.getShareRange(member)
	return fmt.Sprintf("/tags/%x/%d/%d", e.fleetID[:], first, end)
}

func (e *tagExchange) computeOwnShare() []byte {
	first, end := e.getShareRange(e.self)
	coinCount, workerCount := end-first, runtime.NumCPU()
	share := make([]byte, coinCount*tagSize)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for offset := coinCount * worker / workerCount; offset < coinCount*(worker+1)/workerCount; offset++ {
				root, _ := e.computeRoot(coin.ID(first + offset))
				copy(share[offset*tagSize:], root[:])
			}
		})
	}
	workers.Wait()
	return share
}

// writeStore collects all shares, and writes the same data to directory as [Seed] does.
func (e *tagExchange) writeStore(ctx context.Context, directory string) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	tags := make([]byte, e.workload.Coins*tagSize)
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var group errgroup.Group
	for _, member := range e.members {
		first, end := e.getShareRange(member)
		share := tags[first*tagSize : end*tagSize]
		group.Go(func() error {
			if member == e.self {
				copy(share, e.getOwnShare())
				return nil
			}
			for {
				err := e.fetchShare(ctx, httpClient, member, share)
				if err == nil {
					return nil
				}
				if cause := control.SleepUntil(ctx, time.Now().Add(exchangeRetryDelay)); cause != nil {
					return fmt.Errorf("fetch the tags of coins %d to %d from server-%d: %w", first, end-1, member, errors.Join(err, cause))
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return e.writeStores(map[int]string{e.self: directory}, func(id coin.ID) (_ coin.Root, numbers numberSet) {
		seed := e.deriveOwnerSeed(id)
		numbers[e.self] = seed.DeriveNumber(coin.Version{Coin: id, Generation: 1}, coin.ServerIndex(e.self))
		return coin.Root(tags[int(id)*tagSize:]), numbers
	})
}

func (e *tagExchange) fetchShare(ctx context.Context, httpClient *http.Client, member int, share []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+e.description.Servers[member].StatusAddress+e.getSharePath(member), nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %q, expected 200", response.Status)
	}
	_, err = io.ReadFull(response.Body, share)
	return err
}
