# Stand-ins for the system commands of the runbook. $server is the index of the
# server whose machine this is, and $units, $data, $backups and $bin are its directories.

useradd() { :; }
sysctl() { :; }
sleep() { command sleep 0.1; }

get_setting() { sed -n "s|/var/lib/lodestone|$data|; s|/var/backups/|$backups|; s|/usr/local/bin|$bin|; s/^$2=//p" "$units/$1"; }

# Applies Restart=on-failure, except that SIGKILL stands for a power loss.
# The timeout ends a server whose test was killed before its cleanup.
run_unit() {
  until timeout 600 $(get_setting lodestone.service ExecStart); do
    status=$?
    if [[ " 124 137 $(get_setting lodestone.service RestartPreventExitStatus) " == *" $status "* || ! -d $units ]]; then
      return
    fi
    echo "restart after exit status $status"
    sleep "$(get_setting lodestone.service RestartSec)"
  done
}

# The lock makes the start of a running unit do nothing.
start_unit() { { flock --nonblock 9 && run_unit; } 9>"unit-$server.lock" >>"unit-$server.log" 2>&1 & }

stop_unit() { lodestone fleet down --dir . --server "$server" && flock "unit-$server.lock" true; }

systemctl() {
  case $* in
    "start lodestone") start_unit ;;
    "enable --now lodestone") touch "$units/$3.enabled"; start_unit ;;
    "disable --now lodestone") rm -f "$units/$3.enabled"; stop_unit ;;
    "stop lodestone") stop_unit ;;
    "restart lodestone") stop_unit; start_unit ;;
    reboot) stop_unit; rm -r "$runtime_directory"; start_unit ;;
    "start lodestone-snapshot") $(get_setting lodestone-snapshot.service ExecStart) ;;
    "enable --now lodestone-snapshot.timer") test -f "$units/$3"; touch "$units/$3.enabled" ;;
    "disable --now lodestone-snapshot.timer") rm -f "$units/$3.enabled" ;;
    daemon-reload) ;;
    *) return 1 ;;
  esac
}
