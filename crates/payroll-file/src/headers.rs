//! What the header of a column says about its cells.

use crate::{number::is_currency_label, table::fold_label};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HeaderKind {
    /// What is due after deductions.
    Net,
    /// An amount that may be either net or gross.
    Amount,
    /// Pay from which something may be deducted.
    Earning,
    /// Tells one person from another.
    Person,
    /// An identifier or a date.
    Detail,
    /// A number that is not money, such as hours.
    Quantity,
    /// Words, such as a note.
    Text,
    Unknown,
}

impl HeaderKind {
    pub fn is_numeric(self) -> bool {
        matches!(
            self,
            Self::Net | Self::Amount | Self::Earning | Self::Quantity
        )
    }
}

/// Folded headers, separated by spaces.
const HEADERS: [(HeaderKind, &str); 7] = [
    (
        HeaderKind::Net,
        "net netpay netamount netsalary netwage netwages netpayable payable amountpayable topay \
         amounttopay amountdue takehomepay netto nettolohn auszahlung auszahlungsbetrag netàpayer \
         neto líquido 实发 实发工资 实发金额 实付金额 實發 實發工資 實發金額",
    ),
    (
        HeaderKind::Amount,
        "amount payment payout betrag montant importe importo monto valor bedrag 金额 金額",
    ),
    (
        HeaderKind::Earning,
        "salary wage wages pay bonus lohn gehalt salaire salario salário sueldo stipendio loon \
         工资 工資 薪资 薪資 薪水 奖金 獎金",
    ),
    (
        HeaderKind::Person,
        "name fullname firstname lastname surname employee employeename employeeid employeeno \
         employeenumber empid empno staff staffname staffid staffno staffnumber worker workername \
         workerid member membername memberid memberno payee payeename vorname nachname mitarbeiter \
         personalnummer nom prénom matricule nombre nome naam 姓名 名字 员工 員工 员工姓名 員工姓名 \
         工号 工號 员工编号 員工編號",
    ),
    (
        HeaderKind::Detail,
        "id date paydate period month year phone mobile reference datum 编号 編號 日期 月份 电话 手机号",
    ),
    (HeaderKind::Quantity, "hours days"),
    (
        HeaderKind::Text,
        "department note notes memo comment comments remark remarks description type item reason \
         text verwendungszweck 部门 部門 备注 備註",
    ),
];

const OPENING_BRACKETS: [char; 3] = ['(', '（', '['];

fn find_kind(name: &str) -> HeaderKind {
    let label = fold_label(name);
    HEADERS
        .iter()
        .find(|(_, labels)| labels.split(' ').any(|known| known == label))
        .map_or(HeaderKind::Unknown, |(kind, _)| *kind)
}

/// Ignores every remark and symbol, as in "Net pay (current)". Such a match is only a reason to refuse.
pub(crate) fn classify_header_loosely(text: &str) -> HeaderKind {
    find_kind(
        text.split_once(OPENING_BRACKETS)
            .filter(|(name, _)| !name.is_empty())
            .map_or(text, |(name, _)| name),
    )
}

/// Finds the sign of a share, a serial number or a difference, which folding would remove.
pub(crate) fn has_quantity_symbol(text: &str) -> bool {
    text.contains(['%', '％', '‰', '#', '＃', '+', '±'])
}

/// Tells whether a column only counts the rows.
pub(crate) fn is_row_number_header(text: &str) -> bool {
    text == "#"
        || ["no", "nr", "sn", "row", "line", "序号", "序號"].contains(&fold_label(text).as_str())
}

/// Ignores a currency, as in "Amount (CNY)", but no other remark, as in "Amount (annual)".
pub(crate) fn classify_header(text: &str) -> HeaderKind {
    let name = match text.split_once(OPENING_BRACKETS) {
        Some((name, unit)) if is_currency_label(unit.trim_matches([')', '）', ']', ' ', '.'])) => {
            name
        }
        _ if is_row_number_header(text) => return HeaderKind::Detail,
        _ => text,
    };
    match find_kind(name) {
        HeaderKind::Net | HeaderKind::Amount | HeaderKind::Earning if has_quantity_symbol(text) => {
            HeaderKind::Unknown
        }
        kind => kind,
    }
}
