"""The web wallet with a clock that is 3 days behind, and with full storage at a payment and at a sale. It prints each screen."""
import time
from browser import open_browser
from support import *
def run(c):
    w = c.create_funded_wallet("member", "50", "--light"); c.create_funded_wallet("shop", "20", shard=1)
    with open_browser(c, dict(LD_PRELOAD="/work/test/clients4/clock_offset.so", CLOCK_OFFSET_SECONDS=str(-3 * 86400))) as b:
        b.restore_wallet(w["mnemonic"]); log_step(f"offset={b.page.evaluate('Date.now()')/1000-time.time():.0f}"); b.log_screen()
        def sell():
            b.open_route("sell"); b.submit_form({"Amount": "2"}, "Show QR code"); b.page.get_by_text("Waiting for payment").wait_for(); b.log_screen()
            b.context.grant_permissions(["clipboard-read", "clipboard-write"]); b.click_control("Share a link"); time.sleep(.5)
            import urllib.parse; return urllib.parse.unquote(b.page.evaluate("navigator.clipboard.readText()").split("/pay/")[1])
        c.log_wallet("shop", "send", "--to", sell(), keys=["status"]); time.sleep(3); b.log_screen()
        session = b.context.new_cdp_session(b.page); origin = b.url.rstrip("/")
        def quota(**o): session.send("Storage.overrideQuotaForOrigin", dict(origin=origin, **o))
        for delay in (0, 1):
            b.open_route("pay/" + c.require_wallet("shop", "request", "--amount", 5)["uri"]); time.sleep(9)
            if not delay: quota(quotaSize=1)
            b.click_control("Pay 5.01"); time.sleep(.3); quota(quotaSize=1); time.sleep(8); b.log_screen(); c.log_wallet("shop", "balance", keys=["private"])
            quota(); b.open_route(""); b.page.reload(); b.unlock_wallet(); time.sleep(15); b.log_screen(); c.log_wallet("shop", "balance", keys=["private"])
    return True
run_scenario(run)
