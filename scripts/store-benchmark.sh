#!/usr/bin/env bash
# Times one store alone (docs/storage.md). Try --help. Run it under `taskset -c N` for one core's figures.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
# shellcheck source=scripts/find-jdk.sh
source "$home/scripts/find-jdk.sh"

(cd "$home" && ./mvnw -q -B -Dquick -DskipTests package >&2)
# The heap is touched up front, so that the rest of the anonymous memory can be told from it.
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseSerialGC -Xms2g -Xmx2g -XX:+AlwaysPreTouch \
  -XX:TrimNativeHeapInterval=20000 \
  -cp "$home/lab/target/test-classes:$home/product/target/test-classes:$home/target/tipfleet-lab.jar" tipfleet.storage.store.StoreBenchmark "$@"
