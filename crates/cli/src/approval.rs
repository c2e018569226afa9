//! Shows an operator what an approval signs, before it is signed.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use shardnote_command::output::print_progress;

/// On a terminal, prints `terms` and fails unless the operator agrees. A program that runs the command gets
/// them in the result, and the approval takes effect only if it passes the proposal on.
pub fn confirm_approval(terms: &str) -> Result<()> {
    if !io::stdin().is_terminal() {
        return Ok(());
    }
    format!("Proposal: {terms}")
        .lines()
        .for_each(print_progress);
    print_progress("Approve? [y/N]");
    let mut answer = String::new();
    (io::stdin().read_line(&mut answer)).context("cannot read the answer from stdin")?;
    ensure!(
        matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
        "the proposal was not approved, and its file is unchanged"
    );
    Ok(())
}
