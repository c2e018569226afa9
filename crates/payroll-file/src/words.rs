//! The words that the reader knows outside the table's addresses and amounts.
//!
//! The lists of harmless words may grow. No list of dangerous words is complete, so
//! [`has_warning_word`] can only demand a control total, and never make a file acceptable.

use unicode_normalization::UnicodeNormalization;

use crate::{number::is_currency_label, table::fold_label, totals::is_totals_word};

/// Folded words or phrases, separated by spaces.
#[derive(Clone, Copy)]
pub(crate) struct WordList(&'static str);

pub(crate) const DEDUCTION_WORDS: WordList =
    WordList("deduction deductions abzüge retenues deducciones 扣款 代扣");
/// Minor units and multiples.
const SCALE_WORDS: WordList = WordList(
    "cent cents centimes centavos pence fen paise kobo minor 分 角 \
     000s hundreds thousand thousands lakhs millions teur tsd 百元 千元 万元 萬元",
);
/// Besides [`HARMLESS_LABELS`], the words of a title or a footer that says nothing about the amounts.
const TITLE_WORDS: WordList = WordList(
    "wage payslips payments payment register sheet list summary staff employee employees pay store workers for monthly weekly end \
     count rows records headcount grand lohn löhne gehalt gehälter lohnliste gehaltsliste lohnabrechnung \
     gehaltsabrechnung lohnjournal für anzahl von durch salaire salaires journal liste par à nómina nóminas \
     sueldos salarios planilla por 工资 工資 薪资 薪資 发放 發放 明细 明細 员工 員工 笔数 人数 总金额 实发 表",
);
/// These of [`HARMLESS_LABELS`] change the meaning of a phrase, as in "Wages to date" and "No payment".
const SOLITARY_LABELS: WordList = WordList("to from no year jahr année año vat");
/// Marks a row that is not due, if a note has nothing else.
pub(crate) const EXCLUSION_NOTES: WordList = WordList(
    "cancelled canceled void voided hold onhold withheld donotpay paid alreadypaid cash paidincash \
     debit deduction storniert 作废 取消 停发 暂停 暂扣 已发 已付 现金 扣款",
);
/// The lines of a payslip, which are not paid beside each other.
pub(crate) const PAYSLIP_WORDS: WordList = WordList(
    "gross net tax pension insurance advance loan brutto netto steuer 应发 实发 个税 社保 公积金 借支",
);
/// Labels outside the table whose values cannot change what is due.
pub(crate) const HARMLESS_LABELS: WordList = WordList(
    "date dated period month year week from to payday company employer business organization \
     organisation department branch site location address phone tel email contact bank account batch \
     reference ref no number id page report title payroll wages salaries sep prepared preparer author \
     created generated printed exported issued approved approver authorized authorised checked reviewed \
     verified signed signature manager accountant director endofreport frequency schedule run signatory \
     ein abn pan tan vat fax website user \
     datum zeitraum monat abrechnungsmonat firma seite erstellt geprüft genehmigt unterschrift \
     abrechnungszeitraum jahr stand ort berater mandant betriebsnummer steuernummer arbeitgeber \
     auftraggeber abteilung bearbeiter sachbearbeiter ersteller gedruckt druckdatum zahltag freigegeben \
     freigabe rechnerisch stempel geschäftsleitung geschäftsführer geschäftsführung buchhaltung \
     période mois société année entreprise employeur établissement adresse siret siren ape naf responsable fait \
     établi édité imprimé préparé vérifié validé approuvé visa cachet gérant direction directeur comptable \
     fecha periodo empresa página período mes año cif nif rfc ruc nit cuit ordenante razón gerencia dirección domicilio \
     elaboró revisó autorizó elaborado revisado autorizado aprobado sello gerente contador \
     日期 时间 時間 月份 年月 期间 期間 周期 公司 企业 部门 部門 编制单位 填报单位 制表单位 单位名称 银行 \
     账号 批次 编号 制表 製表 填表 编制 审核 審核 复核 审批 批准 核准 经理 经办 负责人 主管 会计 财务 出纳 \
     签字 签名 簽名 盖章 大写 大寫 覆核 經理 經辦 負責人 會計 財務 出納 董事长 领导 人事 所属期 制单 \
     名称 组长 理事长 专管员 劳资 厂长 店长 校长 主任",
);
/// May stand between the labels of a signature line, as in "Firma y sello de la empresa".
const SIGNATURE_FILLERS: WordList = WordList(
    "and of the on at by finance financial hr general managing chief name stamp und am um den der des \
     et du de la le l paie bon pour paiement y el del vo bo 人 总 總 单位",
);
/// Introduce the unit of the amounts.
pub(crate) const UNIT_LABELS: WordList = WordList(
    "unit units currency scale amounts figures values währung einheit beträge devise montants moneda \
     importes bedragen 单位 單位 币种 幣種 币别",
);
/// May stand between a unit's label and the currency.
const UNIT_FILLERS: WordList = WordList(
    "all alle are is in en of stated shown expressed wage wages salary salaries pay net payroll amount 金额 金額 货币",
);
const CURRENCY_NAMES: WordList = WordList(
    "yuan euro euros dollar dollars pound pounds franc francs franken rupees shillings pesos naira \
     人民币 人民币元 元人民币 人民幣 新台幣",
);
pub(crate) const MONTHS: WordList = WordList(
    "january february march april may june july august september october november december \
     jan feb mar apr jun jul aug sep sept oct nov dec januar februar märz mai juni juli oktober dezember \
     janvier février mars avril juin juillet août septembre octobre novembre décembre \
     enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre",
);

/// Returns the folded runs of letters and digits of `text`.
pub(crate) fn list_words(text: &str) -> Vec<String> {
    let text: String = text.nfkc().collect();
    let words = text.split(|character: char| !character.is_alphanumeric());
    words
        .filter(|word| !word.is_empty())
        .map(fold_label)
        .collect()
}

pub(crate) fn is_ideographic(word: &str) -> bool {
    word.starts_with(|character| matches!(character, '\u{4e00}'..='\u{9fff}'))
}

impl WordList {
    pub const fn new(words: &'static str) -> Self {
        Self(words)
    }

    /// Tells whether the whole of `text` is in the list.
    pub fn contains(self, text: &str) -> bool {
        let label = fold_label(text);
        self.0.split(' ').any(|known| known == label)
    }

    /// Tells whether a word of `text`, or two adjacent ones, are in the list. Chinese has no spaces,
    /// so a listed word of several ideographs also matches a part of a word.
    pub fn matches_part(self, text: &str) -> bool {
        let words = list_words(text);
        let pairs: Vec<_> = words.windows(2).map(<[String]>::concat).collect();
        self.0.split(' ').any(|known| {
            let is_infix = is_ideographic(known) && known.chars().count() > 1;
            (words.iter().chain(&pairs))
                .any(|word| word == known || is_infix && word.contains(known))
        })
    }

    /// Returns `word` without the listed words: all of it, or the ideographic ones inside it.
    pub fn remove_from(self, word: &str) -> String {
        self.0
            .split(' ')
            .fold(word.into(), |rest, known| match is_ideographic(known) {
                true => rest.replace(known, ""),
                false if rest == known => String::new(),
                false => rest,
            })
    }
}

/// Finds a deduction, a minor unit or a multiple. It also finds `$000` and `KES'000`, but not the number `1'000`.
pub(crate) fn has_warning_word(text: &str) -> bool {
    let is_thousands = |word: &str| {
        word.strip_suffix("000").is_some_and(|prefix| {
            let unit = prefix.trim_end_matches(['\'', '’']);
            unit.is_empty() || is_currency_label(unit)
        })
    };
    let is_separator = |character: char| character.is_whitespace() || "():".contains(character);
    DEDUCTION_WORDS.matches_part(text)
        || SCALE_WORDS.matches_part(text)
        || text.split(is_separator).any(is_thousands)
}

/// Tells whether the reader knows every word of `text`, which is neither a wage nor a header.
///
/// An unknown word may name a business, but also a draft, a unit or a deduction.
pub(crate) fn has_only_known_words(text: &str) -> bool {
    let is_known = |word: &String| {
        let lists = [
            HARMLESS_LABELS,
            TITLE_WORDS,
            SIGNATURE_FILLERS,
            MONTHS,
            UNIT_FILLERS,
            UNIT_LABELS,
        ];
        let rest = (lists.iter()).fold(word.clone(), |rest, list| list.remove_from(&rest));
        let is_numeric = |character: char| {
            character.is_ascii_digit() || "〇一二三四五六七八九十年月日份".contains(character)
        };
        !SOLITARY_LABELS.contains(word)
            && (rest.chars().all(is_numeric)
                || is_totals_word(&rest)
                || is_currency_word(&rest)
                || is_currency_word(word))
    };
    HARMLESS_LABELS.contains(text) || list_words(text).iter().all(is_known)
}

/// `word` must be folded.
fn is_currency_word(word: &str) -> bool {
    is_currency_label(word)
        || is_currency_label(&word.to_uppercase())
        || CURRENCY_NAMES.contains(word)
}

/// Tells whether `text` names nothing but a currency or a period, as in "All amounts in EUR" and "单位：元".
pub(crate) fn states_plain_unit(text: &str) -> bool {
    list_words(text).iter().all(|word| {
        let rest = MONTHS.remove_from(&UNIT_FILLERS.remove_from(&UNIT_LABELS.remove_from(word)));
        rest.is_empty()
            || has_date(&rest)
                && rest
                    .chars()
                    .all(|character| character.is_ascii_digit() || "年月日份".contains(character))
            || is_currency_word(&rest)
    })
}

fn is_year(digits: &str) -> bool {
    matches!(digits.parse(), Ok(2001..2100))
}

/// Tells whether `text` has the name of a month, or a year as in `2027-01`, `202701` or `2027年1月`.
pub(crate) fn has_date(text: &str) -> bool {
    let text: String = text.nfkc().collect();
    let mut runs = text.split(|character: char| !character.is_ascii_digit());
    MONTHS.matches_part(&text)
        || runs.any(|run| matches!(run.len(), 4 | 6 | 8) && is_year(&run[..4]))
}
