//! Decides whether a clerk's remark on a wage is known to be harmless.

use crate::{
    columns::Columns,
    headers::HeaderKind,
    table::Row,
    words::{MONTHS, WordList, list_words, states_plain_unit},
};

/// Words that explain an amount or describe a worker. None can negate, postpone or replace a payment.
const REMARK_WORDS: WordList = WordList::new(
    "wage wages salary pay payroll bonus overtime ot commission tips allowance expenses travel raise \
     holiday vacation sick leave shift shifts night weekend hours hrs days day week month monthly weekly \
     full part time regular new hire starter started joined mid probation trainee intern prorated pro rata \
     incl including includes with plus and for of in from thanks late unpaid absent absence staff employee meal housing transport reimbursement \
     arrears backpay increment promotion promoted training maternity parental extra double rate \
     adjusted adjustment after base basic net the at on to thank you welcome ok none n a \
     lohn gehalt prämie zulage überstunden urlaub urlaubsgeld weihnachtsgeld krank stunden tage vollzeit \
     teilzeit minijob probezeit azubi neu eintritt inkl mit und für \
     salaire paie prime heures supplémentaires sup congés jours temps plein partiel embauche stagiaire \
     avec et de du dont nómina sueldo salario horas extra extras vacaciones días bono comisión con y del incluye \
     工资 工資 薪资 奖金 獎金 绩效 提成 补贴 津贴 加班费 加班 夜班 全勤奖 全勤 满勤 年终奖 迟到 早退 缺勤 旷工 出勤 出差 调薪 调岗 涨薪 补发 报销 餐补 房补 交通 高温 产假 婚假 工龄 \
     基本 包含 本月 上月 次 元 扣 请假 病假 事假 年假 \
     试用期 实习 转正 入职 新员工 兼职 全职 正常 含 新 无 天 小时 年 月 日 份",
);

/// Accepts numbers, dates, the plain currency, the worker's name and [`REMARK_WORDS`].
pub(crate) fn is_harmless_remark(columns: &Columns, row: &Row, index: usize) -> bool {
    let is_name = |word: &String| {
        (columns.list_other_indexes())
            .filter(|&index| columns.classify_column(index) == HeaderKind::Person)
            .any(|index| list_words(&row.get_cell(index).text).contains(word))
    };
    list_words(&row.get_cell(index).text).iter().all(|word| {
        let letters = word.replace(|character: char| character.is_ascii_digit(), "");
        let rest = MONTHS.remove_from(&REMARK_WORDS.remove_from(&letters));
        rest.is_empty() || is_name(word) || states_plain_unit(&rest)
    })
}
