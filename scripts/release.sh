#!/usr/bin/env bash
# Builds target/tipfleet-VERSION.tar.gz, which runs wherever it is unpacked, and prints its path.
set -euo pipefail
cd "$(dirname "$0")/.."
# shellcheck source=scripts/find-jdk.sh
source scripts/find-jdk.sh

# Clean, so that no library of an older build is left in target/lib.
./mvnw -q -B -Dquick -Dmaven.test.skip clean package >&2
name=tipfleet-$(sed -n 's/^version=//p' product/target/maven-archiver/pom.properties)

mkdir -p "target/$name"
cp -R tipfleet target/tipfleet{,-lab}.jar target/lib etc docs journal ./*.md "target/$name"
# The last two are examples that the docs link to.
cp --parents scripts/{find-jdk.sh,install} lab/src/main/resources/tipfleet/lab/chaos/episodes.txt \
  lab/src/test/wallets/src/{deposits,explorer}.ts "target/$name"
# Serving hosts have neither the time nor the memory to train.
mkdir target/training
for role in replica gateway "gateway --one-core"; do
  # shellcheck disable=SC2086 # The last has two words.
  "target/$name/tipfleet" train $role --dir target/training >&2
done
rmdir target/training
tar -C target --owner=0 --group=0 --mode=u+rw,go=u,go-w -czf "target/$name.tar.gz" "$name"
rm -r "target/$name"
echo "$PWD/target/$name.tar.gz"
