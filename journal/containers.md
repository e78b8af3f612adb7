# Containers

## The problem

Operators asked for an image and manifests. A node is a folder with keys, a genesis and data, which `init` makes in one place, and its health check fails for as long as it copies state. Neither suits Kubernetes as it is.

| Question | Options | Chosen |
|---|---|---|
| How a pod gets its folder | A Secret has at most 1 MiB, so no real genesis fits, and a StatefulSet would mount every node's key in every pod. It is also read-only, and `renew-keys` writes. A pod that runs `init` for itself would need the authority's key | An init container waits, and the operator streams the folder in. The stream is gzipped, since plain `tar` takes one that is cut between two files for whole |
| Liveness | `/health` would restart a node that is copying, and all nodes of a cold start. A TCP probe passes for a process that hangs | `/health?live`. It is a query, since an older node ignores that and would answer another path with 404 |
| Names of settings | `FOREWARN_CACHE` clashes with the commands' own variables, and with the `FOREWARN_PORT` that a Service of that name injects. An unknown name could then not be an error | `FOREWARN__CACHE`. The values are laid over the file's text and pass the same parser, so no setting needs code of its own |

## What was checked

No engine was at hand. The test runs the manifests' own commands, probes and environment as plain processes.
Once, the manifests were also applied to Kubernetes 1.34's API server and controllers, with no kubelet, and a script set the pods' status.

| Seen | |
|---|---|
| A second eviction while the first pod is not ready | Refused |
| The next pod of a rollout, 3 s and 23 s after the last became ready | Not yet taken, and taken |
| A rollout that begins while pod 0 is not ready | **It took pod 8 all the same**, and then waited. The budget binds only evictions. The page had not said so |
| Undoing a rollout that is stuck at a pod | That pod stays until it is deleted, as the page says |
