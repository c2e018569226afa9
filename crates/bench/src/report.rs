//! What a command prints.

use anyhow::Result;
use serde::Serialize;
use serde_json::Value;
use shardnote_command::output::Report;

/// Converts a command's result, which must serialize as an object. The text form has one line
/// for each key and list element. A non-empty `violations` list fails the command.
pub fn create_report(result: &impl Serialize) -> Result<Report> {
    let json = serde_json::to_value(result)?;
    let mut lines = Vec::new();
    for (key, value) in json.as_object().into_iter().flatten() {
        match value {
            Value::Array(elements) if !elements.is_empty() => {
                lines.push(format!("{key}:"));
                lines.extend(elements.iter().map(|element| format!("  {element}")));
            }
            _ => lines.push(format!("{key}: {value}")),
        }
    }
    let is_success = json["violations"].as_array().is_none_or(Vec::is_empty);
    Ok(Report::new(json, lines.join("\n")).with_success(is_success))
}
