#!/usr/bin/env bash
# Kills and pauses the coordinator's leader under load, and counts its messages (docs/load.md). Try --help.
set -euo pipefail
home=$(dirname "$(dirname "$(readlink -f "$0")")")
# shellcheck source=scripts/find-jdk.sh
source "$home/scripts/find-jdk.sh"

(cd "$home" && ./mvnw -q -B -Dquick -DskipTests package >&2)
exec "$JAVA_HOME/bin/java" "@$home/etc/jvm/bench.options" --enable-native-access=ALL-UNNAMED \
  "-Dtipfleet.home=$home" "-Dtipfleet.jar=$home/target/tipfleet.jar" \
  -cp "$home/lab/target/test-classes:$home/product/target/test-classes:$home/target/tipfleet-lab.jar" tipfleet.lab.bench.FailoverTrials "$@"
