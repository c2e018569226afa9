import csv
from decimal import Decimal as D
from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet; nf=("--network",c.network_file)
    w=c.create_funded_wallet("i","90000"); W("i","sync"); W("i","backup","--to",c.root_directory/"i2")
    rows=[(f"M-{k}",f"{1+k/100:.2f}") for k in range(1935)]
    def fund(n,k,r=None,*o,**kw):
        r=r or rows[:k]; f=c.write_file(f"{n}.csv","reference,amount",r)
        try: return L(n,"claims","fund",f,"--total",sum(D(a) for _,a in r),*o,**kw)
        except subprocess.TimeoutExpired: log_step(f"{n} killed")
    fund("i",3); fund("i",121); fund("i2",120); fund("i2",119)
    fund("i",1935,timeout_seconds=25); L("i2","claims","report"); L("i2","claims","export","--output","part.csv")
    fund("i2",1000,None,"--dry-run")
    run_parallel(lambda:fund("i",1935),lambda:fund("i2",1935))
    fund("i",1935); fund("i2",1920); fund("i2",1935,None,"--id","other","--dry-run")
    W("r","restore",*nf,stdin=w["mnemonic"])
    out=[]
    for n in ("i","i2","r"):
        L(n,"claims","export","--output",n+"o.csv"); out.append(open(c.root_directory/(n+"o.csv")).read()); L(n,"balance",keys=["private","pending"])
    e=list(csv.reader(out[0].splitlines()))[1:]; print(len(set(out)),len(e),sorted((a,b) for a,b,_ in e)==sorted(rows), set(open(c.root_directory/"part.csv"))<=set(out[0].splitlines(True)))
    c.create_wallet("m",1,"--light"); links={a:l for a,_,l in e}
    for k in (0,120,1919,1920): L("m","claims","redeem",stdin=links[f"M-{k}"])
    L("i","claims","reclaim","M-1934","M-0","M-500"); L("r","claims","report",limit=700); L("r","statement",keys=["totals","closing_balance"],limit=500); L("m","statement",keys=["totals"])
    return True
run_scenario(sc)
