import threading,http.server,collections
from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet; nf=("--network",c.network_file)
    hooks=[]; mode=[500]
    class H(http.server.BaseHTTPRequestHandler):
        def do_POST(s):
            b=json.loads(s.rfile.read(int(s.headers["content-length"])))
            if mode[0]==204: hooks.append((s.path,b["type"],b["data"].get("request_id") or b["data"]["id"]))
            s.send_response(mode[0]); s.end_headers()
        def log_message(*a): pass
    hp=find_free_port(); threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1",hp),H).serve_forever,daemon=True).start()
    c.stop_all(); shutil.rmtree(c.directory); c.executable=get_executable("SHARDNOTE_OLD_BIN"); c.start_network()
    for n,o in (("shop",[]),("ls",["--light"]),("cu",[])): c.create_funded_wallet(n,"1000",*o)
    near=c.create_wallet("near",0)["address"]
    W("ts","import-till-key",*nf,stdin=W("shop","till","add","ts","--scan")["till_key"])
    sellers=("shop","ls","ts"); tok={}
    for n in sellers:
        W(n,"webhook","create","w","--url",f"http://127.0.0.1:{hp}/{n}","--event","invoice.paid","--event","payment.received")
    start=lambda:{n:WalletServer(c,n,*(("--approval-above","20") if n in("shop","ls") else ())) for n in sellers}
    srv=start()
    for n in ("shop","ls","ts"):
        W("cu","send","--to",srv[n].require_call("POST","/v1/requests",f"{n}0",{"amount":"3"})["uri"],"--wait","saved")
    for n in ("shop","ls"): srv[n].log_request("POST","/v1/payments","a",{"to":near,"amount":"8"},limit=60)
    time.sleep(6)
    for s in srv.values(): s.stop_process()
    for n in sellers: L(n,"webhook","list")
    c.stop_all(); old=c.executable; c.executable=get_executable(); c.start_all(); c.wait_for_health("near"); log_step("upgraded"); mode[0]=204
    W("shop","refund","--order","ts0","--wait","saved"); time.sleep(3)
    new=c.executable; c.executable=old; L("ts","sync",keys=["stale","height"]); c.executable=new
    L("ts","sale","--order","ts0","--confirm",keys=["receipt"])
    for n in sellers: W(n,"webhook","retry","w")
    srv=start()
    for n in ("shop","ls"):
        srv[n].log_request("POST","/v1/payments","b",{"to":near,"amount":"13"},limit=90); srv[n].log_request("POST","/v1/payments","c",{"to":near,"amount":"11"},limit=90)
    time.sleep(5)
    for k,v in sorted(collections.Counter(hooks).items()): print(k,v)
    return True
run_scenario(sc)
