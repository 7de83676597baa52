#!/usr/bin/env bash
# traceless-rollback-pays-twice after a reboot, or in a snapshot of the whole machine: the witness in /dev/shm is lost too.
# CONTROL=1 keeps the wallet's content.
loses_witness=1
. "$(dirname "$0")/traceless-rollback-pays-twice.sh"
