# shellcheck shell=bash disable=SC2154
# Holds every host's clock to the publisher's, with chrony. Sourced by `host`.
# Tip lag and the order of answers compare times from different hosts, and virtual machines drift 100 ms apart in an hour.

keep_time() {
  local settings=("pidfile $roomy/chronyd.pid" "cmdport 0" "bindcmdaddress /")
  if [[ $host == "$publisher" ]]; then
    settings+=(local allow "port $((port + 100))")
  else
    settings+=("server $publisher port $((port + 100)) iburst minpoll 2 maxpoll 4" "makestep 0.005 3"
      "logdir $own" "log tracking" "logbanner 0")
  fi
  # It refuses to start twice.
  "$programs/chronyd" -d -u root "${settings[@]}" >>"$roomy/chronyd.log" 2>&1 &
}

# The most by which this host's clock can have differed from the publisher's since the given time, in ms.
worst_clock_error() {
  awk -v since="$(date -u -d "@$1" '+%F %T')" '
    $1 " " $2 >= since && $14 > most { most = $14 }
    END { print most * 1000 }' "$own/tracking.log"
}
