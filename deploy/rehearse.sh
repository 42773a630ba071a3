#!/usr/bin/env bash
# Runs the procedures of docs/operations.md on loopback, in a temporary directory, and fails at the first wrong result.
# Usage: deploy/rehearse.sh [FIRST_PORT]
set -euo pipefail

PATH=$(cd "$(dirname "$0")/../bin" && pwd):$PATH
first_port=${1:-9400}
directory=$(mktemp -d)
cd "$directory"
declare -A pids
trap 'kill -KILL "${pids[@]}" || true; echo "Logs and data are in $directory"' EXIT

get_port() { [[ $1 == store-* ]] && echo $((first_port + 10 + 2 * ${1#*-})) || echo $((first_port + ${1#*-})); }

set_stores() {
  LEASEHOLD_STORES=$(for name; do echo "$name=127.0.0.1:$(get_port "$name")"; done | paste -sd, -)
  export LEASEHOLD_STORES
}

start_nodes() {
  for name; do
    if [[ $name == store-* ]]; then
      LEASEHOLD_NAME=$name leasehold store --data-dir "$name" >>"$name.log" 2>&1 &
    else
      LEASEHOLD_NAME=$name LEASEHOLD_PORT=$(get_port "$name") \
        leasehold worker --admin-token-file admin.token >>"$name.log" 2>&1 &
    fi
    pids[$name]=$!
  done
  for name; do
    port=$(get_port "$name")
    [[ $name == worker-* ]] || port=$((port + 1))
    curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors --output /dev/null \
      --noproxy '*' --cacert credentials/ca.pem "https://localhost:$port/readyz"
  done
}

stop_nodes() {
  local signal=$1
  shift
  for name; do kill "-$signal" "${pids[$name]}"; done
  for name; do
    wait "${pids[$name]}" 2>/dev/null || true
    unset "pids[$name]"
  done
}

# Deploys a shop whose restock method has the body $1.
deploy_shop() {
  mkdir -p my-world/scripts
  cat >my-world/scripts/shop.js <<SCRIPT
import { defineObject } from "leasehold";
export default defineObject({
  init: () => ({ stock: 0 }),
  methods: {
    buy: (ctx) => --ctx.state.stock,
    order(ctx) { ctx.send(ctx.id, "restock", {}); },
    restock(ctx) { $1; },
  },
});
SCRIPT
  leasehold deploy my-world
}

expect_output() { grep -- "$1" || { echo "error: expected output that matches $1" >&2 && exit 1; }; }

echo "== Deployment"
leasehold certificates credentials --host localhost
export LEASEHOLD_CREDENTIALS_DIR=credentials LEASEHOLD_CLUSTER_ID=rehearsal LEASEHOLD_SHARDS=2
export LEASEHOLD_JAVA_OPTIONS="-Xmx512m -XX:TieredStopAtLevel=1"
set_stores store-{1,2,3}
LEASEHOLD_BOOTSTRAP=true start_nodes store-{1,2,3} worker-{1,2}
export LEASEHOLD_URL=https://localhost:$((first_port + 1)),https://localhost:$((first_port + 2))
export LEASEHOLD_TOKEN_FILE=admin.token LEASEHOLD_CA_FILE=credentials/ca.pem
leasehold cluster status
deploy_shop "ctx.state.stock += 10"
leasehold call shop/1 order

echo "== Bad release ($SECONDS s)"
deploy_shop "ctx.state.stock += quantity"
leasehold call shop/1 order
leasehold logs --errors | expect_output scripts/shop.js:7
leasehold rollback
leasehold dead-letters retry "$(leasehold dead-letters list | awk 'NR == 2 { print $1 }')"
leasehold call shop/1 buy | expect_output '^19$'

echo "== Exploit ($SECONDS s)"
leasehold method disable shop.buy
(leasehold call shop/1 buy 2>&1 || true) | expect_output disabled
leasehold backup evidence
leasehold audit
version=$(leasehold inspect shop/1 | sed -n 's/^  "version" : \([0-9]*\),$/\1/p')
leasehold object edit shop/1 --expected-version "$version" '{"stock": 50}'
deploy_shop "ctx.state.stock += 5"
leasehold method enable shop.buy
leasehold call shop/1 buy | expect_output '^49$'

echo "== Lost disk ($SECONDS s)"
stop_nodes TERM store-1
rm -r store-1
mkdir -p store-1/lost+found
start_nodes store-1
leasehold call shop/1 buy | expect_output '^48$'

echo "== Lost majority ($SECONDS s)"
stop_nodes KILL store-{2,3}
stop_nodes TERM worker-{1,2} store-1
leasehold node recover store-1 --lost store-2,store-3 --accept-data-loss
set_stores store-{1,4,5}
start_nodes store-{1,4,5} worker-{1,2}
leasehold audit
leasehold call shop/1 buy | expect_output '^47$'
leasehold cluster status

echo "Every procedure succeeded ($SECONDS s)."
