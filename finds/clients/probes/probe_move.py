from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet; nf=("--network",c.network_file); E=EPOCH_SECONDS
    far=c.create_wallet("far",1)["address"]; near=c.create_wallet("near",0)["address"]
    G={"s":[],"l":["--light"]}; mn={}; inv={}
    def setup(g):
        mn[g]=c.create_wallet(g,0,*G[g])
        mn[g+"c"]=c.create_wallet(g+"c",0,*G[g])
    for g in G: setup(g); c.fund_address(mn[g]["address"],"1000"); W(g,"sync"); W(g,"backup","--to",c.root_directory/(g+"2")); inv[g]=W("far","request","--id",g,"--amount",7)["uri"]
    def bg(*a,t=12,**k):
        try: L(*a,timeout_seconds=t,**k)
        except subprocess.TimeoutExpired: log_step(f"{a[:2]} killed")
    MK=["has_moved","moved","ids_in_transit","unfinished_payrolls","unsaved_id_count","unpaid_wages","moved_elsewhere","paid_elsewhere"]
    def during(g):
        L(g,"send","--to",far,"--amount",11,"--id","x","--wait","saved","--allow-delay",keys=["status"]); L(g,"send","--to",inv[g],"--wait","saved","--allow-delay",keys=["status"])
        c.write_file(g+".csv","name,address,amount",[("A",near,20),("B",far,30)]); L(g,"payroll",g+".csv","--id","w","--yes","--wait","saved","--allow-delay",keys=["due_count"])
        bg(g,"move","--to-shard",1,"--allow-delay",t=10)
        bg(g+"2","move","--to-dir",c.root_directory/(g+"c"),stdin=mn[g+"c"]["mnemonic"],t=20,keys=MK)
    with c.pause_chain("zone-0"):
        run_parallel(*[lambda g=g:during(g) for g in G]); time.sleep(12*E)
    c.wait_for_health("far")
    def after(g):
        L(g,"balance",keys=["private"]); L(g,"move","--to-shard",1,keys=MK); L(g+"2","move","--to-dir",c.root_directory/(g+"c"),stdin=mn[g+"c"]["mnemonic"],keys=MK,limit=600)
        W(g+"r","restore",*nf,stdin=mn[g+"c"]["mnemonic"])
        for n in (g+"r",g+"c",g+"-shard-1"):
            L(n,"balance",keys=["private"]); L(n,"send","--to",far,"--amount",11,"--id","x",keys=["status"]); L(n,"send","--to",inv[g],keys=["status"]); L(n,"payroll",g+".csv","--id","w","--yes",keys=["due_count"],limit=200)
    run_parallel(*[lambda g=g:after(g) for g in G])
    L("far","balance",keys=["private"]); L("near","balance",keys=["private"])
    return True
run_scenario(sc)
