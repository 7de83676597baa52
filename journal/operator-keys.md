# Operator keys

## Problem

A server's identity key signed successions. A rehearsal runs on copies of the servers, so it had all 25 keys, and its successions were valid in production.
`cloned-data-enacts-succession` showed it on real processes: one data directory of a rehearsal retired production's server 24.
[Two earlier fixes](bugs/foreign-data-enacts-succession.md) bound the stored succession to the directory's inode and then to its path. A block-level clone keeps both.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Objection |
|---|---|
| Bind the stored succession to more properties of the machine | A clone can keep each of them, and a wallet can carry the succession instead of a disk. |
| Adopt a succession only from several peers | An outdated fleet would keep a retired key, and two cloned disks would still suffice. |
| One key for the whole fleet | Its holder replaces every server. |
| **A key for each operator that is on no server** | Operators have one more secret to keep. With 7 lost, no key can change again. |

## Decisions

- **The ID covers the operator keys of a new fleet.** A fleet without them has the digest that it always had, so earlier files and signatures verify unchanged.
  Removing the keys from a file changes its ID.
- **One succession registers all 25 keys.** With one for each operator, both rules would apply for 25 steps, and a rehearsal could sign until the seventh.
- **Each signer checks its own key in the registration.** The fingerprint comes from the proposer, who could otherwise register 25 keys of its own.
  With 19 checks it controls at most 6.
- **An absent operator gets a key whose private half is deleted.** An empty slot would need a special case in every check, and 32 zero bytes are a valid key that anyone can sign for.
- **A new operator key leaves the server alone.** It changes no identity, binding or epoch, so the simulator, which models only those, is unchanged.
- **A server file names its operator.** `fleet propose` refuses one without, because a departing operator would keep its vote.
- **The benchmark registers only under `--server-dir`,** so that a workload has the same fleet ID in every release.

## What stays

- Until a fleet has registered, a copy of its servers can sign, including a registration. Nothing but those keys identifies the fleet then, so no protocol can tell the copy's signatures from production's.
  Once a server or wallet has adopted the real registration, it refuses any other as a fork.
- Operators who copy their keys into a rehearsal have the old problem. The checks of inode and path stay for them, and for unregistered fleets.

## Tests

`TestServerIdentitiesSignNothingOnceOperatorKeysExist` signs with all 25 identities past the refusing API. `TestRegistrationOfOperatorKeys` and `TestRunbook` follow the runbook on real processes.
The script used to sign with the servers' keys and expect that to work. It now tries both commands with each server's key, and still moves the rehearsal's disk into production.
