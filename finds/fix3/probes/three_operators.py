import threading,http.server
from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    class H(http.server.BaseHTTPRequestHandler):
        def do_POST(s):
            b=json.loads(s.rfile.read(int(s.headers["content-length"]))); log_step(f"HOOK {b['type']}")
            s.send_response(204); s.end_headers()
        def log_message(*a): pass
    hp=find_free_port(); threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1",hp),H).serve_forever,daemon=True).start()
    c.create_funded_wallet("ls","100","--light"); c.create_funded_wallet("cu","100"); W("ls","sync"); to=c.create_wallet("p",1)["address"]
    W("ls","webhook","create","w","--url",f"http://127.0.0.1:{hp}/","--event","invoice.paid","--event","payment.received")
    uri=W("ls","request","--amount","3")["uri"]
    c.stop_processes(["gateway-2"])
    try:
        L("n","create","--light","--network",c.network_file,keys=["shard"])
        W("cu","send","--to",uri,"--wait","saved"); time.sleep(6)
        L("ls","payroll",c.write_file("w.csv","Name,Address,Amount",[("A",to,"5.00")]),"--id","x","--yes",keys=["due_count","final"])
        port=find_free_port()
        c.children.append(subprocess.Popen([c.executable,"wallet","--dir",c.root_directory/"ls","serve","--listen",f"127.0.0.1:{port}"]))
        import harness
        for _ in range(5): time.sleep(4); log_step(harness.fetch_url(f"http://127.0.0.1:{port}/health"))
    finally: c.start_processes(["gateway-2"])
    log_step("back"); time.sleep(12)
    return True
run_scenario(sc)
