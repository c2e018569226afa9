//! What the header of a column says about its cells.

use crate::{
    number::is_currency_label,
    table::fold_label,
    words::{UNIT_LABELS, WordList, has_warning_word, list_words},
};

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
         neto líquido netoapagar netoapercibir netoarecibir líquidoapercibir líquidoapagar salarioneto \
         sueldoneto salairenet netpayé montantnet nettogehalt nettobetrag überweisungsbetrag \
         totalnet totalnetpay totalpayable totaltopay totalapagar totalàpayer 实发合计 实发数 实发薪资 实领 实领工资 實領 实发 实发工资 实发金额 实付金额 實發 實發工資 實發金額",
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
         工号 工號 员工编号 員工編號 \
         beneficiary beneficiaryname recipient recipientname accountname accountholder empname empcode \
         employeecode givenname familyname persnr empfänger 户名 戶名 收款户名 收款人 收款人姓名 职工姓名 \
         收款人户名 收款人名称 账户名称 emp contractor mitarbeitername mitarbeiternummer personalnr kontoinhaber \
         salarié employé bénéficiaire nomprénom nometprénom empleado trabajador beneficiario apellido \
         apellidos nombres nombrecompleto apellidosynombre nombreyapellidos noempleado \
         badge badgeid badgeno badgenumber clockno clocknumber forename forenames middlename",
    ),
    (
        HeaderKind::Detail,
        "id date paydate period month year phone mobile reference invoiceno invoicenumber datum 编号 編號 日期 月份 电话 手机号",
    ),
    (HeaderKind::Quantity, "hours days"),
    (
        HeaderKind::Text,
        "department note notes memo comment comments remark remarks description type item reason \
         text verwendungszweck 部门 部門 备注 備註",
    ),
];

/// The words of a header whose column describes a person or a period.
const HARMLESS_WORDS: WordList = WordList::new(
    "name first last middle full employee emp staff worker member personnel national tax social security \
     id no nr number code reference ref payslip slip salary payroll pay payment of department dept \
     division team section group branch site store location office city street address cost centre \
     center job title position role designation occupation grade level bank account iban bic date start \
     end hire joining birth posting period month year week phone mobile email e mail gender signature \
     manager supervisor badge doj dob father s ssn ni pan uan ifsc swift sort routing country region \
     abteilung kostenstelle bereich gruppe tätigkeit beruf funktion standort filiale eintritt eintrittsdatum geburtsdatum \
     steuerklasse krankenkasse anrede ort telefon unterschrift \
     service poste qualification emploi fonction civilité établissement département banque d de entrée embauche \
     naissance téléphone émargement \
     departamento cargo puesto categoría área centro trabajo sucursal banco dni nif nie rfc curp nss \
     cédula código fecha ingreso antigüedad correo teléfono firma \
     職稱 職務 職位 崗位 銀行 帳號 電話 簽名 簽收 身分證 到職 性別 职级 项目组 联系 支行 名称 所在 所属 \
     部门 部門 科室 班组 车间 门店 岗位 职务 职位 职称 工种 开户行 开户银行 银行 账号 卡号 身份证 证件 号码 号 \
     入职 发放 日期 月份 电话 手机 邮箱 性别 领款人 本人 签名 签字 签收",
);
/// With [`NAME_FILLERS`], the words of a header such as "Name of staff" and "Nom du salarié".
const NAME_WORDS: WordList = WordList::new(
    "name names forename forenames christian surname vorname nachname nom prénom nombre nombres apellido apellidos 姓名",
);
const NAME_FILLERS: WordList = WordList::new(
    "of the and first last full legal other given employee staff worker contractor payee s und des mitarbeiter \
     mitarbeiters et du de salarié bénéficiaire y del completo trabajador empleado 员工 职工 工人 人员",
);
/// With [`NUMBER_WORDS`], the words of a header such as "Payroll number" and "Staff ref".
const EMPLOYEE_WORDS: WordList = WordList::new(
    "employee emp ee staff worker member personnel payroll associate contractor person mitarbeiter personal \
     salarié employé empleado trabajador",
);
const NUMBER_WORDS: WordList =
    WordList::new("id no nr n num number numéro número code código ref reference de du del");
/// One of these makes a header harmless whatever else it has, as in "Work location".
const WORKPLACE_WORDS: WordList = WordList::new(
    "department dept division team location site station branch office title position role trade \
     occupation designation abteilung standort fonction emploi departamento puesto 部门 部門 岗位 职务",
);
/// By itself, each of these may head a column that says whether or how a row is paid.
const HARMLESS_MODIFIERS: WordList =
    WordList::new("d de pay payment payroll salary code paycode paymentcode salarycode");
/// Text for the payee.
const MEMO_HEADERS: WordList =
    WordList::new("memo message reference narration verwendungszweck referencia 摘要 附言 用途");
/// Text for the clerk, which may say that a row is not due.
const REMARK_HEADERS: WordList = WordList::new(
    "note notes comment comments remark remarks bemerkung bemerkungen hinweis kommentar commentaire \
     observations remarque libellé motif concepto observaciones nota notas 备注 備註",
);
/// The words of a header whose column can exclude a row or change its unit.
const SELECTOR_WORDS: WordList = WordList::new(
    "status state type kind item mode method ccy debit credit dc cd drcr crdr soll haben débit crédit sens debe haber 状态 类型 方式 项目 借贷",
);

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
        || [
            "no", "nr", "lfdnr", "n", "srno", "slno", "sno", "sn", "row", "line", "序号", "序號",
        ]
        .contains(&fold_label(text).as_str())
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
        HeaderKind::Unknown if is_name_header(text) || is_employee_number_header(text) => {
            HeaderKind::Person
        }
        kind => kind,
    }
}

pub(crate) fn is_name_header(text: &str) -> bool {
    let is_known = |word: &String| {
        NAME_FILLERS
            .remove_from(&NAME_WORDS.remove_from(word))
            .is_empty()
    };
    list_words(text).iter().all(is_known) && NAME_WORDS.matches_part(text)
}

fn is_employee_number_header(text: &str) -> bool {
    let words = list_words(text);
    let is_employee = |word: &String| EMPLOYEE_WORDS.contains(word);
    let is_number = |word: &String| NUMBER_WORDS.contains(word);
    // A "payroll code" or a "payroll reference" can name the run or the kind of pay.
    let names_run = words.iter().any(|word| word == "payroll")
        && words
            .iter()
            .any(|word| ["code", "ref", "reference"].contains(&word.as_str()));
    words.iter().any(is_employee)
        && words.iter().any(is_number)
        && words
            .iter()
            .all(|word| is_employee(word) || is_number(word))
        && !names_run
}

/// Tells whether a column says where or as what its employees work.
pub(crate) fn is_workplace_header(text: &str) -> bool {
    WORKPLACE_WORDS.matches_part(text)
}

/// Tells whether a column only describes the payee or the period, so that its text may vary.
pub(crate) fn is_harmless_header(text: &str) -> bool {
    let words = list_words(text);
    matches!(
        classify_header(text),
        HeaderKind::Person | HeaderKind::Detail
    ) || WORKPLACE_WORDS.matches_part(text) && !is_selector_header(text) && !has_warning_word(text)
        || !words.is_empty()
            && !HARMLESS_MODIFIERS.contains(text)
            && words
                .iter()
                .all(|word| HARMLESS_WORDS.remove_from(word).is_empty())
}

pub(crate) fn is_note_header(text: &str) -> bool {
    MEMO_HEADERS.contains(text) || is_remark_header(text)
}

pub(crate) fn is_remark_header(text: &str) -> bool {
    REMARK_HEADERS.contains(text)
}

pub(crate) fn is_selector_header(text: &str) -> bool {
    // `项目` is an item of a payslip, but these name a project.
    let is_project = WordList::new("项目名称 项目经理 项目负责人").contains(text);
    SELECTOR_WORDS.matches_part(text) && !is_project || UNIT_LABELS.matches_part(text)
}
