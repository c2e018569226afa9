//! The output contract of every command: one result on stdout, progress on stderr.

use std::{
    io::{IsTerminal, Write},
    process::ExitCode,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use anyhow::{Context, Result, bail};
use clap::{Args, FromArgMatches, Parser};
use serde_json::{Value, json};

use crate::logging::LogOptions;

const USAGE_EXIT_CODE: u8 = 2;

static IS_JSON: AtomicBool = AtomicBool::new(false);
/// A command can fail after it has printed its result, and stdout must not get a second object.
static IS_JSON_PRINTED: AtomicBool = AtomicBool::new(false);
/// The first failure of [`print_line`].
static STDOUT_ERROR: OnceLock<std::io::Error> = OnceLock::new();

/// The result of a command, for scripts and for people.
pub struct Report {
    json: Value,
    text: String,
    is_success: bool,
}

impl Report {
    /// Returns a successful result. `json` must be an object.
    pub fn new(json: Value, text: impl Into<String>) -> Self {
        debug_assert!(json.is_object());
        Self {
            json,
            text: escape_layout_characters(&text.into()),
            is_success: true,
        }
    }

    /// Returns the result of a command that has called [`Self::print`] itself.
    pub fn already_printed() -> Self {
        Self {
            json: Value::Null,
            text: String::new(),
            is_success: true,
        }
    }

    /// Writes the result to stdout.
    pub fn print(&self) -> std::io::Result<()> {
        let mut stdout = std::io::stdout();
        match IS_JSON.load(Ordering::Relaxed) {
            true if !self.json.is_null() => print_json(&self.json)?,
            false if !self.text.is_empty() => writeln!(stdout, "{}", self.text.trim_end())?,
            _ => {}
        }
        stdout.flush()
    }

    /// Names the id and the status, if the result has them, so that nobody repeats a payment.
    /// The rest of a result can be secret.
    fn describe_lost_result(&self) -> String {
        let state = match (self.json.get("id"), self.json.get("status")) {
            (Some(id), Some(status)) => format!(" with id={id} and status={status}"),
            (Some(id), None) => format!(" with id={id}"),
            _ => String::new(),
        };
        format!("the command has ended{state}, but cannot write to stdout")
    }

    /// Makes the exit status 1 unless `is_success`; the result is printed either way.
    pub fn with_success(self, is_success: bool) -> Self {
        Self { is_success, ..self }
    }
}

#[derive(Args)]
struct GlobalOptions {
    /// Print the result or the error as one JSON object on stdout
    #[arg(long, global = true, overrides_with = "json", help_heading = "Output")]
    json: bool,
    #[command(flatten)]
    log_options: LogOptions,
}

/// Returns the command line of `C` with the options that every command takes.
pub fn build_command_line<C: Parser>() -> clap::Command {
    GlobalOptions::augment_args(C::command())
}

fn parse_command_line<C: Parser>() -> Result<(GlobalOptions, C), clap::Error> {
    let matches = build_command_line::<C>().try_get_matches()?;
    Ok((
        GlobalOptions::from_arg_matches(&matches)?,
        C::from_arg_matches(&matches)?,
    ))
}

/// Parses the command line into `C`, calls `run` and prints its result or error.
pub fn run_program<C: Parser>(run: impl FnOnce(C) -> Result<Report>) -> ExitCode {
    let (options, command) = match parse_command_line() {
        Ok(parsed) => parsed,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            let _ = print_json(&json!({ "error": error.to_string().trim() }));
            return ExitCode::from(USAGE_EXIT_CODE);
        }
        Err(error) if error.use_stderr() => error.exit(),
        Err(help) => {
            return match help.print() {
                Ok(()) => ExitCode::SUCCESS,
                Err(cause) => {
                    print_progress(&format!("error: cannot write to stdout: {cause}"));
                    ExitCode::FAILURE
                }
            };
        }
    };
    IS_JSON.store(options.json, Ordering::Relaxed);
    let result = options.log_options.install().and_then(|()| {
        let report = run(command)?;
        check_stdout()?;
        report
            .print()
            .with_context(|| report.describe_lost_result())?;
        Ok(report)
    });
    match result {
        Ok(report) => ExitCode::from(u8::from(!report.is_success)),
        Err(error) => {
            let message = describe_error(&error);
            print_progress(&format!("error: {message}"));
            if options.json {
                let _ = print_json(&json!({ "error": message }));
            }
            ExitCode::FAILURE
        }
    }
}

/// Joins the causes of `error`, leaving out those that an outer message already quotes.
pub fn describe_error(error: &anyhow::Error) -> String {
    let mut message = error.to_string();
    for cause in error.chain().skip(1).map(ToString::to_string) {
        if !message.contains(&cause) {
            message = format!("{message}: {cause}");
        }
    }
    message
}

/// Escapes the invisible characters with which a memo could reorder or break a terminal's line.
fn escape_layout_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '\u{200b}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => {
                escaped.extend(character.escape_unicode())
            }
            _ => escaped.push(character),
        }
    }
    escaped
}

/// Prints a line on stderr. Unlike `eprintln!`, it does not panic on a closed pipe.
pub fn print_progress(line: &str) {
    let _ = writeln!(std::io::stderr(), "{}", escape_layout_characters(line));
}

/// Prints a line of a result that is produced in steps: on stdout, or on stderr under `--json`.
pub fn print_partial_result(line: &str) {
    if IS_JSON.load(Ordering::Relaxed) {
        print_progress(line);
    } else {
        print_line(line);
    }
}

/// Like [`print_partial_result`], but omits `line` from a stderr that may be a log.
pub fn print_private_result(line: &str) {
    if !IS_JSON.load(Ordering::Relaxed) || std::io::stderr().is_terminal() {
        print_partial_result(line);
    }
}

/// Fails once a partial result could not be written. Every command is checked when it ends.
pub fn check_stdout() -> Result<()> {
    match STDOUT_ERROR.get() {
        Some(cause) => bail!("cannot write to stdout: {cause}"),
        None => Ok(()),
    }
}

fn print_json(object: &Value) -> std::io::Result<()> {
    if !IS_JSON_PRINTED.load(Ordering::Relaxed) {
        writeln!(std::io::stdout(), "{object}")?;
        IS_JSON_PRINTED.store(true, Ordering::Relaxed);
    }
    Ok(())
}

fn print_line(line: &str) {
    if let Err(cause) = writeln!(std::io::stdout(), "{line}") {
        STDOUT_ERROR.get_or_init(|| cause);
    }
}
