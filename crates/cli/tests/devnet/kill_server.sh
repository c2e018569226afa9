#!/bin/bash
# A guide's shell reads this file first. The server is killed during each POST of `curl`, and restarted.
# The request is then sent twice more. `server-kills.log` gets one line for each kill.

shardnote() {
    if [[ $* != *" serve "* ]]; then
        command shardnote "$@"
        return
    fi
    trap 'kill "$(cat server.pid)"; wait; exit' TERM
    local exit_code=137
    while ((exit_code == 137)); do
        (exec shardnote "$@") &
        echo $! >server.pid
        exit_code=0
        wait $! || exit_code=$?
    done
}

curl() {
    if [[ $* == *--json* || $* == *POST* ]]; then
        command curl "$@" >/dev/null &
        sleep 0.5
        kill -KILL "$(cat server.pid)"
        echo "$*" >>server-kills.log
        wait $! || true
        command curl -s --cacert tls.pem --fail --retry 120 --retry-delay 1 --retry-all-errors "https://127.0.0.1:$PORT/health" >/dev/null
        command curl "$@" >/dev/null
    fi
    command curl "$@"
}

python3() {
    timeout 300 "$(type -P python3)" "$@"
}
