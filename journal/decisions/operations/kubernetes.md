# Kubernetes

Version: 0.5.0.

A plain StatefulSet never became ready: it starts one pod after another, DNS omits pods that are not ready, and store nodes wait for each other and for `cluster create`.

| Question | Choice | Rejected |
|---|---|---|
| Bootstrap | A Job, rendered only by `helm install` with `bootstrap=true` | A hook, which `--wait` runs only once the stores are ready. A Job on every upgrade, which would create an empty world if all disks failed to mount |
| Zones | The pod's zone label, which Kubernetes 1.35 copies from its node | One StatefulSet per zone: their rolling updates would run at once, and restart a majority. Reading the node object needs a cluster-wide role |
| CPU | A request, and `ActiveProcessorCount` | A limit, because throttling can outlast a lease of 250 ms |

There was no container engine. `deploy/rehearse-kubernetes.sh` installs the chart into a real API server (1.34.3), with strict validation and the restricted pod security level. It then runs each pod's arguments, variables and probes
in network namespaces, as an unprivileged user on a read-only root: no node is ready before the Job, and all are after it, a `shard add` and a rolling restart. The Dockerfile has never been built.
