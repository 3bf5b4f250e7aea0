# shellcheck shell=bash disable=SC2154
# What a host used in each period of a benchmark on many hosts. Sourced by `host`.

# Prints counters that only rise, as a name, the thread or connection that it belongs to, and a value.
read_counters() {
  local process
  process=/proc/$(pid)
  printf 'seconds\t\t%s\n' "$EPOCHREALTIME"
  # A thread may end while these are read, and a role may have no process.
  grep -sH '' /proc/{stat,net/dev,pressure/io} "$process"/{stat,io} "$process"/task/*/{comm,schedstat} | awk '
    function put(name, owner, value) { printf "%s\t%s\t%.0f\n", name, owner, value }
    { file = $0; sub(/:.*/, "", file); $0 = substr($0, length(file) + 2); split(file, path, "/") }
    file == "/proc/stat" {
      if ($1 != "cpu") next
      put("cpu user", "", $2 + $3); put("cpu kernel", "", $4 + $7 + $8); put("cpu idle", "", $5); put("cpu disk", "", $6); put("cpu stolen", "", $9)
      next
    }
    file == "/proc/net/dev" { if (sub(/:/, " ") && $1 != "lo") { put("packets " $1, "", $3 + $11); put("bytes " $1, "", $2 + $10) } next }
    file == "/proc/pressure/io" { if ($1 == "some") put("disk stall micros", "", substr($5, 7)); next }
    file ~ /stat$/ && file !~ /schedstat$/ { sub(/.*\) /, ""); put("node user", "", $12); put("node kernel", "", $13); next }
    file ~ /io$/ { if ($1 ~ /^(read|write)_bytes/) put("disk " substr($1, 1, length($1) - 1), "", $2); next }
    file ~ /comm$/ { gsub(/[-# ]*[0-9]+$/, ""); thread[path[5]] = $0; next }
    { put("thread " thread[path[5]], path[5], $1); put("queued " thread[path[5]], path[5], $2) }' || true
  grep -sH '' /proc/[0-9]*/task/*/schedstat | awk -F'[/: ]' '{ printf "busiest thread\t%s\t%s\n", $5, $7 }' || true
  ss -tinHO | awk -v first="$port" '
    function ours(end) { sub(/.*:/, "", end); return end + 0 >= first && end + 0 < first + 100 ? end : "" }
    ours($4) != "" || ours($5) != "" {
      segments = 0
      for (i = 6; i <= NF; i++) if ($i ~ /^segs_(in|out):/) segments += substr($i, index($i, ":") + 1)
      printf "segments %s\t%s %s\t%.0f\n", ours($4) != "" ? "on " ours($4) : "to " ours($5), $4, $5, segments
    }'
  metrics | awk -v role="$role" 'role == "store" || $1 ~ /^tipfleet.*_(total|sum|count)($|\{)/ {
    value = $NF; sub(/:? [^ ]*$/, ""); printf "%s\t\t%s\n", $0, value }' || true
}

save_counters() {
  local start=$1 second
  for second in $(printf '%s\n' "${periods[@]#*=}" | tr - '\n' | sort -nu); do
    (sleep_until $((start + second)) && read_counters >"$own/counters.$second") &
  done
}

# Prints each period's name, a counter's name, and how much it rose, over all its owners but for the busiest thread of any program.
# One that is new or has fallen began again at zero.
counters_by_period() {
  local period seconds
  for period in "${periods[@]}"; do
    seconds=${period#*=}
    awk -F'\t' -v period="${period%=*}" '
      NR == FNR { before[$1, $2] = $3; answered = answered || $1 ~ /^tipfleet/; next }
      $1 == "busiest thread" { if ($3 - before[$1, $2] > rise[$1]) rise[$1] = $3 - before[$1, $2]; next }
      answered || $1 !~ /^tipfleet/ { rise[$1] += $3 - ($3 >= before[$1, $2] + 0 ? before[$1, $2] : 0) }
      END { for (name in rise) if (rise[name]) printf "%s\t%s\t%.4f\n", period, name, rise[name] }' \
      "$own/counters.${seconds%-*}" "$own/counters.${seconds#*-}" || true
  done
}
