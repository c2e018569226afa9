//! The `shardnote` binary.

fn main() -> std::process::ExitCode {
    shardnote_command::output::run_program(shardnote::Command::run)
}
