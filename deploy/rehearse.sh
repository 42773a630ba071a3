#!/usr/bin/env bash
# Runs the procedures of docs/operations.md, backup.md and security.md on hosts made of network namespaces, and fails at
# the first wrong result. It changes nothing outside a temporary directory.
# Needs root, a checkout, iproute2, curl, jq, Node.js, python3-jwt, Prometheus and systemd-analyze.
# Usage: deploy/rehearse.sh ARCHIVE [PROCEDURE...]    (bin/package writes the archive; restore needs lost_disk)
set -euo pipefail

[ -n "${IS_ISOLATED:-}" ] ||
  exec unshare --net --mount env -i IS_ISOLATED=1 "PATH=/opt/leasehold/bin:$PATH" "$0" "$(realpath "${1:?ARCHIVE}")" "${@:2}"

checkout=$(cd "$(dirname "$0")/.." && pwd)
source "$checkout/deploy/rehearsal/hosts.sh"
directory=$(mktemp -d)
cd "$directory"
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; echo "Logs and data are in $directory"' EXIT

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
    craft: (ctx) => ctx.create("shop/item", {}, { holder: ctx.id }),
    getCaller: (ctx) => ctx.caller,
  },
  playerAccess: { getCaller: "any" },
});
SCRIPT
  leasehold deploy my-world
}

expect_output() {
  local output
  output=$(cat)
  grep -m 1 -- "$1" <<<"$output" || { echo "error: expected a match for '$1' in: $output" >&2 && exit 1; }
}

# Runs the command $2..., which must fail with output that matches $1.
expect_failure() { (! ("${@:2}") 2>&1) | expect_output "$1"; }

# Signs a token for player/ann with PyJWT, as a login server would. Arguments: key file, role, lifetime in seconds.
sign_token() {
  /usr/bin/python3 -c '
import json, sys, time, jwt
key = jwt.PyJWK(json.load(open(sys.argv[1])))
claims = {"sub": "player/ann", "role": sys.argv[2], "exp": int(time.time()) + int(sys.argv[3])}
print(jwt.encode(claims, key.key, "HS256", {"kid": key.key_id}))' "$@" >ann.token
}

check_stock() {
  stock=$((stock - 1))
  leasehold call shop/1 buy | expect_output "^$stock$"
}

call_as_player() { leasehold call shop/1 getCaller --token-file ann.token "$@"; }

call_from_java() {
  "$JAVA_HOME/bin/java" -XX:TieredStopAtLevel=1 -cp '/opt/leasehold/lib/*' \
    "$checkout/deploy/rehearsal/CallOverTls.java" "$1" ann.token credentials/ca.pem
}

call_from_node() {
  NODE_EXTRA_CA_CERTS=credentials/ca.pem node --input-type=module --eval "
    import { readFileSync } from 'node:fs';
    import { LeaseholdClient } from '$checkout/clients/typescript/src/index.js';
    const client = new LeaseholdClient({ urls: ['$1'], token: readFileSync('ann.token', 'utf8').trim() });
    console.log((await client.call('shop/1', 'getCaller', {}, { timeoutMs: 3000 })).result);
    client.close();"
}

is_alert_firing() {
  curl --silent 127.0.0.1:9090/api/v1/alerts |
    jq -e "any(.data.alerts[]; .state == \"firing\" and .labels.alertname == \"$1\")" >/dev/null
}

rehearse_deployment() {
  systemd-analyze verify /opt/leasehold/deploy/systemd/*.service
  leasehold certificates credentials --host worker-1.example.com --host worker-2.example.com
  cluster_id=production stores=(store-{1,2,3})
  configure_hosts store-{1,2,3} worker-{1,2}
  for name in store-{1,2,3} worker-{1,2}; do start_service "$name"; done
  (exec_on_host store-1 leasehold cluster create)
  wait_until_ready store-{1,2,3} worker-{1,2}
  cp worker-1/run/leasehold/admin.token .
  export LEASEHOLD_URL=https://worker-1.example.com:7400,https://worker-2.example.com:7400
  export LEASEHOLD_TOKEN_FILE=admin.token LEASEHOLD_CA_FILE=credentials/ca.pem
  leasehold cluster status
  deploy_shop "ctx.state.stock += 10"
  leasehold call shop/1 order
  stock=10
  leasehold call shop/1 craft
  { cat admin.token credentials/cluster.secret && sed -n 3p credentials/node.key; } >secrets.txt
  cp -R /opt/leasehold/deploy/prometheus . && cp credentials/ca.pem prometheus
  (cd prometheus && exec prometheus --config.file prometheus.yml --storage.tsdb.path data \
    --web.listen-address 127.0.0.1:9090) >prometheus.log 2>&1 &
  pids[prometheus]=$!
}

rehearse_access_control() {
  local url=https://worker-1.example.com:7400
  leasehold token key add --max-role player --output login-key.json
  sign_token login-key.json admin 600 && expect_failure "exceeds the highest role" call_as_player
  sign_token login-key.json player -1 && expect_failure expired call_as_player
  sign_token login-key.json player 600
  call_from_java $url | expect_output player/ann
  call_from_node $url | expect_output player/ann
  # The certificate does not name the address.
  expect_failure "subject alternative name" call_from_java https://10.0.100.1:7400
  expect_failure "does not match" call_from_node https://10.0.100.1:7400
  expect_failure curl: curl --silent --show-error http://worker-1.example.com:7400/readyz
  mkdir secret-only && cp credentials/cluster.secret secret-only
  expect_failure "requires TLS" leasehold worker --name plain --host 0.0.0.0 --stores "$(format_stores)" --credentials-dir secret-only

  expect_failure UUIDv7 call_as_player --call-id permanent
  expect_failure UUIDv7 call_as_player --call-id ffffffff-ffff-7000-8000-000000000000
  curl --no-progress-meter --parallel --parallel-max 8 --cacert credentials/ca.pem \
    --header @<(echo "Authorization: Bearer $(<ann.token)") --data '{}' \
    --write-out '\nstatus %{http_code}\n' "$url/v1/objects/shop/1/calls/getCaller?[1-1000]" >responses.txt
  grep ^status responses.txt | sort | uniq -c
  expect_output rate_limited <responses.txt

  leasehold token key add --max-role player --output next-key.json
  leasehold token key remove "$(jq -r .kid login-key.json)"
  expect_failure "not signed by a current key" call_as_player
  sign_token next-key.json player 600 && call_as_player
  leasehold token key add --max-role admin
  leasehold token key remove "$(leasehold token key list --json | jq -r '.keys[0].id')"
  expect_failure "not signed by a current key" leasehold releases
  { cat ann.token && jq -r .k ./*-key.json; } >>secrets.txt
  tee -a secrets.txt <worker-1/run/leasehold/admin.token >admin.token
  for pid in "${pids[@]}"; do cat "/proc/$pid"/{cmdline,environ}; done >processes.log
  find credentials ./*-key.json worker-1/run/leasehold store-1/var/leasehold -type f -perm /077 | wc -l | expect_output '^0$'
}

rehearse_bad_release() {
  deploy_shop "ctx.state.stock += quantity"
  leasehold call shop/1 order
  leasehold logs --errors | expect_output scripts/shop.js:7
  leasehold rollback
  leasehold dead-letters retry "$(leasehold dead-letters list | awk 'NR == 2 { print $1 }')"
  stock=$((stock + 10)) && check_stock
}

rehearse_exploit() {
  leasehold method disable shop.buy
  expect_failure disabled leasehold call shop/1 buy
  leasehold backup evidence
  leasehold audit
  leasehold history shop/item | expect_output "held by shop/1"
  leasehold object edit shop/1 --expected-version "$(leasehold inspect shop/1 | jq .version)" '{"stock": 50}'
  deploy_shop "ctx.state.stock += 5"
  leasehold method enable shop.buy
  stock=50 && check_stock
}

# The lost disk is that of a leader, and a backup is reading from it.
rehearse_lost_disk() {
  local leader
  jq -nc 'range(10000) | {id: "shop/imported-\(.)", state: {stock: ., text: ("x" * 2000)}}' | leasehold import -
  leader=$(leasehold cluster status --json | jq -r '.shards[0].leader')
  backup_key_ids=$(leasehold token key list --json | jq -r '[.keys[].id] | join(",")')
  leasehold backup monday >backup.log 2>&1 &
  pids[backup]=$!
  wait_until test -e monday/shard-0.data
  kill -STOP "${pids[backup]}"
  stop_nodes TERM "$leader"
  find "$leader/var/leasehold" -mindepth 1 ! -name lost+found -delete
  start_nodes "$leader"
  check_stock
  backup_stock=$stock
  kill -CONT "${pids[backup]}"
  wait "${pids[backup]}"
  unset "pids[backup]"
  expect_output "Starting again with a new cut" <backup.log
}

rehearse_lost_majority() {
  expect_failure '' is_alert_firing LeaseholdGroupWithoutLeader
  stop_nodes KILL store-{2,3}
  stop_nodes TERM worker-{1,2}
  wait_until is_alert_firing LeaseholdGroupWithoutLeader
  stop_nodes TERM store-1 prometheus
  (exec_on_host store-1 leasehold node recover /var/lib/leasehold --lost store-2,store-3 --accept-data-loss)
  stores=(store-{1,4,5})
  configure_hosts store-{1,4,5} worker-{1,2}
  start_nodes store-{1,4,5} worker-{1,2}
  leasehold audit
  check_stock
}

# The old cluster's third store node and worker-2 keep running, and keep connecting to two addresses of the new one.
rehearse_restore() {
  local old_store=${stores[2]}
  stop_nodes KILL "${stores[@]:0:2}" worker-1
  stores[2]=store-6
  find "${stores[@]/%//var/leasehold}" -mindepth 1 ! -name lost+found -delete
  cp -R monday store-1/var && chown -R leasehold store-1/var/monday
  local restore=(exec_on_host store-1 leasehold restore /var/lib/monday --data-dir /var/lib/leasehold
    --keep-keys "$backup_key_ids" --name store-1 --stores "$(format_stores)" --json)
  truncate -s -1 store-1/var/monday/shard-0.data && expect_failure damaged "${restore[@]}"
  cp monday/shard-0.data store-1/var/monday
  cluster_id=$("${restore[@]}" | jq -r .clusterId)
  expect_failure "never overwritten" "${restore[@]}"
  mv credentials old-credentials
  leasehold certificates credentials --host worker-1.example.com
  configure_hosts "${stores[@]}" worker-1
  start_nodes "${stores[@]}" worker-1
  # The old store node is refused even with the new credentials.
  stop_nodes KILL "$old_store"
  cp credentials/* "$old_store/etc/credentials"
  start_service "$old_store"
  wait_until grep -m 1 "$cluster_id.*production\|production.*$cluster_id" "$old_store.log" store-1.log
  leasehold audit | expect_output '^10002 objects'
  stock=$backup_stock && check_stock
  leasehold cluster status --json | jq -r '[.nodes[].name] | join(" ")' | expect_output "^${stores[*]} worker-1$"
}

mkdir archive && tar -xf "$1" -C archive --strip-components 1
source archive/bin/find-jdk.sh
create_network archive
create_hosts store-{1..6} worker-{1,2}
shift
(($# > 0)) || set -- access_control bad_release exploit lost_disk lost_majority restore
for procedure in deployment "$@"; do
  echo "== $procedure ($SECONDS s)"
  "rehearse_$procedure"
done
expect_failure '^$' grep --files-with-matches --fixed-strings --file secrets.txt ./*.log
echo "Every procedure succeeded ($SECONDS s)."
