package client

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

func TestExplicitOperationWaitsOnlyForALateServerThatServes(t *testing.T) {
	const never, coinCount = time.Hour, 2500
	operations := map[string]func(c *Client, timeout time.Duration, done func([]CoinStatus)){
		"check": func(c *Client, timeout time.Duration, done func([]CoinStatus)) {
			c.Check(nil, timeout, func(statuses []CoinStatus, _ error) { done(statuses) })
		},
		"repair": func(c *Client, timeout time.Duration, done func([]CoinStatus)) {
			c.Repair(nil, timeout, nil, func(result RepairResult, _ error) { done(result.Unhealthy) })
		},
	}
	for name, test := range map[string]struct {
		// fakeTarget answers no check for silence, and its peers report it as serving for servingTime.
		silence, servingTime, timeout, maxDuration time.Duration
		expected                                   check.Health
	}{
		"late":                       {2 * time.Second, never, time.Minute, 5 * time.Second, check.HealthHealthy},
		"down":                       {never, 0, time.Minute, 2 * time.Second, check.HealthFractured},
		"stops serving":              {never, 2 * time.Second, time.Minute, 3 * time.Second, check.HealthFractured},
		"unreachable":                {never, never, time.Minute, 7 * time.Second, check.HealthFractured},
		"unreachable, short timeout": {never, never, 3 * time.Second, 2900 * time.Millisecond, check.HealthFractured},
		"no time after the grace":    {never, never, 1700 * time.Millisecond, 1700 * time.Millisecond, check.HealthFractured},
	} {
		for operationName, startOperation := range operations {
			t.Run(operationName+"/"+name, func(t *testing.T) {
				f := startFakeFleet(t, coinCount)
				start, droppedCount, isDone := f.now, 0, false
				f.editReply = func(server coin.ServerIndex, request *wire.Request, reply *wire.Reply) bool {
					if f.now-start >= test.servingTime {
						reply.Notice.Serving = reply.Notice.Serving.Without(fakeTarget)
					}
					if server == fakeTarget && request.Op == wire.OpCheck && f.now-start < test.silence {
						droppedCount++
						return false
					}
					return true
				}
				startOperation(f.client, test.timeout, func(statuses []CoinStatus) {
					isDone = true
					if test.expected != check.HealthHealthy && len(statuses) != coinCount {
						t.Errorf("%d statuses, expected %d", len(statuses), coinCount)
					}
					for _, status := range statuses {
						if status.Health != test.expected {
							t.Fatalf("coin %d is %s, expected %s", status.Coin, status.Health, test.expected)
						}
					}
				})
				if f.runFor(test.maxDuration); !isDone || droppedCount == 0 {
					t.Errorf("after %v: isDone = %t with %d dropped replies, expected true and some", test.maxDuration, isDone, droppedCount)
				}
			})
		}
	}
}

func TestTimeoutKeepsTheRepliesOfAnActiveBatch(t *testing.T) {
	const coinCount, timeout = 5, 2 * fakeRoundTrip
	for silentCount, expected := range map[int]check.Health{1: check.HealthFractured, 12: check.HealthFractured, 13: check.HealthNoQuorum, 25: check.HealthNoQuorum} {
		for _, operationName := range []string{"check", "repair"} {
			t.Run(fmt.Sprint(operationName, "/", silentCount), func(t *testing.T) {
				f := startFakeFleet(t, coinCount)
				f.editReply = func(server coin.ServerIndex, _ *wire.Request, _ *wire.Reply) bool { return int(server) >= silentCount }
				var statuses []CoinStatus
				if operationName == "check" {
					f.client.Check(nil, timeout, func(result []CoinStatus, _ error) { statuses = result })
				} else {
					f.client.Repair(nil, timeout, nil, func(repairResult RepairResult, _ error) { statuses = repairResult.Unhealthy })
				}
				if f.runFor(timeout); len(statuses) != coinCount {
					t.Fatalf("%d statuses at the timeout, expected %d", len(statuses), coinCount)
				}
				for _, status := range statuses {
					if count := status.FindServers(check.ServerUnreachable).Len(); status.Health != expected || count != silentCount {
						t.Errorf("coin %d is %s with %d unreachable servers, expected %s with %d", status.Coin, status.Health, count, expected, silentCount)
					}
				}
			})
		}
	}
}
