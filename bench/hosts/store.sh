# shellcheck shell=bash disable=SC2154
# The archive of a benchmark on many hosts: SeaweedFS, behind servers of computed history if the plan has any. Sourced by `host`.
export AWS_ACCESS_KEY_ID=bench AWS_REGION=us-east-1
AWS_SECRET_ACCESS_KEY=$(sha256sum <"$credentials/ca.pem" | cut -c1-40)
export AWS_SECRET_ACCESS_KEY

# Every host with data is a door to the same bucket.
door=${stores[1 + index % (${#stores[@]} - 1)]}
[[ $role != store ]] || door=$host
s3_endpoint=http://$door:$((port + 2)) aged_port=$((port + 3))
bucket=(--archive s3://bench/fleet --archive-endpoint "$s3_endpoint")
# shellcheck disable=SC2034 # `host` gives them to the nodes.
if [[ $days == 0 ]]; then
  archive=("${bucket[@]}") gateway_archive=(--archive s3://bench/fleet --archive-endpoint "http://$all_stores:$((port + 2))")
else
  archive=(--archive s3://aged --archive-endpoint "http://$door:$aged_port")
  gateway_archive=(--archive s3://aged --archive-endpoint "http://$all_stores:$aged_port")
fi

run_store() {
  local weed=("$programs/weed" -logtostderr) master=${stores[0]}:$port.$((port + 10))
  local filer=${stores[0]}:$((port + 1)).$((port + 11))
  local first=(-ip "$host" -ip.bind "$listen" -port "$port" -port.grpc $((port + 10)))
  mkdir -p "$roomy/$host/store" && cd "$roomy/$host/store" || return
  export GOMEMLIMIT=$store_memory
  if ((index == 0)); then
    env "WEED_MASTER_VOLUME_GROWTH_COPY_$store_copies=$((2 * ${#stores[@]}))" "${weed[@]}" master "${first[@]}" -mdir . -peers none \
      -volumeSizeLimitMB 1000 -defaultReplication "00$((store_copies - 1))" -telemetry=false &
    "${weed[@]}" filer -ip "$host" -ip.bind "$listen" -port $((port + 1)) -port.grpc $((port + 11)) -master "$master" \
      -localSocket filer.sock &
  else
    "${weed[@]}" volume "${first[@]}" -master "$master" -dir . -max 0 &
    "${weed[@]}" s3 -ip.bind "$listen" -port $((port + 2)) -port.grpc $((port + 12)) -port.iceberg 0 -filer "$filer" \
      -localSocket s3.sock &
    [[ $days == 0 ]] || serve_past
  fi
  wait
}

# The first server founds the archive, and the others wait for it.
serve_past() {
  await_bucket
  ((index == 1)) || door=${stores[1]} await_archive
  BUILT=1 HEAP=$aged_heap "$home/bench/aged" --days "$days" --block-size "$block_size" --seed "$seed" --bind "$listen" --serve "$aged_port" \
    --prepare --reads-per-prefix $((reads_per_prefix / (${#stores[@]} - 1))) "${aged_options[@]}" "${bucket[@]}"
}

archive_requests() { curl -sf -m 5 "http://$door:$aged_port/requests"; }

await_archive() {
  await_bucket
  until [[ $days == 0 ]] || archive_requests >/dev/null; do sleep 1; done
}

signed_curl() {
  curl -s -m 20 --aws-sigv4 "aws:amz:$AWS_REGION:s3" -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"
}

# Returns once the bucket takes objects. Any number of hosts may call it at once.
await_bucket() {
  local put=(signed_curl -o /dev/null -X PUT)
  until "${put[@]}" "$s3_endpoint/bench" && "${put[@]}" -f -d ready "$s3_endpoint/bench/ready/$host"; do sleep 1; done
}
