//! Headless Chromium, driven through the WebDriver protocol of `chromedriver` on the PATH.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, Uid};
use serde_json::{Value, json};
use tempfile::TempDir;

pub struct Browser {
    driver: Child,
    port: u16,
    session_path: String,
    profile_directory: TempDir,
}

impl Browser {
    pub fn start(width: u32, height: u32) -> Self {
        let mut driver = Command::new("chromedriver")
            .arg("--port=0")
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .expect("chromedriver is on the PATH");
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines();
        let port = lines.find_map(|line| {
            line.ok()?
                .split_once("successfully on port ")?
                .1
                .trim_end_matches('.')
                .parse()
                .ok()
        });
        let mut browser = Self {
            driver,
            port: port.expect("chromedriver prints its port"),
            session_path: "/session".into(),
            profile_directory: tempfile::tempdir().unwrap(),
        };
        let profile_argument = format!(
            "--user-data-dir={}",
            browser.profile_directory.path().display()
        );
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            &profile_argument,
        ];
        // Chromium does not start as root with its sandbox.
        arguments.extend(Uid::effective().is_root().then_some("--no-sandbox"));
        let capabilities = json!({"goog:chromeOptions": {"args": arguments}, "goog:loggingPrefs": {"browser": "ALL"}});
        let session =
            browser.send_command("", json!({"capabilities": {"alwaysMatch": capabilities}}));
        browser.session_path = format!("/session/{}", session["sessionId"].as_str().unwrap());
        browser.set_viewport(width, height);
        browser
    }

    pub fn set_viewport(&self, width: u32, height: u32) {
        let metrics =
            json!({"width": width, "height": height, "deviceScaleFactor": 1, "mobile": false});
        self.send_command(
            "/goog/cdp/execute",
            json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics}),
        );
    }

    pub fn set_offline(&self, is_offline: bool) {
        let conditions = json!({"offline": is_offline, "latency": 0, "throughput": -1});
        self.send_command(
            "/chromium/network_conditions",
            json!({"network_conditions": conditions}),
        );
    }

    pub fn open_page(&self, url: &str) {
        self.send_command("/url", json!({"url": url}));
    }

    pub fn evaluate_expression(&self, expression: &str) -> Value {
        self.send_command(
            "/execute/sync",
            json!({"script": format!("return {expression}"), "args": []}),
        )
    }

    /// Returns the console messages since the last call, failed requests included.
    pub fn take_console_messages(&self) -> Value {
        self.send_command("/se/log", json!({"type": "browser"}))
    }

    /// Returns a PNG of the viewport.
    pub fn take_screenshot(&self) -> Vec<u8> {
        let image = self.send_command(
            "/goog/cdp/execute",
            json!({"cmd": "Page.captureScreenshot", "params": {}}),
        );
        BASE64_STANDARD
            .decode(image["data"].as_str().unwrap())
            .unwrap()
    }

    fn send_command(&self, path: &str, body: Value) -> Value {
        let (mut stream, body) = (
            TcpStream::connect(("127.0.0.1", self.port)).unwrap(),
            body.to_string(),
        );
        let request = format!(
            "POST {}{path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {}\r\n\r\n{body}",
            self.session_path,
            body.len()
        );
        stream.write_all(request.as_bytes()).unwrap();
        let mut reader = BufReader::new(stream);
        let head: Vec<_> = reader
            .by_ref()
            .lines()
            .map(Result::unwrap)
            .take_while(|line| !line.is_empty())
            .collect();
        let mut response: Value = serde_json::Deserializer::from_reader(reader)
            .into_iter()
            .next()
            .unwrap()
            .unwrap();
        assert!(head[0].contains(" 200 "), "path={path}: {response}");
        response["value"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // The group holds the driver and the browser that it started.
        let _ = killpg(Pid::from_raw(self.driver.id() as i32), Signal::SIGKILL);
        let _ = self.driver.wait();
    }
}
