# Times of wallet commands, HTTP routes and hosts

These figures were measured under wire version 2, when `wallet.db` was a bbolt file and credit windows paced repairs. They were not repeated
for the [tree file](tree-file.md), which changes those of hosts and long histories most, or for the repair pipeline.

## Command times

Wall-clock seconds from process start to exit, as the median (and the worst) of three runs. Each run starts a new fleet
with `lodestone fleet up`, mints the coins into one wallet, and runs each command once with `/usr/bin/time` giving the
peak resident size. `fleet down --server 7` takes a server down, and removing its `data` directory wipes it. The wallet
and all 25 servers shared one 32-core AMD EPYC virtual machine with unrelated work, at a load average of 120 to 350.

| Command | 30 coins | 100,000 coins | Peak MB at 100,000 |
|---|---|---|---|
| `init` | 0.03 (0.04) | 0.05 (0.05) | 17 |
| `mint` of all coins | 0.11 (0.13) | 27.62 (34.72) | 316 |
| `balance` | 0.01 (0.02) | 0.26 (0.51) | 35 |
| `list` | 0.02 (0.02) | 0.18 (0.20) | 35 |
| `list --limit 0 --json` | 0.02 (0.03) | 0.51 (0.53) | 72 |
| `history` | 0.01 (0.03) | 0.14 (0.27) | 42 |
| `send 1` | 0.02 (0.03) | 0.25 (0.42) | 36 |
| `receive` of 1 coin | 0.04 (0.06) | 0.23 (0.28) | 36 |
| `cancel` of 1 coin | 0.03 (0.05) | 0.16 (0.17) | 37 |
| `send` of all coins | 0.02 (0.02) | 2.16 (3.27) | 266 |
| `resend` of all coins | 0.02 (0.02) | 1.73 (2.16) | 226 |
| `receive` of all coins | 0.10 (0.11) | 12.44 (15.71) | 629 |
| `cancel` of all coins | 0.07 (0.12) | 15.36 (18.13) | 612 |
| `rotate` | 0.08 (0.10) | 14.30, one run at a load of 900 | 203 |
| `resume`, nothing pending | 0.02 (0.05) | 0.15 (0.39) | 33 |
| `check` | 0.05 (0.05) | 1.99 (2.82) | 94 |
| `repair`, nothing fractured | 0.04 (0.05) | 0.76 (0.87) | 90 |
| `repair`, all fractured on one wiped server | 0.10 (0.16) | 8.99 (11.20) | 175 |
| `check`, one server down | 0.96 (0.99) | 2.70 (3.22) | 103 |
| `repair`, one server down | 0.99 (1.00) | 2.69 (3.94) | 133 |
| `cancel` of 1 coin, one server down | 0.28 (0.33) | 0.50 (0.50) | 39 |
| `backup` | 0.04 (0.05) | 0.88 (1.01) | 71 |
| `restore` of a current backup | 0.08 (0.09) | 2.38 (3.77) | 101 |
| `restore` of a seed | 0.11 (0.13) | 2.22 (3.37) | 101 |
| `export-watch-only` | 0.02 (0.02) | 0.52 (1.06) | 75 |
| `check --watch-only` | 0.03 (0.05) | 1.15 (2.30) | 74 |
| `passphrase` | 1.36 (1.41) | 0.89 (1.12) | 173 |
| `balance`, encrypted | 0.73 (1.17) | 0.86 (0.88) | 175 |

Opening a wallet replays its coins, which is the time of `balance` in every command; a process that keeps it open
pays that once. A passphrase adds 0.5 s and 128 MiB for scrypt. After a transfer of 100,000 coins on a busy machine, a
few hundred may not pass on every server yet; they are saved, and `repair` is the remedy.

## Long histories and large hosts

Both were measured on the same machine, at a load average of 200 to 450.

This command builds a wallet with 1,000 coins and 10 million keyed receives, whose `wallet.db` has 2.7 GB:

    go test ./internal/walletstore -run '^$' -bench LongHistory -timeout 30m -history-size 10000000 -history-directory /tmp/long

| On that wallet, with a warm page cache | Seconds | Peak MB |
|---|---|---|
| `balance`, median (worst) of three | 0.08 (0.11) | 20 |
| `history --idempotency-key` | 0.12 (0.14) | 21 |
| `history --after` | 0.06 (0.21) | 21 |
| `send 1` | 0.27 (0.30) | 22 |
| `backup`, one run, 381 MB | 39 | 56 |
| Reading that backup into a new directory, one run of the benchmark | 127 | at most 323 |

This one pays 2 coins to each of 100,000 wallets of a host, opens the host again and runs it, and restores one server
to a snapshot from before every payment:

    go test ./wallet -run '^$' -bench HostHeal -benchtime 1x -timeout 30m -host-wallets 100000

| One run | |
|---|---|
| `OpenHost` | 5.9 s |
| From the server serving again to every coin healed | 21 s |
| Peak resident size, from `OpenHost` to the end of the heal | 1.36 GB |
| File descriptors, at most | 71 |

A running wallet with 30 coins keeps about 7 KB of heap. The history page of a wallet with six operations of 100,000 coins takes 0.24 ms
(`go test ./wallet -run '^$' -bench 'LargeWallet/(rotate|history)' -benchtime 5x`).

## Many standalone wallets

This command runs 10,000 wallets of 30 coins through `Open` and `Run`, 500 to a process, each with its own directory and sockets.
It restores one server to a snapshot from before every coin, and later wipes it. After each heal, every wallet checks its coins on all 25 servers.

    go test ./wallet -run '^$' -bench StandaloneHeal -benchtime 1x -timeout 30m -standalone-wallets 10000

The wallets and servers shared the same machine with unrelated work. The table has two runs, in which all 300,000 coins passed both checks.
The second had a load average of up to 1,300 during its restore. Starved wallets take UDP to be blocked, and open TCP connections.

| | Idle | Restore | Wipe | After the check |
|---|---|---|---|---|
| Seconds from the server serving to its having every AN | | 10.5, 40.3 | 7.6, 10.2 | |
| TCP connections to all servers, at most | 2,392, 0 | 3, 25,069 | 966, 2,312 | 250,000 |
| Descriptors of a wallet, mean | 4.3, 4.0 | 4.0, 6.5 | 4.1, 4.3 | 29 |
| Live heap of a wallet, KB | 143, 142 | 151, 163 | 195, 201 | 245, 246 |
| Peak resident size per wallet, KB | 374, 367 | 410, 512 | 845, 858 | 836, 851 |

A check of 30 coins connects to every server, which closes the connection after 90 s. The wipe's memory includes what the first check left.

## Route times

Milliseconds from the connect to the last byte of the response, or from a command's start to its exit, as median / worst
of five runs. The client, the daemons and all 25 servers shared one 32-core AMD EPYC virtual machine with unrelated work,
at a load average of 70 to 230. The figures are noisy: at 250 to 390, most medians were 1.5 to 3 times as high.

    go build -o bin/lodestone ./cmd/lodestone
    export LODESTONE_BINARY=bin/lodestone
    benchmarks/http_api/time_routes.py
    benchmarks/http_api/time_host.py
    benchmarks/http_api/measure_memory.py

| Request | 30 coins | 100,000 coins |
|---|--:|--:|
| Balance | 1.2 / 1.5 | 1.4 / 4.4 |
| Coins, first page of 100 after all coins changed | 1.1 / 1.4 | 13 / 17 |
| Coins, another page | 0.8 / 1.2 | 1.1 / 1.7 |
| Coins, a state without coins | 0.9 / 1.1 | 0.7 / 1.0 |
| Lookup by idempotency key | 0.8 / 1.2 | 6.8 / 9.0 |
| Health | 0.6 / 1.4 | 0.9 / 1.3 |
| Metrics | 2.4 / 4.5 | 2.6 / 4.5 |
| Backup | 4.3 / 4.9 | 366 / 494 |
| Events, first event | 0.9 / 1.6 | 1.3 / 1.4 |
| Description | 0.7 / 1.8 | 0.9 / 1.6 |
| Check 1 coin | 2.4 / 2.9 | 3.1 / 6.1 |
| Repair 1 coin, none fractured | 2.0 / 3.4 | 2.9 / 8.1 |
| Rotate 1 coin | 6.6 / 7.3 | 13 / 15 |
| Send 1 coin | 2.2 / 3.7 | 4.0 / 5.8 |
| Payment of 1 coin again | 0.9 / 1.2 | 1.0 / 2.9 |
| Cancel 1 coin | 6.2 / 7.0 | 11 / 16 |
| Preview 1 coin | 3.2 / 4.3 | 3.5 / 8.9 |
| Receive 1 coin | 5.8 / 7.3 | 11 / 84 |
| Check all coins | 4.3 / 7.7 | 859 / 1,124 |
| Rotate all coins | 22 / 26 | 6,115 / 14,026 |
| Send all coins | 3.0 / 4.3 | 796 / 1,394 |
| Payment of all coins again | 1.4 / 2.0 | 401 / 611 |
| Cancel all coins | 23 / 26 | 5,825 / 15,565 |
| Preview all coins | 5.9 / 8.8 | 1,848 / 2,249 |
| Receive all coins | 21 / 35 | 6,601 / 7,145 |
| Command `backup`, through the daemon | 17 / 19 | 337 / 836 |
| Command `history --idempotency-key` | 13 / 17 | 155 / 194 |
| Command `preview` of all coins | 27 / 29 | 1,385 / 1,466 |

A lookup by key takes time in proportion to the operation's coins, and a history page does not.
The sections above have the times of the history and of a repair of all coins.

The hosts' wallets are empty, except the five that are timed. Each run restarts the daemon, and creating a wallet is its
first request after `/healthz`.

| On a host | 30 wallets | 100,000 wallets |
|---|--:|--:|
| Start of the daemon | 71 / 72 | 1,385 / 1,470 |
| Create a wallet | 3.6 / 4.8 | 83 / 97 |
| Replace a token | 1.8 / 2.2 | 3.7 / 9.0 |
| Wallets, a page | 0.9 / 1.6 | 2.1 / 2.7 |
| Balance | 0.9 / 1.2 | 1.6 / 3.1 |
| Receive 1 coin | 11 / 14 | 20 / 25 |
| Send 1 coin | 3.7 / 5.1 | 5.7 / 8.1 |
| Backup of all wallets | 4.1 / 7.6 | 1,322 / 1,540 |
| Peak resident MB in the last run | 23 | 436 |
| Open descriptors | 20 | 20 |

Twelve concurrent receives of one payment of 100,000 coins take the daemon to 800 to 884 MB resident, and the last is
answered after 17 to 19 s (three runs).
