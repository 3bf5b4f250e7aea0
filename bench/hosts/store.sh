# shellcheck shell=bash disable=SC2154
# The archive of a benchmark on many hosts: SeaweedFS, with one copy of each object. Sourced by `host`.
export AWS_ACCESS_KEY_ID=bench AWS_REGION=us-east-1
AWS_SECRET_ACCESS_KEY=$(sha256sum <"$credentials/ca.pem" | cut -c1-40)
export AWS_SECRET_ACCESS_KEY

# Every host with data is a door to the same bucket.
s3_endpoint=http://${stores[1 + index % (${#stores[@]} - 1)]}:$((port + 2))

run_store() {
  local weed=("$programs/weed" -logtostderr) master=${stores[0]}:$port.$((port + 10))
  local filer=${stores[0]}:$((port + 1)).$((port + 11))
  local first=(-ip "$host" -ip.bind "$listen" -port "$port" -port.grpc $((port + 10)))
  mkdir -p "$roomy/$host/store" && cd "$roomy/$host/store" || return
  if ((index == 0)); then
    WEED_MASTER_VOLUME_GROWTH_COPY_1=$((2 * ${#stores[@]})) "${weed[@]}" master "${first[@]}" -mdir . -peers none \
      -volumeSizeLimitMB 1000 -telemetry=false &
    "${weed[@]}" filer -ip "$host" -ip.bind "$listen" -port $((port + 1)) -port.grpc $((port + 11)) -master "$master" \
      -localSocket filer.sock &
  else
    "${weed[@]}" volume "${first[@]}" -master "$master" -dir . -max 0 &
    "${weed[@]}" s3 -ip.bind "$listen" -port $((port + 2)) -port.grpc $((port + 12)) -port.iceberg 0 -filer "$filer" \
      -localSocket s3.sock &
  fi
  wait
}

# Returns once the bucket takes objects. Any number of hosts may call it at once.
await_bucket() {
  local put=(curl -s -m 20 -o /dev/null -X PUT --aws-sigv4 "aws:amz:$AWS_REGION:s3"
    -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD')
  until "${put[@]}" "$s3_endpoint/bench" && "${put[@]}" -f -d ready "$s3_endpoint/bench/ready/$host"; do sleep 1; done
}
