from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    land=c.create_wallet("land",0)["address"]; c.create_wallet("old",0); W("old","backup","--to",c.root_directory/"thief")
    new=c.create_funded_wallet("new","100")
    m=subprocess.Popen([c.executable,"wallet","--dir","old","move","--to-dir","new"],cwd=c.root_directory,stdin=subprocess.PIPE,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True); c.children.append(m)
    m.stdin.write(new["mnemonic"]+"\n"); m.stdin.close(); print(next(l for l in m.stdout if "saved" in l.lower())); m.kill()
    L("thief","send","--to",land,"--all")
    L("old","move","--to-dir","new",stdin=new["mnemonic"],keys=["has_moved"],limit=600)
    L("new","send","--to",land,"--amount",1,"--id","a"); L("new","move","--close-incomplete"); L("new","send","--to",land,"--amount",1,"--id","a")
    L("old","move","--to-dir","new",stdin=new["mnemonic"],keys=["has_moved"],limit=600); L("new","balance",keys=["private"]); return True
run_scenario(sc)
