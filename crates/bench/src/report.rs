//! What a command prints.

use serde::Serialize;
use serde_json::Value;

/// The result of a command: one JSON object. A non-empty `violations` list fails the command.
#[derive(Clone, Debug)]
pub struct Report(Value);

impl Report {
    /// Converts a command's result, which must serialize as an object.
    pub fn new(result: &impl Serialize) -> anyhow::Result<Self> {
        Ok(Self(serde_json::to_value(result)?))
    }

    /// Tells whether the result lists a violation.
    pub fn has_violations(&self) -> bool {
        self.0["violations"]
            .as_array()
            .is_some_and(|violations| !violations.is_empty())
    }

    /// Returns the object on one line.
    pub fn to_json(&self) -> String {
        self.0.to_string()
    }

    /// Returns one line for each key, and one for each element of a list.
    pub fn to_text(&self) -> String {
        let mut lines = Vec::new();
        for (key, value) in self.0.as_object().into_iter().flatten() {
            match value {
                Value::Array(elements) if !elements.is_empty() => {
                    lines.push(format!("{key}:"));
                    lines.extend(elements.iter().map(|element| format!("  {element}")));
                }
                _ => lines.push(format!("{key}: {value}")),
            }
        }
        lines.join("\n")
    }
}
