# Sourced by rehearse.sh inside its own network and mount namespaces. A host is one more pair of namespaces, in which
# start_service does what systemd would do with the unit's main settings.

declare -A pids

get_address() { [[ $1 == store-* ]] && echo "10.0.${1#*-}.1" || echo "10.0.100.${1#*-}"; }

# Installs the unpacked archive $1 as /opt/leasehold, and adds the user and the host names to a view of /etc.
create_network() {
  mkdir -p etc/leasehold
  { grep -v '^leasehold:' /etc/passwd && echo "leasehold:x:61000:61000::/nonexistent:/bin/false"; } >etc/passwd
  printf '%s\n' "127.0.0.1 localhost $HOSTNAME" "10.0.100.1 worker-1.example.com" "10.0.100.2 worker-2.example.com" >etc/hosts
  mount -t overlay overlay -o "lowerdir=$PWD/etc:/etc" /etc
  mkdir opt
  cp -R "$1" opt/leasehold
  mount -t overlay overlay -o "lowerdir=$PWD/opt:/opt" /opt
  mount -t tmpfs tmpfs /run
  ip link set lo up
  ip link add bridge0 up type bridge
  ip address add 10.0.200.1/16 dev bridge0
}

create_hosts() {
  for name; do
    ip netns add "$name"
    ip link add "$name" up master bridge0 type veth peer name eth0 netns "$name"
    ip -n "$name" address add "$(get_address "$name")/16" dev eth0
    ip -n "$name" link set eth0 up
    ip -n "$name" link set lo up
    mkdir -p "$name"/{etc,run,var}
    install -d -o leasehold -m 0700 "$name"/{run,var}/leasehold
    mkdir -m 0700 "$name/var/leasehold/lost+found"
  done
}

# Copies ./credentials to the hosts, and writes their environment files from those in docs/operations.md.
configure_hosts() {
  local addresses
  addresses=$(format_stores)
  for name; do
    cp -R credentials "$name/etc"
    chown -R leasehold "$name/etc/credentials"
    read_documented_variables "$name" | sed -E \
      -e "s/^(LEASEHOLD_NAME=).*/\1$name/" -e "s/^(LEASEHOLD_STORES=).*/\1$addresses/" \
      -e "s/^(LEASEHOLD_CLUSTER_ID=).*/\1$cluster_id/" -e "s/=zone-1/=zone-${name#*-}/" -e "s|//worker-1|//$name|" \
      >"$name/etc/environment"
    # All hosts share one machine's memory.
    echo "LEASEHOLD_JAVA_OPTIONS=-Xmx512m -XX:TieredStopAtLevel=1" >>"$name/etc/environment"
  done
}

# Prints the lines of the documented environment file that apply to host $1.
read_documented_variables() {
  awk -v role="${1%-*}" '
    /LEASEHOLD_NAME=/ { is_in_block = applies = 1 }
    is_in_block && /```/ { exit }
    is_in_block && $1 == "#" { applies = index(tolower($0), role); next }
    applies { print $1 }' "$checkout/docs/operations.md"
}

format_stores() { for store in "${stores[@]}"; do echo "$store=$(get_address "$store"):7500"; done | paste -sd, -; }

# Replaces the shell with a command on host $1, as the user leasehold, with a read-only root and a private /tmp.
exec_on_host() {
  local name=$1 environment
  shift
  mapfile -t environment <"$name/etc/environment"
  exec ip netns exec "$name" bash -ec '
    mount --bind "$0/etc" /etc/leasehold
    mount --bind "$0/var" /var/lib
    mount --bind "$0/run" /run
    cd /
    mount -t tmpfs tmpfs /tmp
    mount -o remount,bind,ro /
    umask 0077
    exec setpriv --reuid leasehold --regid 61000 --clear-groups --no-new-privs "$@"' \
    "$name" env -i PATH=/opt/leasehold/bin:/usr/bin:/bin "${environment[@]}" "$@"
}

start_service() {
  # The command line is a list of words, so it is not quoted.
  exec_on_host "$1" $(sed -n 's/^ExecStart=//p' "/opt/leasehold/deploy/systemd/leasehold-${1%-*}.service") >>"$1.log" 2>&1 &
  pids[$1]=$!
}

start_nodes() {
  for name; do start_service "$name"; done
  wait_until_ready "$@"
}

wait_until_ready() {
  local port
  for name; do
    [[ $name == store-* ]] && port=7501 || port=7400
    wait_until curl --silent --fail --output /dev/null --cacert credentials/ca.pem \
      --connect-to "::$(get_address "$name"):$port" https://worker-1.example.com/readyz
  done
}

stop_nodes() {
  local signal=$1
  shift
  for name; do kill "-$signal" "${pids[$name]}"; done
  for name; do
    wait "${pids[$name]}" 2>/dev/null || [[ $? == 143 || $signal == KILL ]]
    unset "pids[$name]"
  done
}

wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "error: timed out waiting for: $*" >&2 && exit 1; }
    sleep 0.1
  done
}
