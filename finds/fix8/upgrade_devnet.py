"""Restarts the processes of the shared devnet whose names start with one of the arguments, with SHARDNOTE_BIN."""
import sys
from support import *
def restart_processes(client):
    names = [name for name in client.read_manifest() if name.startswith(tuple(sys.argv[1:]))]
    client.stop_processes(names); client.start_processes(names); client.wait_until_ready(names)
    print({os.readlink(f"/proc/{client.find_pid(name)}/exe") for name in names})
    return True
run_scenario(restart_processes)
