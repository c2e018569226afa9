from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    land=c.create_wallet("land",0)["address"]
    K=["has_moved","moved","unsaved_id_count","has_incomplete_move","payers","paid_elsewhere","other_payments"]
    def case(t,ok,nk,amt):
        o,n="o"+t,"n"+t
        old=c.create_funded_wallet(o,"5.01",*ok); pay=("send","--to",land,"--amount","5","--id","rent"+t)
        W(o,*pay,"--wait","saved"); W(o,"backup","--to",c.root_directory/(o+"c"))
        new=c.create_funded_wallet(n,amt,*nk,shard=1); W(n,"sync"); W(n,"backup","--to",c.root_directory/(n+"c"))
        L(o,"move","--to-dir",n,stdin=new["mnemonic"],keys=K,limit=500)
        L(n,"balance",keys=["private"]); L(n+"c",*pay); L(o+"c","request","--amount","1")
        L(o,"move","--to-dir",n,stdin=new["mnemonic"],keys=K[:4]); L(n,"balance",keys=["private"]); L(n,"statement",keys=["totals"],limit=400)
    run_parallel(lambda:case("LL",["--light"],["--light"],"10"),lambda:case("SS",[],[],"0.05"),lambda:case("LS",["--light"],[],"10"))
    L("land","balance",keys=["private"]); return True
run_scenario(sc)
