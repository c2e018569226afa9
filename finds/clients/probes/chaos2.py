import threading,itertools,collections,sys
from decimal import Decimal as D
from support import *
def sc(c):
    W=c.require_wallet; nf=("--network",c.network_file); E=EPOCH_SECONDS
    mn={}
    for n,o in (("S",[]),("L",["--light"]),("M",[]),("N",["--light"])):
        w=c.create_funded_wallet(n,"50000",*o); mn[n]=w["mnemonic"]
        if not o:
            for _ in range(3): c.fund_address(w["address"],"9000")
        W(n,"sync"); W(n,"backup","--to",c.root_directory/(n+"2"))
    P={"P0":(0,["--light"]),"P1":(1,["--light"]),"Q0":(0,[]),"Q1":(1,[])}
    addr={}
    for n,(s,o) in P.items():
        w=c.create_wallet(n,s,*o); mn[n]=w["mnemonic"]; addr[n]=w["address"]
    c.fund_address(addr["Q0"],"10"); c.fund_address(W("P0","address","--new")["address"],"10")
    W("T","import-till-key",*nf,stdin=W("Q0","till","add","T")["till_key"])
    srv={n:WalletServer(c,n) for n in ("P0","T","N")}
    rec=open(c.root_directory/"record.jsonl","w"); stop=threading.Event(); cnt=itertools.count(101); ops={}; invs={}; outcomes=collections.defaultdict(list)
    def cmd(n,*a,kill=None):
        t=time.time()
        try: r=c.run_wallet(n,*a,timeout_seconds=kill or 200); x=r.reply; e=r.exit_status
        except subprocess.TimeoutExpired: x={"killed":1}; e=-9
        rec.write(json.dumps([round(t%10000),round(time.time()-t),n,[str(y)[:20] for y in a],e,{k:v for k,v in x.items() if k in("id","status","error_code","error","outcome","stale","final","killed")}])+"\n"); rec.flush()
        return e,x
    def note(o,kind,e,x): o["log"].append((kind,e,x.get("status") or [p["status"] for p in x.get("payments",[])] or None,x.get("error_code"),x.get("outcome"),x.get("stale")))
    def pay(n,o,kill=None,to=8):
        if n=="N" and not o.get("file"):
            s,x=srv["N"].send_request("POST","/v1/payments?allow_delay=true",o["id"],{"to":o["to"],"amount":o["amounts"][0]},timeout_seconds=kill or to+2); e=int(s!=200)
        elif o.get("file"): e,x=cmd(n,"payroll",o["file"],"--id",o["id"],"--approve",o["digest"],"--allow-delay","--repay-refunded","--timeout",to,kill=kill)
        else: e,x=cmd(n,"send","--to",o["to"],"--amount",o["amounts"][0],"--id",o["id"],"--allow-delay","--timeout",to,kill=kill)
        note(o,"pay",e,x)
    def amt(): return f"{next(cnt)/100:.2f}"
    def actor(g):
        R=random.Random(); mine=[]
        while not stop.is_set():
            n=R.choice([g,g,g+"2"]); u=R.random(); kill=R.uniform(.4,2.5) if R.random()<.3 else None
            if u<.5 or not mine:
                a=amt(); p=R.choice(list(P)+["T"]); o={"id":"i"+a,"g":g,"amounts":[a],"log":[],"payee":p}
                if p in srv:
                    s,x=srv[p].send_request("POST","/v1/requests",o["id"],{"amount":a,"new_sale":True,"expires_in_seconds":R.choice([10,40,500])},timeout_seconds=20)
                    if s!=200: time.sleep(2); continue
                    o["to"]=x["uri"]; invs[o["id"]]=p
                elif p.startswith("Q") and R.random()<.5 and g!="N":
                    o["amounts"]+=[amt() for _ in range(R.choice([1,17]))]; o["file"]=c.write_file(o["id"]+".csv","name,address,amount",[(f"e{y}",addr[R.choice(["Q0","Q1","P1"])],y) for y in o["amounts"]])
                    e,x=cmd(n,"payroll",o["file"],"--id",o["id"],"--dry-run","--allow-delay","--timeout",8)
                    if e: time.sleep(2); continue
                    o["digest"]=x["plan_digest"]
                else: o["to"]=addr[p]
                ops[o["id"]]=o; mine.append(o); pay(n,o,kill)
            else:
                o=R.choice(mine[-6:])
                if u<.65: pay(n,o,kill)
                elif u<.73: note(o,"cancel",*cmd(n,"cancel","--id",o["id"],"--timeout",8,kill=kill))
                else: note(o,"lookup",*cmd(n,"payment","--id",o["id"]))
            stop.wait(R.uniform(.5,2.5))
    def watcher():
        while not stop.wait(8):
            for p in ("P0","T"):
                s,x=srv[p].send_request("GET","/v1/requests",timeout_seconds=30)
                for r in x.get("requests",[]):
                    v=(r["outcome"],r["status"] if r["outcome"]=="paid" else "")
                    if outcomes[r["id"]][-1:]!=[v]: outcomes[r["id"]].append(v)
            feed()
    conf=[]
    def refunder():
        R=random.Random()
        while not stop.wait(3):
            n=R.choice(["P0","Q0","Q0","P1"]); e,x=cmd(n,"sales")
            ss=[q for q in x.get("sales",[]) if q["returnable_until_ms"] and float(q["amount"])<9]
            if not ss: continue
            ts=[q for q in ss if q["till"]]
            q=R.choice((ts if ts and R.random()<.6 else ss)[-5:]); e,x=cmd(n,"refund","--receipt",q["receipt"],"--amount","0.30","--wait","saved","--allow-delay","--timeout",8)
            if q["till"] and x.get("status") in("saved","settled"):
                st,y=srv["T"].send_request("POST",f"/v1/sales/{q['receipt']}/confirm",timeout_seconds=20); conf.append((st,y.get("error_code")))
            m=R.choice(["L","L2","N2","P1"]); cmd(m,"sync",*R.choice([[],["--background"]]),kill=R.choice([None,R.uniform(.3,1)]))
    ev=[]; cur=[0]
    def feed():
        s,x=srv["N"].send_request("GET",f"/v1/payments?events=true&after={cur[0]}",timeout_seconds=30)
        if s==200: ev.extend(x["payments"]); cur[0]=x["next"]
        elif s==400: log_step(f"FEED {x}")
    th=[threading.Thread(target=actor,args=(g,)) for g in "SLMN"]+[threading.Thread(target=watcher),threading.Thread(target=refunder)]
    [t.start() for t in th]
    try:
        for ch in sys.argv[1:]:
            ch,d=ch.split(":"); time.sleep(12); log_step(f"pause {ch} {time.strftime('%T',time.gmtime())}")
            names=[n for x in ch.split("+") for n in (list_nodes(x) if not x.startswith("gateway") else [])]; gws=[x for x in ch.split("+") if x.startswith("gateway")]
            c.stop_processes(gws,signal.SIGKILL)
            with c.pause_processes(names): time.sleep(int(d))
            c.start_processes(gws)
            log_step("resume")
        time.sleep(25)
    finally: stop.set(); [t.join() for t in th]
    c.wait_for_health("Q1")
    for g in "SLMN":
        for n in (g,g+"2"): c.run_wallet(n,"sync")
    time.sleep(8)
    def hist(n): return W(n,"history")["payments"]
    key=lambda h:collections.Counter((p["id"],p["part_index"],p["direction"],p["status"],p["amount"],p["fee"],p["timestamp_ms"]) for p in h if p["status"]!="failed")
    rets=set(); got=collections.Counter()
    for n in [*"SLMN",*P]:
        W(n+"r","restore",*nf,stdin=mn[n]); h=hist(n+"r")
        rets.update({(p["receipt"],p["direction"]) for p in h if p["return_of"] and p["status"]=="settled"})
        if n in("L","N","P0","P1"):
            W(n+"s","restore",*nf,"--scan",stdin=mn[n]); print(n,"scan equal",key(hist(n+"s"))==key(h))
        if n in P: got.update(p["amount"] for p in h if p["direction"]=="incoming" and not p["return_of"])
        for m in [n]+([n+"2"] if n not in P else []):
            hm=hist(m); a,b=key(h),key(hm); bal=W(m,"balance"); st=W(m,"statement")
            print(m,len(hm),collections.Counter(p["status"] for p in hm),bal["private"],bal["pending"],"DIFF" if a!=b else "",a-b or "",b-a or "","STATEMENT" if st["closing_balance"]!=bal["private"] else "",flush=True)
    print("returns",len(rets),[r for r in rets if sum(x[0]==r[0] for x in rets)!=2],collections.Counter(conf))
    print("till",len(hist("T")),sum(1 for p in hist("Q0") if p.get("till")))
    feed(); tot=D(0)
    for p in ev: tot+= D(p["amount"]) if p["is_refund"] or p["direction"]=="incoming" else -D(p["fee"])-(D(p["amount"]) if p["direction"]=="outgoing" else 0)
    print("feed",tot,W("N","balance")["private"])
    for o in ops.values():
        k=[got[a] for a in o["amounts"]]; lg=o["log"]; bad=[]
        if max(k)>1: bad.append("DOUBLE")
        if any(l[2]=="settled" for l in lg) and min(k)==0: bad.append("LOST")
        if len(k)==1 and k[0]:
            if any(l[2]=="cancelled" for l in lg): bad.append("CANCELLED")
            pays=[i for i,l in enumerate(lg) if l[0]=="pay"]
            if len(pays)==1 and any(l[2] in("failed","refunded") and not l[5] for l in lg): bad.append("FAILED_BUT_PAID")
            if all(lg[i][3] and not lg[i][2] for i in pays): bad.append("REFUSED_BUT_PAID")
        x=W(o["g"]+"r","payment","--id",o["id"]) if min(k)>0 and len(k)>1 else None
        if x and x["status"]!="settled": bad.append(x["status"])
        if o["id"] in invs:
            r=srv[invs[o["id"]]].require_call("GET","/v1/requests/"+o["id"]); oc=outcomes[o["id"]]+[(r["outcome"],r["status"])]
            if (r["outcome"]=="paid")!=bool(k[0]) or (k[0] and any(v[0]=="unpaid" or v[1]=="paid_late" for v in oc)): bad.append(("INVOICE",oc))
        if bad: print(bad,o["id"],o["g"],o["payee"],k,lg)
    print(len(ops),collections.Counter((l[0],str(l[2]) if not isinstance(l[2],list) else str(set(l[2])),l[3]) for o in ops.values() for l in o["log"]),collections.Counter(tuple(v) for v in outcomes.values()))
    print({n:s.process.poll() for n,s in srv.items()})
    return True
run_scenario(sc)
