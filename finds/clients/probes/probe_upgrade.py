import threading,http.server,collections
from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet; nf=("--network",c.network_file); E=EPOCH_SECONDS
    hooks=[]; mode=[204]
    class H(http.server.BaseHTTPRequestHandler):
        def do_POST(s):
            b=json.loads(s.rfile.read(int(s.headers["content-length"])))
            if mode[0]==204: hooks.append((s.path,b["type"],b["data"].get("request_id") or b["data"]["id"],s.headers["webhook-id"][-6:]))
            s.send_response(mode[0]); s.end_headers()
        def log_message(*a): pass
    hp=find_free_port(); threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1",hp),H).serve_forever,daemon=True).start()
    c.stop_all(); shutil.rmtree(c.directory); c.executable=get_executable("SHARDNOTE_OLD_BIN"); c.start_network()
    mn={}
    for n,o,s in (("shop",[],0),("ls",["--light"],0),("cu",[],0),("lc",["--light"],1)): mn[n]=c.create_funded_wallet(n,"1000",*o,shard=s)["mnemonic"]
    far=c.create_wallet("far",1)["address"]; near=c.create_wallet("near",0)["address"]
    for n,o in (("ts",["--scan"]),("tt",[])): W(n,"import-till-key",*nf,stdin=W("shop","till","add",n,*o)["till_key"])
    sellers=("shop","ls","ts","tt"); tok={}
    for n in sellers:
        W(n,"webhook","create","w","--url",f"http://127.0.0.1:{hp}/{n}","--event","invoice.paid","--event","payment.received"); tok[n]=W(n,"token","create","a","--scope","approve,read")["token"]
    srv={n:WalletServer(c,n,*(("--approval-above","20") if n in("shop","ls") else ())) for n in sellers}
    body=lambda k:{"amount":f"{k+3}.00","memo":"m","expires_in_seconds":3000}
    inv={(n,k):srv[n].require_call("POST","/v1/requests",f"{n}{k}",body(k))["uri"] for n in sellers for k in range(4)}
    def payall(k): run_parallel(*[lambda p=p,ns=ns:[W(p,"send","--to",inv[n,k],"--wait","saved") for n in ns] for p,ns in ((("cu","lc")[k%2],sellers[:2]),(("lc","cu")[k%2],sellers[2:]))])
    payall(0); time.sleep(8); mode[0]=500; payall(1); time.sleep(8)
    reqs=[]; cur={}
    for n in ("shop","ls"):
        s=srv[n]; rc=s.require_call("GET",f"/v1/requests/{n}0")["receipts"][0]
        for path,key,b,d in (("/v1/payments","a",{"to":near,"amount":"15"},None),("/v1/payments","b",{"to":far,"amount":"30"},"approve"),("/v1/payments","c",{"to":far,"amount":"31"},"reject"),("/v1/payments","d",{"to":near,"all":True},"reject"),(f"/v1/sales/{rc}/refunds","r",{"amount":"1"},None),("/v1/payrolls","w",{"payments":[{"to":near,"amount":"40","employee_name":"A"}]},"approve")):
            st,x=s.send_request("POST",path,key,b)
            if d: s.require_call("POST",f"/v1/approvals/{x['approval_id']}/{d}",token=tok[n])
            if key=="w": s.require_call("POST",path,key,b)
            reqs.append((n,path,key,b))
        W(n,"refund","--order",f"{n}1","--amount",1,"--wait","saved"); cur[n]=s.require_call("GET","/v1/payments?events=true")["next"]
    c.write_file("cl.csv","reference,amount",[("A",1),("B",2)]); W("shop","claims","fund","cl.csv","--total",3); W("ls","claims","redeem",stdin=W("shop","claims","show","A")["link"])
    for s in srv.values(): s.stop_process()
    payall(2)
    c.stop_processes(list_nodes("shard-0"))
    for n in ("cu","ls"): L(n,"send","--to",far,"--amount",9,"--id","pend","--allow-delay","--timeout",3)
    c.stop_all(); c.executable=get_executable(); c.start_all(); c.wait_for_health("far"); log_step("upgraded"); mode[0]=204
    srv={n:WalletServer(c,n,*(("--approval-above","20") if n in("shop","ls") else ())) for n in sellers}
    for n in sellers:
        W(n,"webhook","retry","w")
        for k in range(4):
            st,x=srv[n].send_request("POST","/v1/requests",f"{n}{k}",body(k)); print(n,k,st,x.get("uri")==inv[n,k],x.get("status"),x.get("returned"),x.get("error_code"))
    payall(3)
    for n,path,key,b in reqs:
        st,x=srv[n].send_request("POST",path,key,b); print(n,key,st,{k:x.get(k) for k in("status","error_code","repeated","due_count")})
    for n in ("shop","ls"):
        L(n,"refund","--order",f"{n}1","--amount",1,keys=["status","repeated"]); st,x=srv[n].send_request("GET",f"/v1/payments?events=true&after={cur[n]}"); print(n,st,[(p["direction"],p["amount"]) for p in x.get("payments",[])])
    for n in ("cu","ls"): L(n,"send","--to",far,"--amount",9,"--id","pend")
    for n in sellers:
        for k in (0,2): L("cu" if (k%2==0)==(n in sellers[:2]) else "lc","send","--to",inv[n,k],"--wait","saved",keys=["status"])
    for n in ("ts","tt"): W("shop","refund","--order",n+"0","--wait","saved"); L(n,"sale","--order",n+"0","--confirm",keys=["receipt"])
    L("shop","claims","fund","cl.csv","--total",3); L("ls","claims","redeem",stdin=W("shop","claims","show","A")["link"]); L("far","balance",keys=["private"]); L("near","balance",keys=["private"])
    time.sleep(10)
    for n in mn:
        W(n+"r","restore",*nf,stdin=mn[n]); a,b=[W(m,"statement") for m in (n,n+"r")]; print(n,a["totals"]==b["totals"],a["totals"],a["closing_balance"],W(n,"balance")["private"])
    for k,v in sorted(collections.Counter(hooks).items()): print(k,v)
    return True
run_scenario(sc)
