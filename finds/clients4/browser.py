"""Drives the web wallet in Chromium. SHARDNOTE_WEB names its bundle. It needs `pip install playwright`."""

import contextlib
import os
import shutil
import subprocess
import sys

from playwright.sync_api import sync_playwright
from support import find_free_port, log_step, wait_until

from harness import fetch_url

PASSPHRASE = "correct horse"


class Browser:
    def __init__(self, context, url):
        self.context, self.page, self.url = context, context.pages[0], url
        context.set_default_timeout(90_000)

    def click_control(self, name):
        self.page.get_by_role("button", name=name, exact=True).or_(self.page.get_by_role("link", name=name, exact=True)).click()

    def submit_form(self, values, name):
        for label, value in values.items():
            self.page.get_by_label(label, exact=True).fill(value)
        self.click_control(name)

    def restore_wallet(self, mnemonic):
        self.page.goto(self.url)
        self.click_control("Restore a wallet")
        self.submit_form({"Recovery words": mnemonic}, "Continue")
        self.submit_form({"New passphrase": PASSPHRASE, "Repeat the passphrase": PASSPHRASE}, "Open my wallet")
        self.page.get_by_role("region", name="Balance").wait_for()

    def unlock_wallet(self):
        self.submit_form({"Passphrase": PASSPHRASE}, "Unlock")

    def open_route(self, route):
        self.page.evaluate("route => location.assign(route)", f"#/{route}")

    def log_screen(self):
        text = " | ".join(filter(None, self.page.locator("body").inner_text().splitlines()))
        log_step(text[:500])
        return text


@contextlib.contextmanager
def open_browser(client, environment=None):
    directory, port = client.root_directory / "site", find_free_port()
    shutil.copytree(os.environ["SHARDNOTE_WEB"], directory)
    shutil.copy(client.network_file, directory)
    command = [sys.executable, "-m", "http.server", "--bind", "127.0.0.1", "--directory", directory, str(port)]
    client.children.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    url = f"http://127.0.0.1:{port}/"
    wait_until(lambda: fetch_url(url)[0] == 200, 10)
    with sync_playwright() as playwright:
        options = {"executable_path": shutil.which("chromium"), "locale": "en-US", "env": os.environ | (environment or {})}
        with contextlib.closing(playwright.chromium.launch_persistent_context(client.root_directory / "profile", **options)) as context:
            yield Browser(context, url)
