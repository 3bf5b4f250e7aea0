#!/usr/bin/env bash
# Installs nginx, wrk and PostgreSQL if need be, and measures a replica beside them on one core. See docs/one-core.md.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")/.."
# shellcheck source=scripts/find-jdk.sh
source scripts/find-jdk.sh
PATH=$PATH:/usr/sbin

apt_install() {
  local as_root=()
  ((EUID == 0)) || as_root=(sudo)
  "${as_root[@]}" apt-get install -y "$@"
}

hash nginx wrk 2>/dev/null || apt_install nginx-light wrk
if [[ -z ${POSTGRES_BIN:-} ]]; then
  if command -v micromamba >/dev/null; then
    POSTGRES_BIN=${TMPDIR:-/tmp}/tipfleet-postgres/bin
    [[ -x $POSTGRES_BIN/pgbench ]] || micromamba create -q -y -p "${POSTGRES_BIN%/bin}" -c conda-forge postgresql=18
  else
    compgen -G '/usr/lib/postgresql/*/bin/pgbench' >/dev/null || apt_install postgresql
    POSTGRES_BIN=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1)
  fi
fi

./mvnw -q -B -Dquick -DskipTests package dependency:build-classpath -Dmdep.outputFile=target/test.classpath
ulimit -n "$(ulimit -Hn)"
exec "$JAVA_HOME/bin/java" -Xmx6g -XX:+UseZGC --enable-native-access=ALL-UNNAMED \
  -Dtipfleet.home="$PWD" -Dtipfleet.jar="$PWD/target/tipfleet.jar" \
  -cp "lab/target/test-classes:lab/target/classes:$(<lab/target/test.classpath)" \
  tipfleet.lab.bench.OneCoreBenchmark --postgres "$POSTGRES_BIN" "$@"
