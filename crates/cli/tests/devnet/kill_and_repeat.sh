#!/bin/bash
# A guide's shell reads this file first. Each command that matches the pattern $KILLED_COMMANDS is killed at
# its first line that matches $KILL_LINE, and then run twice. `kills.log` gets one line for each kill.

shardnote() {
    if [[ $* =~ $KILLED_COMMANDS ]]; then
        local descriptor line pid
        exec {descriptor}< <(exec shardnote "$@" 2>&1 >/dev/null </dev/null)
        pid=$!
        while read -r -u "$descriptor" line; do
            if [[ $line =~ $KILL_LINE ]] && kill -KILL "$pid"; then
                echo "$*" >>kills.log
                break
            fi
        done
        wait "$pid" || true
        exec {descriptor}<&-
        command shardnote "$@" >/dev/null
    fi
    # The shell must be able to end a background command by the id of its job.
    if [[ $BASHPID != "$$" ]]; then
        exec shardnote "$@"
    fi
    command shardnote "$@"
}
