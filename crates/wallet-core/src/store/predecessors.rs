//! Rules MOVE-5 and MOVE-6: the wallets that have moved to this one, and what it cannot know of them.
//!
//! The forwarded money names its predecessor, so every copy that can spend it knows of the move. The
//! successor's last record then states that the ledger has all digests of that predecessor.

use shardnote_protocol::{
    digest::derive_secret,
    text::{Memo, PaymentId},
};

use super::{MoveState, Store, sql::Blob};
use crate::{
    account::Account,
    error::{Result, WalletError},
    plan::PaymentIdOrigin,
};

const FORWARDING_MEMO_PREFIX: &str = "From your old wallet ";
const MOVE_FEE_MEMO_PREFIX: &str = "Fee of your move ";

/// The byte that follows the tag in the record of a predecessor. Release 0.4.0 wrote 0 for an incomplete
/// one, also after a forged memo, so that value is ignored.
const INHERITED_RECORD: u8 = 1;
const INCOMPLETE_RECORD: u8 = 2;

pub(super) type PredecessorTag = [u8; 4];

/// A wallet that has moved to this one, directly or through others.
#[derive(Clone, Copy)]
pub(crate) struct Predecessor {
    pub(super) tag: PredecessorTag,
    /// Whether the successor has all its digests.
    pub(super) is_inherited: bool,
}

impl Predecessor {
    /// Returns the record that completes the move of `account`.
    pub fn from_account(account: &Account) -> Self {
        let parts = [&account.viewing_key.outgoing_key[..]];
        Self {
            tag: *derive_secret("shardnote 4 predecessor tag", &parts),
            is_inherited: true,
        }
    }

    pub(super) fn encode_record(self) -> Vec<u8> {
        let state = match self.is_inherited {
            true => INHERITED_RECORD,
            false => INCOMPLETE_RECORD,
        };
        [&self.tag[..], &[state]].concat()
    }

    pub(super) fn decode_record(bytes: &[u8]) -> Option<Self> {
        let (&tag, rest) = bytes.split_first_chunk()?;
        let is_inherited = match *rest.first()? {
            INHERITED_RECORD => true,
            INCOMPLETE_RECORD => false,
            _ => return None,
        };
        Some(Self { tag, is_inherited })
    }

    /// Returns the memo of the money that is forwarded to `successor`, unless that is view-only. Its MAC
    /// needs the successor's mnemonic, so nobody else can make it wait for the end of a move.
    pub fn format_forwarding_memo(self, successor: &Account) -> Option<Memo> {
        let parts = [&successor.forwarding_key.as_ref()?[..], &self.tag];
        let mac = derive_secret::<8>("shardnote 5 forwarding memo", &parts);
        let memo = format_forwarding_label(self.tag, successor) + &hex::encode(*mac);
        Some(memo.parse().expect("61 bytes fit a memo"))
    }

    /// Returns the id under which `successor` pays this wallet the fee of its move.
    pub fn derive_fee_id(self, successor: &Account, attempt_index: u32) -> PaymentId {
        let tags = [self.tag, Self::from_account(successor).tag];
        let id = format!("fee-of-move-{}-{attempt_index}", hex::encode(tags.concat()));
        id.parse().expect("39 ASCII characters are a payment id")
    }

    fn from_forwarding_memo(memo: &Memo, successor: &Account) -> Option<Self> {
        let predecessor = Self {
            tag: parse_forwarding_tag(memo)?,
            is_inherited: false,
        };
        (predecessor.format_forwarding_memo(successor)? == *memo).then_some(predecessor)
    }
}

fn parse_forwarding_tag(memo: &Memo) -> Option<PredecessorTag> {
    let digits = (memo.as_bytes()).strip_prefix(FORWARDING_MEMO_PREFIX.as_bytes())?;
    let mut tag = PredecessorTag::default();
    hex::decode_to_slice(digits.get(..2 * tag.len())?, &mut tag).ok()?;
    Some(tag)
}

/// Returns the start of a forwarding memo, which a view-only copy can verify too.
fn format_forwarding_label(tag: PredecessorTag, successor: &Account) -> String {
    let parts = [&successor.viewing_key.outgoing_key[..], &tag];
    let mac = derive_secret::<8>("shardnote 4 forwarding memo", &parts);
    format!(
        "{FORWARDING_MEMO_PREFIX}{}{}",
        hex::encode(tag),
        hex::encode(*mac)
    )
}

/// Returns the memo with which a successor pays `predecessor` the fee of its move. It only labels that payment.
pub(crate) fn format_move_fee_memo(predecessor: &Account) -> Memo {
    let parts = [&predecessor.viewing_key.outgoing_key[..]];
    let mac = derive_secret::<6>("shardnote 5 move fee memo", &parts);
    let memo = format!("{MOVE_FEE_MEMO_PREFIX}{}", hex::encode(*mac));
    memo.parse().expect("29 bytes fit a memo")
}

pub(crate) fn is_move_fee_memo(memo: &Memo, predecessor: &Account) -> bool {
    (memo.as_bytes()).starts_with(MOVE_FEE_MEMO_PREFIX.as_bytes())
        && *memo == format_move_fee_memo(predecessor)
}

/// Tells whether `memo` is that of forwarded money. A holder of the viewing key can write one, so this
/// only labels a payment, and must not decide what the wallet may do.
pub(super) fn has_forwarding_label(memo: &Memo, successor: &Account) -> bool {
    parse_forwarding_tag(memo).is_some_and(|tag| {
        (memo.as_bytes()).starts_with(format_forwarding_label(tag, successor).as_bytes())
    })
}

impl Store<'_> {
    /// Returns the incomplete ones first, so that a restore reads them first.
    pub(super) fn list_predecessors(&self, is_unsaved_only: bool) -> Result<Vec<Predecessor>> {
        self.sql.query_rows(
            "SELECT tag, is_inherited FROM predecessors WHERE NOT (?1 AND is_saved) ORDER BY is_inherited",
            &[&u8::from(is_unsaved_only)],
            |row| {
                Ok(Predecessor {
                    tag: row.get_blob(0)?,
                    is_inherited: row.get::<u8>(1)? != 0,
                })
            },
        )
    }

    /// A row only advances: by `is_inherited`, and then by `is_saved`.
    pub(crate) fn write_predecessor(&self, predecessor: Predecessor, is_saved: bool) -> Result<()> {
        self.sql.execute_statement(
            "INSERT INTO predecessors (tag, is_inherited, is_saved) VALUES (?1, ?2, ?3)
             ON CONFLICT DO UPDATE SET is_inherited = ?2, is_saved = ?3
             WHERE (?2, ?3) > (is_inherited, is_saved)",
            &[
                &Blob(predecessor.tag),
                &u8::from(predecessor.is_inherited),
                &u8::from(is_saved),
            ],
        )
    }

    /// Records the predecessor that has forwarded the incoming payment with `memo`, if one has.
    pub(super) fn record_forwarding_memo(&self, memo: &Memo) -> Result<()> {
        Predecessor::from_forwarding_memo(memo, self.account)
            .map_or(Ok(()), |found| self.write_predecessor(found, true))
    }

    /// Makes this directory refuse ids until the move of `predecessor` has ended, unless it has.
    pub(crate) fn record_incomplete_move(&self, predecessor: Predecessor) -> Result<()> {
        let incomplete = Predecessor {
            is_inherited: false,
            ..predecessor
        };
        self.write_predecessor(incomplete, false)
    }

    pub(crate) fn has_move_ended(&self, predecessor: Predecessor) -> Result<bool> {
        let sql = "SELECT 1 FROM predecessors WHERE is_inherited AND tag = ?1";
        self.sql.has_row(sql, &[&Blob(predecessor.tag)])
    }

    /// Tells whether the move of another wallet than `predecessor` has not ended.
    pub(crate) fn has_other_incomplete_move(&self, predecessor: Predecessor) -> Result<bool> {
        let sql = "SELECT 1 FROM predecessors WHERE NOT is_inherited AND tag != ?1";
        self.sql.has_row(sql, &[&Blob(predecessor.tag)])
    }

    pub fn has_predecessor(&self) -> Result<bool> {
        self.sql.has_row("SELECT 1 FROM predecessors", &[])
    }

    /// Rule MOVE-5: fails while this copy may lack an id or invoice that a predecessor has paid.
    pub(crate) fn check_inheritance_complete(&self) -> Result<()> {
        let sql = "SELECT 1 FROM predecessors WHERE NOT is_inherited";
        match self.sql.has_row(sql, &[])? {
            true => Err(WalletError::MoveIncomplete),
            false => Ok(()),
        }
    }

    /// Ends the refusals of [`Self::check_inheritance_complete`], on every copy once the rows are saved.
    pub(crate) fn close_incomplete_moves(&self) -> Result<()> {
        let sql = "UPDATE predecessors SET is_inherited = 1, is_saved = 0 WHERE NOT is_inherited";
        self.sql.execute_statement(sql, &[])
    }

    /// Rule MOVE-5: records the `earlier_wallets` of `predecessor`. A thief of that wallet can write such
    /// rows, so after the end of its move it adds one only if `shares_mnemonic`.
    pub(super) fn inherit_predecessors(
        &self,
        predecessor: PredecessorTag,
        earlier_wallets: &[Predecessor],
        shares_mnemonic: bool,
    ) -> Result<()> {
        let known = self.list_predecessors(false)?;
        let has_move_ended = (known.iter()).any(|row| row.tag == predecessor && row.is_inherited);
        for &earlier in earlier_wallets {
            if shares_mnemonic || !has_move_ended || known.iter().any(|row| row.tag == earlier.tag)
            {
                self.write_predecessor(earlier, false)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::check_id_ownership`], for an id that was not just generated.
    pub fn check_chosen_id(&self, id: &PaymentId) -> Result<()> {
        self.check_id_ownership(id)?;
        match MoveState::from_payment_id(self.account, id) {
            Some(_) => Ok(()),
            None => self.check_inheritance_complete(),
        }
    }

    /// Applies the checks of rules MOVE-3 to MOVE-5 that hold for an id of `origin`.
    pub(crate) fn check_payable_id(&self, id: &PaymentId, origin: PaymentIdOrigin) -> Result<()> {
        match origin {
            PaymentIdOrigin::Chosen => self.check_chosen_id(id),
            PaymentIdOrigin::Generated | PaymentIdOrigin::Implicit => self.check_id_ownership(id),
        }
    }

    /// Rule MOVE-6: fails while any order id may be that of a predecessor's unpaid invoice. No ledger
    /// shows those, and any copy or till of the predecessor can have issued one.
    pub(crate) fn check_inherited_orders_closed(&self) -> Result<()> {
        let sql = "SELECT 1 FROM predecessors WHERE NOT are_orders_closed";
        match self.sql.has_row(sql, &[])? {
            true => Err(WalletError::InheritedOrdersOpen),
            false => Ok(()),
        }
    }

    pub(crate) fn close_inherited_orders(&self) -> Result<()> {
        (self.sql).execute_statement("UPDATE predecessors SET are_orders_closed = 1", &[])
    }
}
