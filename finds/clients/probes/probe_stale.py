import re,socket,time,os
from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    shop=c.create_funded_wallet("shop","1000"); lt=c.create_funded_wallet("lt","100","--light"); cu=c.create_funded_wallet("cu","100")
    other=c.create_wallet("other",0)["address"]; far=c.create_wallet("far",1)["address"]
    nf=("--network",c.network_file)
    for n,o in (("ts",["--scan"]),("tt",[])):
        W(n,"import-till-key",*nf,stdin=W("shop","till","add",n,*o)["till_key"])
    c.write_file("cl.csv","reference,amount",[("A",1),("B",2),("C",3)]); W("shop","claims","fund","cl.csv","--total",6)
    links={r:W("shop","claims","show",r)["link"] for r in "ABC"}
    inv={n:W(n,"request","--id","o1","--amount",3,"--expires-in",3000)["uri"] for n in ("shop","lt","ts","tt")}
    for n in inv: W("cu","send","--to",W(n,"request","--id","o0" if n in ("shop","lt") else "t0","--amount",2)["uri"],"--wait","saved")
    for n in ("shop","lt","cu"): W(n,"send","--to",other,"--amount",1,"--id","p0","--wait","saved")
    time.sleep(5)
    for n in ("shop","lt","cu","ts","tt"): W(n,"sync"); W(n,"backup","--to",c.root_directory/(n+"2"))
    rc={n:W(n,"sale","--order","o0" if n in ("shop","lt") else "t0")["receipt"] for n in inv}
    name="gateway-4"; addresses={}; socks=[]
    def rep(m):
        if m[0] not in addresses:
            s=socket.socket(); p=find_free_port(); s.bind(("127.0.0.1",p)); socks.append(s); addresses[m[0]]=f"127.0.0.1:{p}"
        return addresses[m[0]]
    (c.directory/"disconnected.toml").write_text(re.sub(r"127\.0\.0\.1:\d+",rep,c.network_file.read_text()))
    cfg=c.get_process_directory(name)/"config.toml"; old=cfg.read_text()
    c.stop_processes([name]); cfg.write_text(old.replace("network.toml","disconnected.toml")); gw=c.spawn_server("gateway",name)
    try:
        time.sleep(5); cfg.write_text(old)
        G=("--gateway",f"http://127.0.0.1:{c.read_manifest()[name]['port']}")
        for n in inv: W("cu","send","--to",inv[n],"--wait","saved")
        for n in ("shop","lt"):
            W(n,"send","--to",other,"--amount",1,"--id","p1","--wait","saved"); W(n,"refund","--order","o0","--wait","saved"); W(n,"cancel","--id","px")
        for n in ("ts","tt"): W("shop","refund","--receipt",rc[n],"--wait","saved")
        W("other","claims","redeem",stdin=links["A"]); W("shop","till","retire","ts"); W("shop","till","add","new")
        c.write_file("cl2.csv","reference,amount",[("A",1),("B",2),("C",3),("D",4)]); W("shop","claims","fund","cl2.csv","--total",10); links["D"]=W("shop","claims","show","D")["link"]
        c.write_file("pr.csv","name,address,amount",[("X",other,7)]); W("shop","payroll","pr.csv","--id","w1","--yes")
        disc=W("shop","disclose","--id","p1")["disclosure"]
        log_step("stale commands")
        K=("stale","status","outcome","final","repeated","returned","id")
        T=("--timeout",12)
        jobs=[]
        for n in ("shop2","lt2"):
            jobs+=[[(n,"requests","--id","o1"),(n,"sale","--order","o1"),(n,"sale","--order","o0"),(n,"sale","--order","o0","--confirm"),(n,"cancel-request","--id","o1"),(n,"refund","--order","o1",*T),(n,"payment","--id","p1"),(n,"disclose","--id","p1")],
              [(n,"send","--to",other,"--amount",1,"--id","p1","--dry-run"),(n,"send","--to",other,"--amount",1,"--id","p1",*T),(n,"send","--to",other,"--amount",1,"--id","px","--allow-delay",*T),(n,"cancel","--id","p1",*T),(n,"refund","--order","o0",*T),(n,"confirm-payments","--to",other,"--id","p1","--output","x"+n),(n,"request","--id","o1","--amount",3,"--expires-in",3000,"--wait",3)]]
        jobs+=[[("shop2","claims","report"),("shop2","claims","show","A"),("shop2","claims","fund","cl.csv","--total",6),("shop2","till","list"),("shop2","till","add","ts"),("shop2","till","retire","new"),("shop2","payroll","pr.csv","--id","w1","--dry-run"),("shop2","mark-paid","--id","w1","--line",2),("shop2","statement"),("shop2","statement","--till","new"),("shop2","sweep","--dry-run"),("shop2","send-clear","--to",W("other","address","--clear")["address"],"--amount",1,*T)]]
        for n in ("ts2","tt2"): jobs+=[[(n,"sale","--receipt",rc[n[:2]],"--confirm"),(n,"requests","--id","o1"),(n,"request","--id","o9","--amount",1),(n,"request","--amount",1),(n,"sales")]]
        jobs+=[[("cu2","send","--to",inv["shop"],*T),("cu2","claims","redeem","A"),("cu2","claims","redeem","D")]]
        def run(js):
            for j in js:
                stdin=""
                if j[1:3]==("claims","redeem"): stdin=links[j[3]]; j=j[:3]
                try:
                    r=c.run_wallet(*j,*G,stdin=stdin,timeout_seconds=70); x=r.reply
                    if "requests" in x: x=x["requests"][0]|{"outer_stale":x["stale"]} if x["requests"] else x
                    log_step(f"{' '.join(str(a)[:12] for a in j)} -> {r.exit_status} { {k:x[k] for k in (*K,'error_code','outer_stale') if k in x} or str(x)[:100]} {x.get('error','')[:110]}")
                except Exception as e: log_step(f"{j[:4]} TIMEOUT")
        run_parallel(*[lambda js=js:run(js) for js in jobs])
        r=c.run_command("verify-disclosure","--network",c.network_file,disc,*G); print(r)
    finally:
        gw.kill(); gw.wait(); cfg.write_text(old); c.start_processes([name])
    for n in ("shop","lt"):
        a,b=[sorted((p["id"],p["status"],p["amount"]) for p in W(m,"history")["payments"]) for m in (n,n+"2")]
        print(n,set(a)^set(b))
    return True
run_scenario(sc)
