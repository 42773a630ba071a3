# Sourced by the other scripts. Exports JAVA_HOME for a JDK 25 or later, or exits.
# A checkout installs a missing JDK. An unpacked archive installs nothing, and needs no compiler.

source "${BASH_SOURCE[0]%/*}/install-programs.sh"
required_jdk_program=java
[ ! -f "${BASH_SOURCE[0]%/*}/../pom.xml" ] || required_jdk_program=javac

get_java_version() {
  sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release" 2>/dev/null
}

# Prints the first installed JDK whose major version satisfies `test VERSION $1 25`.
find_jdk() {
  local candidate version java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    {,"${HOME:-}"}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home "$programs_directory/openjdk/lib/jvm"; do
    [ -x "$candidate/bin/$required_jdk_program" ] || continue
    version=$(get_java_version "$candidate") || continue
    if test "${version:-0}" "$1" 25; then
      echo "$candidate"
      return
    fi
  done
  return 1
}

install_jdk() {
  [ "$required_jdk_program" = javac ] &&
    { install_conda_package openjdk 25 || install_debian_package openjdk-25-jdk-headless; } &&
    find_jdk -eq
}

if ! JAVA_HOME=$(find_jdk -eq || find_jdk -gt || install_jdk); then
  echo "error: JDK 25 was not found; install it from https://adoptium.net/temurin/releases/?version=25 or set JAVA_HOME" >&2
  exit 1
fi
export JAVA_HOME
