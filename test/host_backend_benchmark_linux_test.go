package test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

var (
	hostAccountCount = flag.Int("host-accounts", 1000, "accounts of the host in BenchmarkHostBackends")
	largeCoinCount   = flag.Int("large-payment", 10_000, "coins of the large payment in BenchmarkHostBackends")
)

const (
	concurrentPayerCount = 256
	// maxGapAccountCount keeps the benchmark short: a gap changes every account.
	maxGapAccountCount = 200_000
)

func buildSeededAccount(index int) hostedAccount {
	return hostedAccount{fmt.Sprint("user-", index), fmt.Sprint("token-", index)}
}

// seedAccounts writes empty accounts and their tokens into the directory of a stopped host.
func seedAccounts(b *testing.B, directory string) {
	database, err := walletstore.Open(b.Context(), walletstore.Config{FS: vfs.OS, Directory: directory, IsHost: true})
	requireNoError(b, err)
	tokens, err := walletstore.OpenTokenFile(vfs.OS, directory)
	requireNoError(b, errors.Join(err, database.LoadCatalog()))
	for start := 0; start < *hostAccountCount; start += 16 << 10 {
		err := tokens.Update(func(rows *treefile.Transaction) (err error) {
			for index := start; index < min(start+16<<10, *hostAccountCount) && err == nil; index++ {
				account := buildSeededAccount(index)
				database.NewStore(database.DeriveIdentity(account.id)).Create(nil)
				digest := sha256.Sum256([]byte(account.token))
				err = rows.Put([]byte(account.id), digest[:])
			}
			return err
		})
		requireNoError(b, errors.Join(err, database.Sync()))
	}
	requireNoError(b, errors.Join(tokens.Close(), database.Close()))
}

// measureCPUSeconds returns the CPU time of the process id and of its children.
func measureCPUSeconds(id int) (seconds float64) {
	processes, _ := procfs.AllProcs() // A failure shows as 0.
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && (status.PID == id || status.PPID == id) {
			seconds += status.CPUTime()
		}
	}
	return seconds
}

// payRandomAccounts has each of payers pay a coin to a random account, which then takes its place.
// It returns, ascending, the times from each send to the end of its receive.
func payRandomAccounts(h *testHost, payers []hostedAccount, duration time.Duration) []time.Duration {
	var workers errgroup.Group
	latencies, deadline := make([][]time.Duration, len(payers)), time.Now().Add(duration)
	for index := range payers {
		workers.Go(func() error {
			for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
				key, payee := fmt.Sprint(rand.Uint64()), buildSeededAccount(rand.IntN(*hostAccountCount))
				if payee == payers[index] {
					continue
				}
				sent, err := h.sendForSuccess(payers[index].buildSend(key, 1))
				if err == nil {
					_, err = h.sendForSuccess(payee.buildReceive(key, sent.Payment))
				}
				if err != nil {
					return err
				}
				payers[index], latencies[index] = payee, append(latencies[index], time.Since(startTime))
			}
			return nil
		})
	}
	requireNoError(h.f.t, workers.Wait())
	return slices.Sorted(slices.Values(slices.Concat(latencies...)))
}

// BenchmarkHostBackends times a host through HTTP, in a file and on PostgreSQL. Use -benchtime 1x.
func BenchmarkHostBackends(b *testing.B) {
	for _, backend := range []string{"file", "postgres", "replicated"} {
		b.Run(backend, func(b *testing.B) { measureHostBackend(b, backend) })
	}
}

func measureHostBackend(b *testing.B, backend string) {
	f := acquireFleet(b)
	h, payer := f.createHost(), f.newWallet()
	reportSeconds := func(unit string, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	seedAccounts(b, h.directory)
	var server *testenv.Postgres
	if backend != "file" {
		server = testenv.StartPostgres(b, "fsync=on", "shared_buffers=1GB", "max_wal_size=8GB")
		if backend == "replicated" {
			server.StartReplica(true)
		}
		reportSeconds("move-s", func() { h.moveToDatabase(server.GetURL()) })
		server.Execute("VACUUM")
		server.Execute("CHECKPOINT")
	}
	var active *hostDaemon
	reportSeconds("start-s", func() { active = h.waitForActiveDaemon(h.startDaemon(h.directory)) })
	payer.saveNewCoins(concurrentPayerCount)
	var payers []hostedAccount
	for index := range concurrentPayerCount {
		payers = append(payers, h.createFundedAccount(fmt.Sprint("payer-", index), payer, 1))
	}
	latencies := payRandomAccounts(h, payers[:1], 2*time.Second)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "single-p50-ms")

	measureUsage := func() map[string]float64 {
		usage := map[string]float64{"host-cpu-ms": 1000 * measureCPUSeconds(active.command.Process.Pid)}
		if server != nil {
			usage["database-cpu-ms"] = 1000 * measureCPUSeconds(server.GetProcessID())
			usage["wal-bytes"] = float64(server.QueryInteger("SELECT (pg_current_wal_lsn() - '0/0')::bigint"))
			usage["stored-bytes"] = float64(server.QueryInteger("SELECT pg_total_relation_size('lodestone_rows')"))
		}
		return usage
	}
	const loadDuration = 8 * time.Second
	before := measureUsage()
	latencies = payRandomAccounts(h, payers, loadDuration)
	for unit, after := range measureUsage() {
		b.ReportMetric((after-before[unit])/float64(len(latencies)), unit+"/payment")
	}
	b.ReportMetric(float64(len(latencies))/loadDuration.Seconds(), "payments/s")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")

	h.attemptTimeout = longTimeout
	payer.saveNewCoins(*largeCoinCount)
	large := string(payer.sendCoins(*largeCoinCount).Encode())
	reportSeconds("large-receive-s", func() { h.requireCode(payers[0].buildReceive("large", large), "") })
	reportSeconds("large-send-s", func() { h.requireCode(payers[0].buildSend("large-send", *largeCoinCount), "") })
	b.ReportMetric(float64(h.retryCount.Load()), "retries")
	if server != nil {
		standby := h.startDaemon(h.createStandbyDirectory())
		reportSeconds("failover-s", func() {
			h.killDaemon(active)
			h.waitForActiveDaemon(standby)
		})
	}
	if server != nil && *hostAccountCount <= maxGapAccountCount {
		reportSeconds("gap-s", func() {
			server.Execute("UPDATE lodestone_host SET loss_term = term")
			server.WaitForRow("SELECT FROM lodestone_host WHERE loss_term < term")
			for !h.isReady(h.listDaemons()[0]) {
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
}
