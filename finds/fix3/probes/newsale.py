from support import *
def sc(c):
    W=c.require_wallet
    c.create_wallet("s",0,"--light"); W("s","sync")
    s=WalletServer(c,"s"); n=[0]
    def sale():
        n[0]+=1;t=time.time(); st,r=s.send_request("POST","/v1/requests",f"k{random.random()}",{"amount":"1","new_sale":True}); return st,r.get("error_code"),round(time.time()-t,2)
    log_step(f"healthy {[sale() for _ in range(3)]}")
    log_step(f"20 parallel {run_parallel(*[sale]*20)}")
    with c.pause_processes(["gateway-2"]):
        log_step(f"one gateway paused {[sale() for _ in range(2)]}")
    log_step(f"healthy {[sale() for _ in range(2)]}")
    c.stop_processes(["gateway-2"])
    try: log_step(f"one gateway stopped {[sale() for _ in range(2)]}")
    finally: c.start_processes(["gateway-2"])
    return True
run_scenario(sc)
