# Checking deployment files without a container engine

## The problem

No container engine or Kubernetes node was available, and a schema check does not show whether a command works in its container.

## Options

| Check | Finds | Used |
|---|---|---|
| `docker compose config`, and a real API server with strict validation | Unknown fields, missing volumes, Pod Security violations | By `scripts/check-deployment`. It needs programs that CI lacks. |
| Comparing the manifests' flags with `--help` | Misspelled flags | No. Running the commands covers it. |
| Running each command in namespaces, with a read-only root, its volumes and no capability | Writes outside volumes, wrong order, wrong probes, missing files in a Secret | By `TestDeploymentFiles`, in 24 s on 2 cores. |
| Searching the source for each metric name | Misspelled names | No. A real Prometheus also checks labels, job names, TLS and the token. |

## What it found

The API server accepted a relay whose directory was the read-only Secret. The process failed, because a relay writes its lock file there. The manifest now links the files into an `emptyDir`.

## Choices that are not obvious

- A server's Service publishes unready addresses, because a server becomes ready only after its peers reach it.
- A host's standby is never ready, so its StatefulSet starts pods in parallel and updates them only on deletion.
- The test routes between the containers instead of bridging them. A bridge of 30 needs about 900 ARP entries, near the limit of 1,024 that all namespaces share.
- Snapshots run in a second container of the pod, since the control socket is in the pod's `/dev/shm`. A CronJob would need the right to execute in the pod.
