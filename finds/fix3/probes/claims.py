import csv
from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    for k in (1,2): L(f"rand{k}","create","--light","--network",c.network_file,keys=["shard","light"])
    url=f"http://127.0.0.1:{c.read_manifest()['gateway-1']['port']}"
    L("g","create","--light","--network",c.network_file,"--gateway",url,keys=["shard"]); L("g2","create","--network",c.network_file,"--gateway",url+"/",keys=["shard"])
    L("g3","create","--light","--network",c.network_file,"--shard",9,keys=["shard"])
    w=c.create_funded_wallet("i","900"); W("i","sync")
    L("i","claims","fund",c.write_file("f.csv","reference,amount",[("A","5.00"),("B","6.00")]),"--total","11","--id","x",limit=100)
    W("i","claims","export","--id","x","--output","o.csv"); links={a:l for a,_,l in list(csv.reader(open(c.root_directory/"o.csv")))[1:]}
    c.create_wallet("m",0,"--light"); L("m","claims","redeem",stdin=links["A"]); L("m","claims","redeem",stdin=links["A"]); L("m","balance",keys=["private"])
    W("r","restore","--network",c.network_file,stdin=w["mnemonic"])
    for n in ("i","r"):
        print([(p["id"],p["amount"],p.get("part_index"),(p.get("to")or"")[:40]) for p in W(n,"history")["payments"]])
        r=L(n,"disclose","--id","claims:x:0","--part",1)
        if "disclosure" in r.reply: print(c.run_command("verify-disclosure","--network",c.network_file,r.reply["disclosure"]))
    L("i","claims","reclaim","--id","x","--all"); return True
run_scenario(sc)
