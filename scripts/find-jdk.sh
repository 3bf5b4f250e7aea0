# shellcheck shell=bash
# Sourced by the launchers. Exports JAVA_HOME as the first JDK of version 25 or later on this machine.
find_jdk() {
  local on_path candidate
  on_path=$(command -v java >/dev/null && dirname "$(dirname "$(readlink -f "$(command -v java)")")") || true
  for candidate in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /opt/*jdk* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "tipfleet needs JDK 25 or later and found none. Install one, or point JAVA_HOME at it." >&2
  exit 1
}
find_jdk
