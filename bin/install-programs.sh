# Sourced by bin/find-jdk.sh. Installs missing programs without replacing the system's.

programs_directory=${XDG_CACHE_HOME:-${HOME:-}/.cache}/leasehold

# Installs the conda-forge package $1 in version $2 as $programs_directory/$1. Fails without a conda client.
install_conda_package() {
  local client
  client=$(type -P micromamba || type -P mamba || type -P conda) || return 1
  echo "Installing $1 $2 from conda-forge into $programs_directory/$1..."
  mkdir -p "$programs_directory" && (
    if command -v flock >/dev/null; then flock 9; fi
    [ ! -f "$programs_directory/$1/installed" ] || exit 0
    rm -rf "${programs_directory:?}/$1"
    "$client" create --yes --quiet --prefix "$programs_directory/$1" --override-channels --channel conda-forge "$1=$2" &&
      touch "$programs_directory/$1/installed"
  ) 9>"$programs_directory/lock"
} >&2 </dev/null

run_as_root() {
  if [ "$(id -u)" -eq 0 ]; then "$@"; else sudo "$@"; fi
}

# Succeeds if the distribution has the package $1.
find_debian_package() {
  command -v apt-get >/dev/null || return 1
  echo "Looking up the package $1 with apt-get..."
  if [ -z "${has_updated_package_lists:-}" ]; then
    run_as_root apt-get update -qq || echo "warning: the package lists were not updated"
    has_updated_package_lists=true
  fi
  [ -n "$(apt-cache show "$1" 2>/dev/null)" ]
} >&2

# Installs the package $1, and restores the alternatives that it changed, such as the default `java`.
install_debian_package() {
  local selections name path
  find_debian_package "$1" && selections=$(update-alternatives --get-selections) || return 1
  run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends --no-remove "$1" || return 1
  while read -r name _ path; do
    [ "$(readlink "/etc/alternatives/$name")" = "$path" ] || run_as_root update-alternatives --set "$name" "$path"
  done <<<"$selections"
} >&2 </dev/null

# Unpacks the package $1 as $programs_directory/$1. Unlike an installation, this starts no service.
unpack_debian_package() {
  find_debian_package "$1" && mkdir -p "$programs_directory/$1" &&
    (cd "$programs_directory/$1" && apt-get download -qq "$1" && dpkg-deb --extract ./*.deb . && rm ./*.deb)
} >&2
