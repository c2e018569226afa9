from support import *
def sc(c):
    W,L=c.require_wallet,c.log_wallet
    to=c.create_wallet("p",0)["address"]; w=c.create_funded_wallet("a","100"); W("a","sync")
    def pay(n,k):
        t=time.time(); L(n,"send","--to",to,"--amount",k,"--timeout",50); log_step(f"{n} took {time.time()-t:.1f}")
    pay("a",1)
    for k,chain in enumerate(("root","zone-0")):
        with c.pause_chain(chain):
            log_step(chain); pay("a",2+k)
            L("r"+chain,"restore","--network",c.network_file,stdin=w["mnemonic"],keys=["private"]); pay("r"+chain,4+k)
        c.wait_for_health("a")
    return True
run_scenario(sc)
