//! The `shardnote` binary.

fn main() -> std::process::ExitCode {
    shardnote::output::run_program(shardnote::Command::run)
}
