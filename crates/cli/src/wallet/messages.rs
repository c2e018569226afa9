//! What a user of the command line reads about the wallet's errors.

use shardnote_wallet::{MoveState, ReceiptNumber, WalletError};

/// Returns what the user can do about `error`, in terms of the command's options.
/// `has_allow_delay` tells whether the command has `--allow-delay`.
pub(super) fn get_advice(error: &WalletError, has_allow_delay: bool) -> Option<String> {
    use WalletError::*;
    Some(match error.root_cause() {
        Stale { .. } | ChainBehind { .. } if has_allow_delay => {
            "retry later, or pass --allow-delay to pay what is due now".into()
        }
        Stale { .. } | ChainBehind { .. } => "retry later".into(),
        IncomingId { .. } => "`requests` and `history` show its status".into(),
        MissingShard => "pass the shard of `create` as --shard".into(),
        WrongShard { expected_shard, .. } => format!("restore them with --shard {expected_shard}"),
        NotLight => {
            "restore them without --light; to use a light wallet, `create --light` one and pay it"
                .into()
        }
        TooFewOperators { .. } => {
            "get a newer network file, or create or restore the wallet with --scan".into()
        }
        InvoiceLifetime { .. } => "pass a shorter --expires-in, or --standing".into(),
        TotalRequired { .. } => "pass the sum that is due, from a source other than this file, as --total; or review it with --dry-run and pass --approve".into(),
        ReviewRequired { cause, .. } => super::payroll_review::describe_remedy(cause),
        MissingAmount => "pass --amount or --all".into(),
        AmbiguousPart { .. } => "select one with --to, --line or --part".into(),
        WaitTimeout { id, .. } | PaymentIncomplete { id, .. }
            if ReceiptNumber::from_refund_id(id).is_some() =>
        {
            "do not return the money in another way: repeating the same command pays once".into()
        }
        WaitTimeout { id, .. } | PaymentIncomplete { id, .. } => {
            format!(
                "do not pay again under another id: `payment --id \"{id}\"` shows the status, and repeating the command with that --id pays once"
            )
        }
        InterruptedPayment { id, .. } => format!(
            "repeat the command with --id \"{id}\", which pays once and shows the result; for another purchase, pass a new --id"
        ),
        InvoiceInTransit { id, .. } => format!(
            "do not pay in another way: repeating the command with --id \"{id}\" waits for that payment"
        ),
        RequestIdPaid { .. } => {
            "pass a new --id for a new sale, or --recover if this is the same order".into()
        }
        RequestTermsMissing { .. } => "pass its terms to `request --recover`".into(),
        PaidWageMissing { .. } => {
            "use the newest file or put those rows back; pay a difference or another period with a new --id".into()
        }
        AmbiguousPayroll { id, started_id: Some(started_id), .. } => format!(
            "this file is partly paid; pass --id \"{started_id}\" to pay the rest, unless payroll \"{id}\" has done that"
        ),
        AmbiguousPayroll { id, .. } | UnfinishedPayroll { id } => format!(
            "pass --id \"{id}\" if this file corrects that payroll, or a new --id if it is for another period"
        ),
        UnknownLine { .. } => "select the wage with --to or --part".into(),
        PayrollChanged { difference: None, .. } => {
            "run `payroll` with that file and --dry-run here first".into()
        }
        PayrollChanged { revision, .. } => format!(
            "if this file is outdated, use the newest one; if it is a correction, pass --amend {revision}, which withdraws every unpaid wage that it lacks"
        ),
        WagePaidSeparately { part_index: Some(part_index), .. } => format!(
            "if that payment replaced the wage, run `mark-paid` with --part {part_index}; if every refunded wage is still owed, pass --repay-refunded"
        ),
        WagePaidSeparately { .. } => {
            "if that payment replaced the wage, remove its row and pass --amend; if every unpaid wage is still owed, pass --repay-refunded".into()
        }
        NoReturnAddress | ReturnAddressExpired { .. } => {
            "ask the customer for a request, and pass it as --to".into()
        }
        TillNeedsScan => "issue it from the shop's wallet, or from a till that was added with `till add --scan`".into(),
        RequestAlreadyPaid => "`refund --order` returns the money".into(),
        RequestCancelled => "pass a new --id".into(),
        PaymentCancelled => "pass a new --id to pay all the same".into(),
        PayrollCancelled { .. } => "`payment --id` lists them; a file under a new --id must have only the other wages".into(),
        WalletMoved { state } => describe_move(state),
        InheritedId => "`history` in that wallet shows what is paid. Use another --id or invoice only for a new payment or sale, or for a payroll file with only the unpaid wages".into(),
        AlreadyExists { .. } => "`sync` continues an interrupted restore".into(),
        _ => return None,
    })
}

/// Says how the user of a moved wallet reaches its money.
pub(super) fn describe_move(state: &MoveState) -> String {
    match state.derived_first_day {
        Some(_) => format!("`move --to-shard {}` forwards its income, and creates the new wallet's directory if that is missing", state.shard),
        None => "`move --to-dir` with the new wallet's directory forwards its income. If you did not move it, someone else has its mnemonic: `create` a wallet and move to that".into(),
    }
}

/// Explains `cancelled` for an id without a payment, which its user may have taken from an order.
pub(super) const UNUSED_ID_NOTICE: &str = "This wallet has made no payment with this id, and now cannot make one. Nothing else is cancelled: an invoice with this id stays payable, and incoming payments and payments with other ids are unaffected.";
pub(super) const STALE_WARNING: &str = "warning: no gateway proves that the wallet has the newest block, so newer payments may be missing; the shard is stalled, or the gateways are behind";
/// Shown each time a former light wallet is opened.
pub(super) const FORMER_LIGHT_WALLET_NOTICE: &str = "\
Note: this light wallet of an earlier release is now a scan wallet, with all its money and history.
To use a light wallet again, `create --light` a new one, `send --all` to it, and replace your requests.
Old requests still pay this wallet, so keep its mnemonic. The new wallet does not know its payment ids.";

pub(super) const WHOLE_BALANCE_NOTICE: &str =
    "Note: the payee learns your whole balance, so use --all only for a wallet of your own.";

/// Shown with each standing request of a light wallet.
pub(super) const STANDING_REQUEST_WARNING: &str = "\
warning: give this request to one payer only, and never publish it: its holders can see when it is paid.";

/// Shown with a request whose tag key an earlier request has.
pub(super) const LINKABLE_REQUEST_WARNING: &str = "\
warning: too many requests are unpaid, so the holder of an earlier one can link it to this one, and see when this one is paid.";

/// Shown after the restore of a light wallet.
pub(super) const RESTORED_LIGHT_WALLET_NOTICE: &str = "\
Note: all earlier requests still pay this wallet. This copy does not know the unpaid ones, so their
holders may be able to link them to a new request.";

/// Removes words such as `ADDR-1:`, with which the protocol's errors cite its specification.
pub(super) fn remove_rule_ids(message: &str) -> String {
    let is_rule_id = |word: &str| {
        let parts = word.strip_suffix(':').and_then(|word| word.split_once('-'));
        parts.is_some_and(|(name, number)| {
            name.len() > 1
                && name.bytes().all(|byte| byte.is_ascii_uppercase())
                && number.len() < 3
                && number.parse::<u8>().is_ok()
        })
    };
    let words: Vec<_> = message
        .split(' ')
        .filter(|word| !is_rule_id(word))
        .collect();
    words.join(" ")
}
