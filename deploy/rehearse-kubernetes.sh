#!/usr/bin/env bash
# Installs the Helm chart into a Kubernetes API server, which validates it. Then it runs the pods' command lines and
# probes on hosts made of network namespaces. There is no container engine, controller or scheduler.
# Needs root, iproute2, curl, jq, openssl, helm, kubectl, kube-apiserver and etcd.
# Usage: deploy/rehearse-kubernetes.sh ARCHIVE    (bin/package writes the archive)
set -euo pipefail

[ -n "${IS_ISOLATED:-}" ] ||
  exec unshare --net --mount env -i IS_ISOLATED=1 "PATH=/opt/leasehold/bin:$PATH" "$0" "$(realpath "${1:?ARCHIVE}")"

checkout=$(cd "$(dirname "$0")/.." && pwd)
source "$checkout/deploy/rehearsal/hosts.sh"
directory=$(mktemp -d)
cd "$directory"
export HOME=$directory KUBECONFIG=$directory/kubeconfig
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; echo "Logs and data are in $directory"' EXIT

declare -A workloads=([store]=statefulset [worker]=deployment [gateway]=deployment [bootstrap]=job)
stores=(store-{1,2,3})
nodes=("${stores[@]}" worker-{1,2} gateway-3)

start_api_server() {
  openssl genrsa -out service-account.key 2048
  local token
  token=$(openssl rand -hex 16)
  echo "$token,admin,1,system:masters" >tokens.csv
  etcd --data-dir etcd >etcd.log 2>&1 &
  pids[etcd]=$!
  kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates --token-auth-file tokens.csv \
    --bind-address 127.0.0.1 --advertise-address 10.0.200.1 --service-cluster-ip-range 10.96.0.0/16 \
    --service-account-{key,signing-key}-file=service-account.key --service-account-issuer rehearsal >api.log 2>&1 &
  pids[api]=$!
  wait_until test -s certificates/apiserver.crt
  kubectl config set-cluster local --server https://127.0.0.1:6443 --certificate-authority certificates/apiserver.crt
  kubectl config set-credentials admin --token "$token"
  kubectl config set-context local --cluster local --user admin --namespace games
  kubectl config use-context local
  wait_until kubectl get --raw /readyz 2>/dev/null
  kubectl create namespace games
  kubectl label namespace games pod-security.kubernetes.io/warn=restricted
}

# Prints the container of the pod that runs on host $1.
get_container() { jq '.spec.template.spec.containers[0]' "${1%-*}.json"; }

# Replaces the shell with the container of the pod on host $1. The pod of store-1 has the ordinal 0.
exec_pod() {
  local arguments
  cp -R credentials "$1/etc" && chown -R leasehold "$1/etc/credentials"
  get_container "$1" | jq -r --arg name "game-${1%-*}-$((${1#*-} - 1))" --arg zone "zone-${1#*-}" '
    {"metadata.name": $name, "metadata.labels['\''topology.kubernetes.io/zone'\'']": $zone} as $fields
    | .env[] | "\(.name)=\(.value // $fields[.valueFrom.fieldRef.fieldPath])"' >"$1/etc/environment"
  mapfile -t arguments < <(get_container "$1" | jq -r '.args[]')
  exec_on_host "$1" /opt/leasehold/bin/leasehold "${arguments[@]}"
}

start_pods() {
  for name; do
    exec_pod "$name" >>"$name.log" 2>&1 &
    pids[$name]=$!
  done
}

# Runs the probe $1 of the pod on host $2. A kubelet does not verify the certificate either.
run_probe() {
  curl --silent --fail --insecure --output /dev/null "$(get_container "$2" | jq -r --arg probe "$1Probe" --arg host "$(get_address "$2")" '
    .[$probe].httpGet as $get | "\($get.scheme)://\($host):\(.ports[] | select(.name == $get.port).containerPort)\($get.path)"')"
}

mkdir archive && tar -xf "$1" -C archive --strip-components 1
source archive/bin/find-jdk.sh
create_network archive
create_hosts "${nodes[@]}" bootstrap-4
start_api_server

echo "== chart ($SECONDS s)"
chart=/opt/leasehold/deploy/helm/leasehold
values=(--set image=leasehold,bootstrap=true)
for role in store worker gateway; do
  values+=(--set "$role.cpu=2,$role.env.LEASEHOLD_JAVA_OPTIONS=-Xmx512m -XX:TieredStopAtLevel=1")
done
helm lint --strict "$chart" "${values[@]}"
helm template game "$chart" "${values[@]}" | kubectl apply --dry-run=server --validate=strict --warnings-as-errors -f -
leasehold certificates credentials --host game.games.svc
kubectl create secret generic leasehold-credentials --from-file credentials
helm install game "$chart" "${values[@]}"
for role in "${!workloads[@]}"; do kubectl get "${workloads[$role]}" "game-$role" --output json >"$role.json"; done
helm upgrade game "$chart"
[ -z "$(kubectl get jobs --output name)" ]

echo "== pods ($SECONDS s)"
{
  cat /etc/hosts && echo "$(get_address gateway-3) game.games.svc"
  for name in "${stores[@]}"; do echo "$(get_address "$name") game-store-$((${name#*-} - 1)).game-store.games.svc"; done
} >hosts
mount --bind hosts /etc/hosts
start_pods "${nodes[@]}"
for name in "${nodes[@]}"; do
  wait_until run_probe startup "$name"
  run_probe liveness "$name"
  if run_probe readiness "$name"; then echo "error: $name is ready before the cluster exists" >&2 && exit 1; fi
done
(exec_pod bootstrap-4)
for name in "${nodes[@]}"; do wait_until run_probe readiness "$name"; done

export LEASEHOLD_URL=https://game.games.svc:7400 LEASEHOLD_CA_FILE=credentials/ca.pem
export LEASEHOLD_TOKEN_FILE=gateway-3/run/leasehold/admin.token
leasehold init my-world >/dev/null && leasehold deploy my-world
leasehold call player/ann dig
leasehold shard add

echo "== rolling update ($SECONDS s)"
for name in "${nodes[@]}"; do
  stop_nodes TERM "$name"
  start_pods "$name"
  wait_until run_probe readiness "$name"
done
leasehold cluster status
leasehold objects --json | jq -e 'any(.objects[]; .id == "player/ann")'
echo "Every step succeeded ($SECONDS s)."
