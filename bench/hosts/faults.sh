# shellcheck shell=bash disable=SC2154
# The faults of a benchmark on many hosts. Each host makes those that fall on its own node. Sourced by `host`.

note() { echo "$EPOCHREALTIME $1 ${id/store/archive}" >>"$results/faults.part"; }

stall() {
  curl -sS -m 5 -o /dev/null --cacert "$credentials/ca.pem" --cert-type P12 --cert "$credentials/host.p12:tipfleet" \
    -H @<(echo "Authorization: Bearer $(cat "$credentials/secret")") \
    -X POST "https://$host:$((port + 1))/v1/drills/stall-imports?for=$1"
}

# Whether a fault's target, which is `leader`, a zone, `leader-zone`, a node's id or a range such as replica-10..49, includes this node.
targeted() {
  if [[ $1 == leader ]]; then
    [[ $role == coordinator && $(metrics) == *$'\n'"tipfleet_coordinator_is_leader 1"* ]]
  elif [[ $1 == leader-zone ]]; then
    [[ $zone == "$leader_zone" ]]
  elif [[ $1 =~ ^$role-([0-9]+)\.\.([0-9]+)$ ]]; then
    ((index >= BASH_REMATCH[1] && index <= BASH_REMATCH[2]))
  else
    [[ $1 == "$id" || $1 == "$zone" ]]
  fi
}

zone_of_leader() {
  local i
  for i in "${!coordinators[@]}"; do
    [[ $(role=coordinator host=${coordinators[i]} metrics) != *$'\n'"tipfleet_coordinator_is_leader 1"* ]] || echo "zone-$((i % zones))"
  done
}

# Only the publisher's host asks, and leaves the answer in the bucket. Hundreds that asked at once would overload the coordinator.
learn_leader_zone() {
  local at=$1 object=$s3_endpoint/bench/leader-zone/$1
  if [[ $role == publisher ]]; then
    sleep_until $((at - 10))
    signed_curl -f -o /dev/null -X PUT -d "$(zone_of_leader)" "$object"
  else
    sleep_until $((at - 6))
    signed_curl -f --retry 4 --retry-delay 1 --retry-all-errors "$object"
  fi || echo "cannot learn the leader's zone" >&2
}

# One fault, noted once it has taken effect and again just before it is undone.
fault() {
  local start=$1 after=$2 kind=$3 target=$4 seconds=$5
  local leader_zone=
  [[ $target != leader-zone || ($role != publisher && -z $zone) ]] || leader_zone=$(learn_leader_zone $((start + after)))
  [[ $target == "$role"-* || ($target == leader && $role == coordinator) || ($target == *zone* && -n $zone) ]] || return 0
  sleep_until $((start + after))
  targeted "$target" || return 0
  if [[ $kind == lose ]]; then
    signal STOP
    note pause
    sleep $((seconds - 1))
    kind=wipe after=$((after + seconds - 1)) seconds=1
  fi
  case $kind in
    kill | wipe | replace) stop ;;
    pause) signal STOP ;;
    stall) stall "${seconds}s" ;;
  esac
  note "${kind/replace/wipe}"
  ((after + seconds < duration)) || return 0
  [[ $kind != wipe && $kind != replace ]] || rm -rf "$data/node"
  [[ $kind != replace ]] || echo "$id.$after" >"$results/node.name"
  sleep "$((seconds - 1)).8"
  note heal
  case $kind in
    kill | wipe | replace) start ;;
    pause) signal CONT ;;
  esac
}

# A busy loop on each core takes about half of a full host's time.
slow_down() {
  local start=$1 core
  [[ $role == replica || $role == gateway ]] && ((slow_every > 0 && index % slow_every == slow_every - 1)) || return 0
  sleep_until $((start - 10))
  for ((core = 0; core < $(nproc); core++)); do timeout $((duration + 10)) setsid yes >/dev/null & done
}

begin_fault_log() {
  echo "faults 1 replicas=${#replicas[@]} coordinators=${#coordinators[@]} clock-error-ms=$clock_error_ms"
  for i in "${!replicas[@]}"; do echo "node replica-$i http://${replicas[i]}:$port"; done
  for i in "${!gateways[@]}"; do echo "node gateway-$i http://${gateways[i]}:$port"; done
  for i in "${!feeds[@]}"; do echo "node feed-$i ${feeds[i]}"; done
}
