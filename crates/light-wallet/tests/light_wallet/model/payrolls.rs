//! Payrolls whose files are edited, repeated, amended and cancelled.

use std::{cell::RefCell, collections::BTreeMap};

use shardnote_protocol::text::{Memo, PaymentId};
use shardnote_wallet_core::{
    Outcome, PartSelector, PaymentOptions, PaymentState, Wage, error::Result,
};

use super::{
    Model,
    holdings::{Question, Snapshot},
};
use crate::harness::{Device, HOME_SHARD, REMOTE_SHARD};

/// For each worker's amount, the number of corrections of the address.
type File = BTreeMap<u64, u64>;

pub struct Payroll {
    id: PaymentId,
    state: RefCell<PayrollState>,
}

#[derive(Default)]
struct PayrollState {
    /// Every file that the clerk has written, oldest first.
    files: Vec<File>,
    /// The files that may be the newest revision, each with its number.
    candidates: Vec<(u32, File)>,
    /// The highest revision that a run has reported as saved.
    saved_revision: u32,
    /// The wages that are paid in cash, with whether a copy has confirmed the mark.
    marks: BTreeMap<u64, bool>,
    /// What the workers had or would get when a copy reported the cancellation.
    cancelled_wages: Option<Vec<u64>>,
}

impl PayrollState {
    fn list_amounts(&self, is_included: impl Fn(u64) -> bool) -> Vec<u64> {
        let all_wages =
            File::from_iter(self.files.iter().flatten().map(|(&amount, _)| (amount, 0)));
        all_wages
            .into_keys()
            .filter(|&amount| is_included(amount))
            .collect()
    }

    /// Tells whether the workers have exactly the wages of a file that may be the newest revision.
    fn is_complete(&self, holdings: &Snapshot) -> bool {
        let held = self.list_amounts(|amount| holdings.is_held(amount));
        let is_paid = |amount: &u64| held.contains(amount) || self.marks.contains_key(amount);
        self.candidates.iter().any(|(revision, file)| {
            *revision >= self.saved_revision
                && file.keys().all(is_paid)
                && held.iter().all(|amount| file.contains_key(amount))
        })
    }
}

impl Model {
    /// The first payroll needs two lanes in a scan wallet, and two transactions in a light wallet.
    pub(super) fn add_payroll(&mut self, round_index: u64) {
        let (first_amount, wage_count) =
            (100 * (round_index + 1), [18, 3][round_index as usize % 2]);
        let file = (first_amount..first_amount + wage_count).map(|amount| (amount, 0));
        self.payrolls.push(Payroll {
            id: format!("month-{round_index}").parse().unwrap(),
            state: RefCell::new(PayrollState {
                files: vec![file.collect()],
                ..PayrollState::default()
            }),
        });
    }

    fn build_wages(&self, file: &File) -> Vec<Wage> {
        let wages = (1..)
            .zip(file)
            .map(|(line_number, (&amount, correction_count))| {
                let shard = [HOME_SHARD, REMOTE_SHARD][amount as usize % 2];
                Wage {
                    line_number,
                    payee: self
                        .holdings
                        .derive_payee(shard, amount + 10_000 * correction_count),
                    amount,
                    memo: Memo::default(),
                }
            });
        wages.collect()
    }

    /// Writes a file that adds a worker, or that removes or corrects one who has no wage yet.
    fn edit_file(&self, state: &mut PayrollState) {
        let (mut file, holdings) = (
            state.files[state.files.len() - 1].clone(),
            self.holdings.read(&self.world),
        );
        let unpaid_amount = file
            .keys()
            .copied()
            .rfind(|&amount| !holdings.is_live(amount));
        match (self.draw_index(3), unpaid_amount) {
            (0, Some(amount)) if file.len() > 1 => drop(file.remove(&amount)),
            (1, Some(amount)) => *file.entry(amount).or_default() += 1,
            _ => {
                let last_amount = state.list_amounts(|_| true).pop().unwrap();
                file.extend([(last_amount + 1, 0), (last_amount + 2, 0)]);
            }
        }
        state.files.push(file);
    }

    pub(super) async fn run_payroll_command(&self, device: &Device) {
        let (payroll, options) = (&self.payrolls[self.payrolls.len() - 1], self.draw_options());
        let (action_index, file_count) = (self.draw_index(16), payroll.state.borrow().files.len());
        if action_index == 0 {
            let cancel =
                async |process: &Device| process.cancel_payment(&payroll.id, &options).await;
            if let Some(Ok(())) = self.run_command(device, "cancel payroll", cancel).await {
                payroll.record_cancellation(&self.holdings.read(&self.world));
            }
            return;
        }
        if action_index < 4 && self.mark_wage(device, payroll, &options).await {
            return;
        }
        let file_index = match action_index {
            ..6 => file_count - 1,
            6..10 => self.draw_index(file_count),
            _ => {
                self.edit_file(&mut payroll.state.borrow_mut());
                file_count
            }
        };
        let (file, is_amendment) = (
            payroll.state.borrow().files[file_index].clone(),
            action_index >= 12,
        );
        let run = async |process: &Device| {
            self.run_file(process, payroll, &file, is_amendment, options)
                .await
        };
        self.run_command(device, if is_amendment { "amend" } else { "payroll" }, run)
            .await;
    }

    async fn run_file(
        &self,
        process: &Device,
        payroll: &Payroll,
        file: &File,
        is_amendment: bool,
        mut options: PaymentOptions,
    ) -> Result<()> {
        if is_amendment {
            process.sync().await?;
            let newest = process.read_payroll_revision(&payroll.id).await?;
            options.amends_revision = newest.map(|newest| newest.revision);
        }
        let earlier_revision = payroll.state.borrow().saved_revision;
        let plan = process.plan_payroll(Some(payroll.id.clone()), self.build_wages(file), &options);
        let plan = plan.await?;
        {
            let candidates = &mut payroll.state.borrow_mut().candidates;
            // Without an amendment, a new revision has every wage of the one before it.
            let keeps_wages = |(revision, earlier): &(u32, File)| {
                *revision + 1 == plan.revision
                    && earlier
                        .iter()
                        .all(|(amount, count)| file.get(amount) == Some(count))
            };
            let is_authorized = match plan.saves_revision {
                true => is_amendment || plan.revision == 1 || candidates.iter().any(keeps_wages),
                false => candidates.iter().any(|(_, earlier)| earlier == file),
            };
            assert!(
                is_authorized,
                "an old file replaces a revision without an amendment"
            );
            // If another copy's revision takes the planned number, an appended file takes the next.
            let last_revision = plan.revision + u32::from(plan.saves_revision && !is_amendment);
            candidates
                .extend((plan.revision..=last_revision).map(|revision| (revision, file.clone())));
        }
        process.run_payroll(&plan, &options).await?;
        assert!(
            plan.revision >= earlier_revision,
            "the run of a superseded revision succeeds"
        );
        let state = &mut *payroll.state.borrow_mut();
        state.saved_revision = state.saved_revision.max(plan.revision);
        Ok(())
    }

    /// Pays a refunded wage in cash, and tells whether there was one.
    async fn mark_wage(
        &self,
        device: &Device,
        payroll: &Payroll,
        options: &PaymentOptions,
    ) -> bool {
        let wages = device.open_again().list_unpaid_wages().await.unwrap();
        let Some(wage) = wages.iter().find(|wage| wage.id == payroll.id.to_string()) else {
            return false;
        };
        let (amount, selector) = (wage.amount.0, PartSelector::PartIndex(wage.part_index));
        payroll.state.borrow_mut().marks.entry(amount).or_default();
        let mark =
            async |process: &Device| process.mark_wage_paid(&payroll.id, selector, options).await;
        if let Some(Ok(_)) = self.run_command(device, "mark", mark).await {
            payroll.state.borrow_mut().marks.insert(amount, true);
        }
        true
    }

    pub(super) async fn check_payrolls(&self, question: &Question<'_>) {
        for payroll @ Payroll { id, state } in &self.payrolls {
            let lookup = question.process.look_up_payment(id, question.sync).await;
            let outcome = match &lookup {
                Ok(lookup) => {
                    self.observe_answer(format!("wages {}", lookup.state));
                    if lookup.state == PaymentState::Cancelled {
                        payroll.record_cancellation(&question.after);
                    }
                    lookup.outcome
                }
                Err(error) if error.code() == "unknown_payment" => {
                    let saved_wages = state
                        .borrow()
                        .list_amounts(|amount| question.was_saved(amount));
                    assert!(
                        saved_wages.is_empty(),
                        "id={id} is called unknown, and has wages"
                    );
                    Outcome::Unpaid
                }
                Err(error) => {
                    assert_eq!(error.code(), "stale");
                    Outcome::Wait
                }
            };
            let state = state.borrow();
            assert!(
                outcome != Outcome::Paid || state.is_complete(&question.after),
                "id={id} is called paid, and a worker lacks a wage"
            );
            for amount in state.list_amounts(|amount| question.after.is_live(amount)) {
                assert!(
                    state.marks.get(&amount) != Some(&true),
                    "amount={amount} is marked and paid"
                );
                let is_late =
                    (state.cancelled_wages.as_ref()).is_some_and(|wages| !wages.contains(&amount));
                assert!(
                    !is_late,
                    "amount={amount} is paid after id={id} is cancelled"
                );
            }
        }
        if !question.sync.is_stale {
            for wage in question.process.list_unpaid_wages().await.unwrap() {
                // A copy without an amendment's file also lists the wage at a replaced address.
                let amount = wage.amount.0;
                let is_corrected = |payroll: &Payroll| {
                    let files = &payroll.state.borrow().files;
                    files.iter().any(|file| file.get(&amount) > Some(&0))
                };
                let is_wrong =
                    question.was_saved(amount) && !self.payrolls.iter().any(is_corrected);
                assert!(!is_wrong, "amount={amount} is called unpaid, and was saved");
            }
        }
    }

    /// Amends each payroll to the wages that were paid, and one more. Every copy must then call it paid.
    pub(super) async fn finish_payrolls(&self) {
        let process = self.company.devices[0].open_again();
        for payroll in &self.payrolls {
            let sync = process.sync().await.unwrap();
            let parts = match process.look_up_payment(&payroll.id, sync).await {
                Ok(lookup) if lookup.state == PaymentState::Cancelled => continue,
                lookup => lookup.map_or(Vec::new(), |lookup| lookup.parts),
            };
            let file = {
                let state = &mut *payroll.state.borrow_mut();
                let is_paid = |wage: &Wage| {
                    parts.iter().any(|part| {
                        part.address() == Some(&wage.payee.address)
                            && (part.status.is_live() || part.is_paid_otherwise())
                    })
                };
                let mut file = File::from([(state.list_amounts(|_| true).pop().unwrap() + 1, 0)]);
                for earlier in &state.files {
                    let rows = earlier.iter().zip(self.build_wages(earlier));
                    file.extend(rows.filter(|(_, wage)| is_paid(wage)).map(|(row, _)| row));
                }
                state.files.push(file.clone());
                file
            };
            let run = self.run_file(&process, payroll, &file, true, PaymentOptions::default());
            match run.await {
                // A cancellation was killed before its barrier.
                Err(error) if error.code() == "payment_cancelled" => continue,
                result => result.unwrap(),
            }
            for device in &self.company.devices {
                let process = device.open_again();
                let sync = process.sync().await.unwrap();
                let lookup = process.look_up_payment(&payroll.id, sync).await.unwrap();
                assert_eq!(lookup.outcome, Outcome::Paid, "{}", lookup.state);
            }
        }
    }
}

impl Payroll {
    fn record_cancellation(&self, holdings: &Snapshot) {
        let state = &mut *self.state.borrow_mut();
        let wages = state.list_amounts(|amount| holdings.is_live(amount));
        state.cancelled_wages.get_or_insert(wages);
    }
}
