# shellcheck shell=bash disable=SC2154
# The bare fleet that runs beside a benchmark on many hosts. Sourced by `host`.
run_bare() {
  local start=$1 hedge_ms=4
  ((${#bare_servers[@]})) || return 0
  case $role in
    bare-server)
      local until_end=(timeout $((start + duration + 10 - EPOCHSECONDS)))
      "${until_end[@]}" "$programs/query" serve "$listen" &
      "${until_end[@]}" "$programs/relay" host "$listen" "$index" "$data/block" "$bare_source" "${bare_servers[@]}" &
      wait
      ;;
    client)
      "$programs/query" ask "$start" "$duration" $((rate * ${#bare_servers[@]} / ${#replicas[@]} / ${#clients[@]})) \
        "$hedge_ms" "${bare_servers[@]}" >"$results/$id.waits"
      ;;
    bare-source)
      "$programs/relay" source "$start" "$duration" "$bare_block_bytes" "$bare_spread_ms" "${bare_servers[@]}" \
        >"$results/$id.lags"
      ;;
  esac
}
