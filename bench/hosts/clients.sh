# shellcheck shell=bash disable=SC2154
# The load clients of a benchmark on many hosts. Sourced by `host`.

# Neighbours in the plan's list, which are in all zones. Each gateway gets equally many clients, if the numbers divide.
own_gateways() {
  local i first=$((index * gateways_per_client))
  for ((i = first; i < first + gateways_per_client; i++)); do echo "${gateways[i % ${#gateways[@]}]}:$port"; done | sort -u | paste -sd,
}

run_client() {
  local start=$1 traffic
  shift
  case $role in
    client)
      echo "bursts: [$(IFS=, && echo "${bursts[*]}")]" >"$own/peak.yaml"
      traffic=(--urls "$(own_gateways)" --rate $((rate / ${#clients[@]})) --workload "$own/peak.yaml" "${client_options[@]}")
      ;;
    probe)
      read -ra traffic <<<"${probe_options[index]}"
      traffic+=(--urls "$(own_gateways)" --rate "$side_rate")
      ;;
    # A sooner second attempt would multiply every slow request, and feed the overload that a bystander is there to watch.
    bystander) traffic=(--urls "$(printf "%s:$port\n" "${replicas[@]}" | paste -sd,)" --hedge-after 1s --rate "$side_rate") ;;
  esac
  # A heap that grows on a fresh virtual machine stops the client for 100 ms at a time, which would count as waits.
  JDK_JAVA_OPTIONS="-Xms$client_heap -Xmx$client_heap -XX:+AlwaysPreTouch" "$tipfleet" load "${traffic[@]}" \
    --model "$own/model" --warm-up "${warm_up}s" --start "$start" --duration "${duration}s" "$@"
}
