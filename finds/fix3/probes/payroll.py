from support import *
H="Employee no,Name,Address,Amount"
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    w=c.create_funded_wallet("e","5000")
    former,cur,bo=(c.create_wallet(n,1)["address"] for n in ("former","cur","bo"))
    jan=("payroll",c.write_file("jan.csv",H,[(1,"Ana Li",former,"500.00"),(2,"Bo Wu",bo,"300.00")]),"--id","2027-01","--yes")
    W("e","sync")
    with c.pause_chain("zone-0"):
        W("e",*jan,"--wait","saved","--allow-delay"); time.sleep(13*EPOCH_SECONDS)
    for n in ("e","cur"): c.wait_for_health(n)
    require_condition(W("e","balance")["unpaid_wages"],"not refunded")
    W("e","backup","--to",c.root_directory/"e2")
    feb=("payroll",c.write_file("feb.csv",H,[(1,"Ana Li",cur,"520.00")]),"--id","2027-02")
    W("e",*feb,"--approve",W("e",*feb,"--dry-run")["plan_digest"])
    log_step("unpaused part")
    K=["due_count"]
    L("e",*jan,keys=K); L("e2",*jan,keys=K)
    W("r","restore","--network",c.network_file,stdin=w["mnemonic"]); L("r",*jan,keys=K); L("r",*jan,keys=K)
    L("e","mark-paid","--id","2027-01","--to",bo); L("e",*jan,keys=K); L("former","balance",keys=["private"])
    L("e",*jan,"--repay-refunded",keys=K)
    c.write_file("jan2.csv","Address,Amount",[(former,"500.00"),(bo,"300.00")]); L("e","payroll","jan2.csv","--id","2027-01","--yes",keys=K)
    L("former","balance",keys=["private"]); return True
run_scenario(sc)
