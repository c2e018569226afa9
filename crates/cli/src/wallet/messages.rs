//! What a user of the command line reads about the wallet's errors.

use shardnote_wallet::WalletError;

/// Returns what the user can do about `error`, in terms of the command's options.
pub(super) fn get_advice(error: &WalletError) -> Option<String> {
    use WalletError::*;
    Some(match error {
        Stale { .. } | ChainBehind { .. } => "retry later or pass --allow-delay".into(),
        MissingAmount => "pass --amount or --all".into(),
        AmbiguousPart { .. } => "select one with --to, --line or --part".into(),
        WaitTimeout { id, .. } | PaymentIncomplete { id, .. } => {
            format!(
                "do not pay again under another id: `payment --id \"{id}\"` shows the status, and repeating the command with that --id pays once"
            )
        }
        PaidWageChanged { .. } => {
            "put that amount back, and pay a difference or another period with a new --id".into()
        }
        PaidWageMissing { .. } => {
            "put those rows back, and pay a correction or another period with a new --id".into()
        }
        AmbiguousPayroll { id, .. } => format!(
            "pass --id \"{id}\" if this file corrects that payroll, or a new --id if it is for another period"
        ),
        UnknownLine { .. } => "select the wage with --to".into(),
        PaidMemoChanged { .. } => {
            "pass a new --id for another period, or the memos of the first run to continue it"
                .into()
        }
        WagePaidSeparately { .. } => {
            "record that with `mark-paid`; if the wage is still owed, `send` it first".into()
        }
        _ => return None,
    })
}

/// Shown each time a former light wallet is opened.
pub(super) const FORMER_LIGHT_WALLET_NOTICE: &str = "\
Note: this light wallet of an earlier release is now a scan wallet, with all its money and history.
To use a light wallet again, `create --light` a new one, `send --all` to it, and replace your requests.
Old requests still pay this wallet, so keep its mnemonic. The new wallet does not know its payment ids.";
